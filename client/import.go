package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/retention"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// A Copy says which revision an import has written for an old one.
type Copy struct {
	Of proof.Ref
	As proof.Revision
}

// A Source is one block that is to be imported.
type Source struct {
	History []*Remnant // oldest first
	Bytes   func(context.Context, *Remnant) ([]byte, error)
	// Journal has the copies that earlier imports of the block have reported. Without it, an import cannot go on
	// in a block that has been pruned since, or that ends on a revision which History lacks.
	Journal []Copy
}

// Imported is what an import of one block has done, even if it then failed.
type Imported struct {
	Written int
	Copies  []Copy // to be added to the journal
	Gap     bool   // this network may have lost revisions of the block
	Mixed   bool   // somebody else has given the block content that is not in its history
}

// importAttempts allows for conflicts with writes that stopped imports have left unfinished. Each attempt finishes those that it meets.
const importAttempts = 3

// Import writes a block's old revisions to this client's collection, under the same name and in the same order, but for those
// that are there already. It succeeds only if each that may have been saved has been written, and none has come after a newer one and stayed on top.
//
// It writes nothing over what somebody else has written, deleted or pruned, and gives ErrConflict if that leaves something out.
// A revision whose bytes cannot be had is passed over, with that error, so that the later ones are not lost with it.
// If a later import has those bytes, it writes them, and then the newest again. An import erases nothing.
// An order that hides revisions is given again after them, and its retention begins anew. The deletes and prunes
// of other keys than the client's are copied as void orders: they hide what they did, and nothing is erased by them.
//
// The name of an S3 object or of a folder's label ends with a number that depends on the collection. In another collection it gets the number that it needs there.
func (c *Client) Import(ctx context.Context, s Source, o MoveOptions) (_ Imported, err error) {
	old := &s.History[0].Proof().Proposal
	m := &importer{Source: s, MoveOptions: o, to: c.AllowCaveats(), name: shelf.Moved(old.Name, old.Collection, c.collection)}
	defer annotate(&err, "import", m.name)
	if err := o.check(s.History); err != nil {
		return Imported{}, err
	}
	if !c.mayPrune() && slices.ContainsFunc(s.History, func(r *Remnant) bool { return r.Proof().Proposal.HideBelow.After(s.History[0].Revision()) }) {
		return Imported{}, fmt.Errorf("it has hidden revisions: %w", errMayNotPrune)
	}
	m.History = withoutRetries(s.History)
	for range importAttempts {
		var needed bool
		if needed, err = m.look(ctx); err != nil || !needed {
			break
		} else if err = m.write(ctx); !errors.Is(err, ErrConflict) {
			break
		}
	}
	return m.Imported, err
}

type importer struct {
	Source
	MoveOptions
	Imported
	to   *Client
	name string

	done      map[proof.Ref]proof.Revision // where each old revision is, or was until it was pruned
	last      proof.Ref                    // what the block ends on, if that is a known copy
	condition PutOptions                   // that the block is as the import last saw it
}

// The id of a copy begins with a mark: four bytes that tell it from other writes, and eight for its old revision. The rest is random.
// So a write whose outcome never reached the journal is still recognised.
// The copy of an order that may have been void has [retention.DisownedMark] in place of the four.
type mark [12]byte

func markOf(ref proof.Ref) mark {
	block, revision := proof.Digest("lanternpost/import-block", &ref.Block), proof.Digest("lanternpost/import-revision", &ref)
	return mark(slices.Concat(block[:4], revision[:8]))
}

// markIn returns the start of a revision's id, as it would be if the revision were not disowned.
func (m *importer) markIn(b *Block) mark {
	id, ours := b.Proof.Proposal.ID, markOf(m.History[0].Ref())
	if retention.IsDisowned(id) {
		copy(id[:], ours[:4])
	}
	return mark(id[:])
}

func (m *importer) isCopy(b *Block) bool {
	its, ours := m.markIn(b), markOf(m.History[0].Ref())
	return [4]byte(its[:]) == [4]byte(ours[:])
}

func (m *importer) isOther(b *Block) bool {
	return !m.isCopy(b) && !slices.ContainsFunc(m.History, func(r *Remnant) bool { return r.Same(b.Proof) })
}

// look finds out what has been written, and reports whether more is to be.
func (m *importer) look(ctx context.Context) (needed bool, err error) {
	ctx, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	m.done, m.last, m.condition = make(map[proof.Ref]proof.Revision), proof.Ref{}, PutOptions{IfAbsent: true, IfUnwritten: true}
	log, err := m.log(ctx)
	switch {
	case errors.Is(err, ErrAbsent):
		return true, nil
	case err != nil:
		return false, err
	case !log[0].Settled && !log[0].Gap:
		return false, fmt.Errorf("%w: this network cannot confirm what it has of the block", ErrRefused)
	}
	m.condition, m.Mixed = PutOptions{IfRevision: log[0].Revision}, slices.ContainsFunc(log, m.isOther)
	if err := m.recognise(ctx, log); err != nil {
		return false, err
	}
	switch {
	case m.isCopy(log[0]) && !m.last.IsZero():
		return true, nil
	case !m.isCopy(log[0]) && !slices.ContainsFunc(m.History, m.owes) && !m.endsEarly(), m.hasByContent(log):
		return false, nil
	case m.Gap && !m.AcceptNewGap:
		return false, ErrNewGap
	case m.Replace:
		m.last = proof.Ref{Revision: proof.Revision{Seq: 1}} // older than any, so the newest is put on top
		return true, nil
	case m.isCopy(log[0]):
		return false, fmt.Errorf("%w: it ends on a revision from another import, which may be newer", ErrConflict)
	}
	return false, fmt.Errorf("%w: it has been written, deleted or pruned in this network", ErrConflict)
}

// log lists the block in this network. A floor that is above what a gap has left would refuse it for good,
// so an import that accepts the gap goes on without floors.
func (m *importer) log(ctx context.Context) ([]*Block, error) {
	log, err := m.to.LogWith(ctx, m.name, LogOptions{Hidden: true})
	m.Gap = errors.Is(err, ErrGap) || err == nil && (log[0].Gap || log[0].ListGap)
	switch {
	case !m.Gap || !errors.Is(err, ErrRefused):
		return log, err
	case !m.AcceptNewGap:
		return nil, ErrNewGap
	}
	m.to = m.to.WithoutFloors()
	return m.to.LogWith(ctx, m.name, LogOptions{Hidden: true})
}

// recognise finds the copies in a log. It takes the journal's word for one that is not there only if a prune explains that.
func (m *importer) recognise(ctx context.Context, log []*Block) error {
	refs, listed, noted := make(map[mark]proof.Ref), make(map[proof.Ref]*Remnant), make(map[proof.Ref]bool)
	pruned := !m.Gap && slices.ContainsFunc(log, (*Block).Erases)
	for _, c := range slices.Concat(m.Journal, m.Copies) {
		if refs[markOf(c.Of)], noted[c.Of] = c.Of, true; pruned {
			m.done[c.Of] = c.As
		}
	}
	for _, r := range m.History {
		refs[markOf(r.Ref())], listed[r.Ref()] = r.Ref(), r
	}
	for _, b := range slices.Backward(log) {
		if own := b.Proof.Proposal.Ref(); listed[own] != nil { // the export is of this very collection
			m.done[own] = b.Revision
		}
		if b.Proof.Proposal.IsOrder() && !b.Proof.Proposal.Cancels && !m.isCopy(b) { // it only repeats the revision before it
			continue
		}
		m.last = refs[m.markIn(b)]
		if r := listed[m.last]; m.last.IsZero() || r != nil && !r.Same(b.Proof) {
			m.last = proof.Ref{}
			continue
		}
		if !noted[m.last] {
			if b == log[0] {
				if saved, err := m.isSaved(ctx, b); !saved {
					return err
				}
			}
			noted[m.last], m.Copies = true, append(m.Copies, Copy{m.last, b.Revision})
		}
		m.done[m.last] = b.Revision
	}
	return nil
}

// isSaved reports whether enough members hold the newest revision. An import that was stopped may have left it with only a few.
func (m *importer) isSaved(ctx context.Context, newest *Block) (bool, error) {
	b, err := m.to.Get(ctx, m.name, GetOptions{NoBytes: true, Strict: !newest.Gap})
	if errors.Is(err, ErrAbsent) { // a tombstone, which the cohort has confirmed
		return true, nil
	}
	return err == nil && b.Kept, err
}

// hasByContent reports whether a log has the whole history in order, and ends as that does, whoever has written it.
func (m *importer) hasByContent(log []*Block) bool {
	left := len(m.History)
	for i, b := range log {
		if left > 0 && m.History[left-1].Same(b.Proof) {
			left--
		} else if i == 0 {
			break
		}
	}
	return left == 0
}

// owes reports whether a revision may have been saved, and has yet to be written.
func (m *importer) owes(r *Remnant) bool { return !r.Unsaved && m.done[r.Ref()].IsZero() }

func (m *importer) indexOf(ref proof.Ref) int {
	return slices.IndexFunc(m.History, func(r *Remnant) bool { return r.Ref() == ref })
}

// newest returns the last of the old revisions that have been written. The history orders the sides of a fork.
func (m *importer) newest() (newest proof.Ref) {
	for ref := range m.done {
		if order := ref.Revision.Compare(newest.Revision); order > 0 || order == 0 && m.indexOf(ref) > m.indexOf(newest) {
			newest = ref
		}
	}
	return newest
}

// endsEarly reports whether the block ends on a copy that has come after a newer one.
func (m *importer) endsEarly() bool {
	newest := m.newest()
	return !m.last.IsZero() && m.last != newest && !m.last.Revision.After(newest.Revision)
}

// write writes the revisions that are lacking, and sees to it that the block ends on the newest that could be had.
func (m *importer) write(ctx context.Context) (missing error) {
	var unlisted proof.Revision // an earlier import was shown this, and perhaps an order to prune what came before it
	if newest := m.newest(); m.indexOf(newest) < 0 && m.unsureOf(m.History) {
		unlisted = newest.Revision
	}
	for _, r := range m.History {
		if !m.done[r.Ref()].IsZero() {
			continue
		}
		data, err := m.bytes(ctx, r)
		if unlisted.After(r.Revision()) {
			err = fmt.Errorf("%w: revision %v may have been pruned, since an earlier import left it out and had a later one", ErrRefused, r.Revision())
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil:
			if err := m.save(ctx, r.Ref(), r.Proof().Proposal.Deleted, data); err != nil {
				return err
			}
		case !r.Unsaved:
			missing = errors.Join(missing, err)
		}
	}
	if m.endsEarly() {
		return errors.Join(missing, m.repeat(ctx, m.newest()))
	}
	return missing
}

func (m *importer) bytes(ctx context.Context, r *Remnant) ([]byte, error) {
	ctx, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	data, err := m.Bytes(ctx, r)
	return data, cmp.Or(err, r.Proof().Proposal.CheckContent(data))
}

// repeat writes an old revision again, from the source or else from its copy.
func (m *importer) repeat(ctx context.Context, ref proof.Ref) error {
	if i := m.indexOf(ref); i >= 0 {
		if data, err := m.bytes(ctx, m.History[i]); err == nil {
			return m.save(ctx, ref, m.History[i].Proof().Proposal.Deleted, data)
		}
	}
	reading, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	b, err := m.to.Get(reading, m.name, GetOptions{Revision: m.done[ref], Hidden: true})
	if errors.Is(err, ErrDeleted) {
		return m.save(ctx, ref, true, nil)
	} else if err != nil {
		return err
	}
	return m.save(ctx, ref, false, b.Data)
}

// translate returns the revision below which to hide the copies of those before an old one.
func (m *importer) translate(old proof.Revision) proof.Revision {
	if old.Term == 0 {
		return old
	}
	below := m.condition.IfRevision.Next()
	for ref, as := range m.done {
		if !old.After(ref.Revision) && below.After(as) {
			below = as
		}
	}
	return below
}

// isOwn reports whether the importing key wrote an old revision, and meant it. Any other key may have been
// revoked since, which a history does not show. To sign its orders again would let a thief's erase.
func (m *importer) isOwn(ref proof.Ref) bool {
	i := m.indexOf(ref)
	if i < 0 || m.to.writer.IsZero() {
		return false
	}
	old := &m.History[i].Proof().Proposal
	return old.Writer() == m.to.writer.Key() && !retention.IsDisowned(old.ID)
}

// save writes a copy, on condition that the block is as the import last saw it.
func (m *importer) save(ctx context.Context, of proof.Ref, deleted bool, data []byte) error {
	if m.Gap && !m.AcceptNewGap {
		return ErrNewGap
	}
	ctx, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	change, mark := proof.Change{Deleted: deleted}, markOf(of)
	if i := m.indexOf(of); i >= 0 && m.to.mayPrune() {
		old := &m.History[i].Proof().Proposal
		change.HideBelow, change.Cancels = m.translate(old.HideBelow), old.Cancels
	}
	rand.Read(change.ID[copy(change.ID[:], mark[:]):])
	if (change.Deleted || !change.HideBelow.IsZero()) && !m.isOwn(of) {
		copy(change.ID[:], retention.DisownedMark)
	}
	saved, err := m.to.write(ctx, m.name, change, data, m.condition)
	if err != nil {
		return err
	}
	m.done[of], m.last, m.condition = saved.Revision, of, PutOptions{IfRevision: saved.Revision}
	m.Written, m.Copies = m.Written+1, append(m.Copies, Copy{of, saved.Revision})
	return nil
}
