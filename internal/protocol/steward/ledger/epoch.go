package ledger

import (
	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// An Outcome is what one block issued.
type Outcome struct {
	// Epoch is nil if there was nothing to issue. Otherwise the stewards must
	// sign it, which turns each Path below into an anchor.
	Epoch       *proof.Epoch
	Charters    []*Charter
	Collections []*Collection
	Stamps      []Stamp
	Horizons    horizon.Edition // if there are Stamps
	Volume      []proof.Hash    // if Epoch fills a volume of the epoch log; the ledger keeps only its root

	Reports    []record.Report
	Succession *proof.Succession // signed by the old council; Epoch is the new one's first

	// Decides says that the block holds a decision which nobody would repeat if the stewards came back from
	// backups: a cancellation, a carried motion, or a rise of the level. From level 7 such a block has an epoch.
	Decides bool

	datesFindings bool // see State.dateFinding
}

// A Charter comes with its path to the root of the epoch numbered Term.
type Charter struct {
	proof.Charter
	Path proof.Path
}

// A Collection is an entry of the registry, with its path to the root of an epoch.
type Collection struct {
	record.Collection
	Epoch proof.Term
	Path  proof.Path
}

// A Stamp is a batch's root, with the path from its [proof.BatchLeaf].
type Stamp struct {
	Root proof.Hash
	Path proof.Path
}

func (s *State) stamp(b *record.Stamps) (change, error) {
	if s.council.retiring() {
		return nil, ErrRetiring
	}
	return func() { s.outcome.Stamps = append(s.outcome.Stamps, Stamp{Root: b.Root}) }, nil
}

// nextTerm returns the number of the epoch that this block would issue.
func (s *State) nextTerm() proof.Term { return s.history.epochs + 1 }

// seal makes an epoch of the block's outcome, if there is anything in it.
func (s *State) seal() {
	out := &s.outcome
	var leaves []proof.Hash
	var paths []*proof.Path
	var charters []*proof.Charter
	for _, ch := range out.Charters {
		leaves, paths, charters = append(leaves, ch.Hash()), append(paths, &ch.Path), append(charters, &ch.Charter)
	}
	if len(charters) > 0 { // they are current until the next edition, so this epoch is kept as long as that needs it
		s.editor.Publish(charters, s)
		leaves, paths = append(leaves, new(s.editor.Table().Edition()).Hash()), append(paths, &s.editionPath)
	}
	for _, cl := range out.Collections {
		leaves, paths = append(leaves, cl.Hash()), append(paths, &cl.Path)
	}
	for i, st := range out.Stamps {
		leaves, paths = append(leaves, proof.BatchLeaf(st.Root)), append(paths, &out.Stamps[i].Path)
	}
	if len(out.Stamps) > 0 && s.Level() >= record.Level5 {
		out.Horizons = s.horizons.Edition()
		leaves, paths = append(leaves, s.horizons.Root()), append(paths, &out.Horizons.Path)
	}
	if out.Succession != nil { // every council must have an epoch of its own
		leaves = append(leaves, out.Succession.Digest(s.genesis.Network))
	}
	if len(leaves) == 0 && out.datesFindings {
		leaves = append(leaves, proof.Digest("lanternpost/findings", &s.hash))
	}
	if len(leaves) == 0 && out.Decides && s.Level() >= record.Level7 {
		leaves = append(leaves, proof.Digest("lanternpost/decision", &s.hash))
	}
	if len(leaves) == 0 {
		return
	}
	tree := proof.NewTree(leaves)
	for i, path := range paths {
		*path = tree.Path(i)
	}
	out.Epoch = &proof.Epoch{
		Network: s.genesis.Network, Number: s.nextTerm(), Council: uint32(len(s.Successions())),
		Time: s.Date(), Root: tree.Root(), History: s.history.root(),
	}
	out.Volume = s.history.add(out.Epoch)
	s.absorb(out.Epoch.Hash())
}
