package repair

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/proof"
)

// Every sweep meets a new term, as when members keep restarting, and so none can drop a copy on the receipts of the term before.
func TestNewTermsDoNotKeepRestartingALeaversWait(t *testing.T) {
	if knownbug.Open(t, "repair-702", "the wait has begun again") {
		return
	}
	const length = time.Hour
	var all graces
	now, waiting, restarts := time.Unix(0, 0), true, 0
	for term := range proof.Term(10 * maxPatience) {
		was := waiting
		if waiting = all.visit(proof.Prefix{}, now, length).patient(term+1, length); waiting && !was {
			restarts++
		}
		now = now.Add(length)
	}
	if restarts > 1 {
		t.Errorf("the wait has begun again %d times", restarts)
	}
}

// The same members are full through several waits, each in a term of its own. In the next term five lie, and two are away for a little.
func TestEveryWaitInWhichNothingCouldGoIsGivenAgainToALaterTerm(t *testing.T) {
	w, old := newWorld(t)
	holder, saved, grace := old[0], w.commit("atlas", 1, 100, old[0]), w.Genesis.Timing.Release.Std()
	members := w.rotate()
	refuseOffers(members)
	for range 3 {
		w.run(5*grace, release)
		w.rotate(members...)
	}
	for _, away := range []bool{true, false} {
		for i, p := range members {
			p.lie, p.dead = nil, away && i >= 5
		}
		w.run(grace/2, release)
	}
	holder.wantProofs(0)
	w.wantHeld(members[5:], saved)
}
