package client

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

// The id of a copy begins with a mark: four bytes for its old block, and eight for its old revision. The rest is random.
// So a write whose outcome never reached the journal is still recognised.
// The copy of an order that may have been void has [retention.DisownedMark] in place of the four.
type mark [12]byte

func markOf(ref proof.Ref) mark {
	block, revision := proof.Digest("lanternpost/import-block", &ref.Block), proof.Digest("lanternpost/import-revision", &ref)
	return mark(slices.Concat(block[:4], revision[:8]))
}

// originals are the old revisions of one block that an import knows of. It takes a revision for its own only if it is a copy of one of them.
type originals struct {
	listed map[proof.Ref]*Remnant // the history
	marked map[mark]proof.Ref     // those, their retries, and the journal's
	block  [4]byte                // what their marks begin with
}

// newOriginals takes a history with its retries, of which kept is the same without them.
func newOriginals(history, kept []*Remnant, journal []Copy) originals {
	first := markOf(history[0].Ref())
	o := originals{listed: make(map[proof.Ref]*Remnant), marked: make(map[mark]proof.Ref), block: [4]byte(first[:])}
	for _, c := range journal {
		o.marked[markOf(c.Of)] = c.Of
	}
	at := -1
	for i, r := range history {
		if i == 0 || !isRetry(history[i-1].Proof(), r.Proof()) {
			at++
		}
		o.listed[kept[at].Ref()], o.marked[markOf(r.Ref())] = kept[at], kept[at].Ref()
	}
	return o
}

// originalOf returns the old revision of which b is a copy, or zero.
func (o originals) originalOf(b *Block) proof.Ref {
	id := b.Proof.Proposal.ID
	if retention.IsDisowned(id) {
		copy(id[:], o.block[:])
	}
	of := o.marked[mark(id[:])]
	if r := o.listed[of]; r != nil && !r.Same(b.Proof) {
		return proof.Ref{}
	}
	return of
}

func (o originals) isCopy(b *Block) bool { return !o.originalOf(b).IsZero() }

// isStrangersCopy reports whether an import has written b from a revision of this block that is not among the originals.
// That may be a later one, or one of another network. A void copy does not show its block, and so passes for anybody's write.
func (o originals) isStrangersCopy(b *Block) bool {
	return [4]byte(b.Proof.Proposal.ID[:]) == o.block && !o.isCopy(b)
}
