package sim

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/proof"
)

// deservesAnchor reports whether a saved revision has had no fault that would excuse its missing a stamp.
func (r *truth) deservesAnchor(ref proof.Ref) bool {
	return !r.undated[ref] && !r.destroyed[ref] && !r.pruned(ref) && !r.writtenOff(ref.Block, ref.Revision)
}

// honestStamps returns how many honest peers have a revision's stamp.
func (w *world) honestStamps(ref proof.Ref) (n int) {
	for _, p := range w.peers {
		if p.liar == nil && p.entry(ref).Stamped {
			n++
		}
	}
	return n
}

// excuseRottenStamps is called before a fault, and its result after it. That excuses the revisions whose stamps the fault has taken
// from all honest peers, if more than f had them. So many are all that a closing needs, and no protocol could outlast their loss.
func (w *world) excuseRottenStamps() (after func()) {
	stamped := slices.DeleteFunc(slices.Clone(w.truth.saved), func(ref proof.Ref) bool { return w.honestStamps(ref) <= w.genesis.Faults() })
	return func() {
		for _, ref := range stamped {
			w.truth.stampsRotted[ref] = w.honestStamps(ref) == 0
		}
	}
}

// judgeHorizons requires that an honest peer has a stamp for each saved revision by the time that its term is closed.
func (w *world) judgeHorizons() {
	for _, ref := range w.truth.saved {
		if w.truth.stampsRotted[ref] && w.honestStamps(ref) > 0 {
			delete(w.truth.stampsRotted, ref)
		}
		if !w.truth.closed[ref] && w.ledger.state.Horizon(ref.Block) > ref.Revision.Term {
			w.judgeClosing(ref)
		}
	}
}

func (w *world) judgeClosing(ref proof.Ref) {
	w.truth.closed[ref] = true
	w.note("closed term", ref)
	if w.honestStamps(ref) == 0 && !w.truth.stampsRotted[ref] && w.truth.deservesAnchor(ref) {
		w.violate("the term of %v, which was saved, was closed before any honest peer had its stamp", ref)
	}
}

// judgeVerdict requires that a fresh read finds a saved revision anchored, whether or not it has its stamp yet.
func (w *world) judgeVerdict(reading quorum.Reading) {
	if ref := reading.Ref(); reading.Fresh && reading.Verdict() != proof.Anchored && slices.Contains(w.truth.saved, ref) && w.truth.deservesAnchor(ref) {
		w.violate("a fresh read found %v %v, though it was saved", ref, reading.Verdict())
	}
}
