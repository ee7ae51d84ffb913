package sim

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/proof"
)

// deservesAnchor reports whether a saved revision has had no fault that would excuse its missing a stamp.
func (r *truth) deservesAnchor(ref proof.Ref) bool {
	return !r.undated[ref] && !r.destroyed[ref] && !r.pruned(ref) && !r.writtenOff(ref.Block, ref.Revision)
}

// judgeHorizons requires that an honest peer has a stamp for each saved revision by the time that its term is closed.
func (w *world) judgeHorizons() {
	for _, ref := range w.truth.saved {
		if w.truth.closed[ref] || w.ledger.state.Horizon(ref.Block) <= ref.Revision.Term {
			continue
		}
		w.truth.closed[ref] = true
		w.note("closed term", ref)
		stamped := slices.ContainsFunc(w.peers, func(p *peer) bool { return p.liar == nil && p.entry(ref).Stamped })
		if !stamped && w.truth.deservesAnchor(ref) {
			w.violate("the term of %v, which was saved, was closed before any honest peer had its stamp", ref)
		}
	}
}

// judgeVerdict requires that a fresh read finds a saved revision anchored, whether or not it has its stamp yet.
func (w *world) judgeVerdict(reading quorum.Reading) {
	if ref := reading.Ref(); reading.Fresh && reading.Verdict() != proof.Anchored && slices.Contains(w.truth.saved, ref) && w.truth.deservesAnchor(ref) {
		w.violate("a fresh read found %v %v, though it was saved", ref, reading.Verdict())
	}
}
