package release_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/release"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
)

// The same members are full through several waits, each in a term of its own. In the next term five lie, and two are away for a little.
func TestEveryWaitInWhichNothingCouldGoIsGivenAgainToALaterTerm(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, saved, grace := old[0], w.Commit("atlas", 1, 100, old[0]), w.Genesis.Timing.Release.Std()
	members := w.Rotate()
	refuseOffers(members)
	for range 3 {
		w.Run(5*grace, Release)
		w.Rotate(members...)
	}
	for _, away := range []bool{true, false} {
		for i, p := range members {
			p.Lie, p.Dead = nil, away && i >= 5
		}
		w.Run(grace/2, Release)
	}
	holder.WantProofs(0)
	w.WantHeld(members[5:], saved)
}

// Every sweep meets a new term, as when members keep restarting, and one member never takes the copy.
func TestNewTermsDoNotKeepRestartingALeaversWait(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, saved := old[0], w.Commit("atlas", 1, 100, old[0])
	members := w.Rotate()
	refuseOffers(members[:1])
	limit := w.Clock.Add(w.Genesis.Timing.Release.Std() + (release.MaxChances+2)*w.Genesis.Timing.Reconcile.Std())
	for holder.Holds(saved) > 0 && w.Clock.Before(limit) {
		if wait := Must(holder.Release(holder.Link())); wait > 0 {
			w.Clock = w.Clock.Add(wait)
			w.Rotate(members...)
		}
	}
	holder.WantProofs(0)
	w.WantHeld(members[1:], saved)
}
