package release_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/release"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Six liars give receipts for a copy, and deny the proof of a proposal. The one honest member is away for long.
func TestAHolderWithRoomWaitsForEveryMemberHoweverLong(t *testing.T) {
	w, old := NewWorld(t)
	holder, saved, voted := old[0], w.Commit("atlas", 1, 100, old[0]), w.Commit("letter", 1, 100)
	Vote(voted, holder)
	honest, grace := w.Rotate()[6:], w.Genesis.Timing.Release.Std()
	honest[0].Give(WithoutBytes(voted)...)
	honest[0].Dead = true
	w.Run(40*grace, Release)
	honest[0].Dead = false
	w.Run(3*grace, Release)
	w.WantHeld(honest, saved, voted)
	holder.WantProofs(0)
}

func TestAHolderThatNeedsRoomDoesWithoutAMemberBeforeItIsFull(t *testing.T) {
	w, old := NewWorld(t)
	holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
	strays := w.Fill("block", 3, 100, append(members[2:], holder)...)
	members[0].Dead, members[1].Dead = true, true
	w.Run(10*grace, Release)
	holder.Disk.Crowd()
	if holder.Store.Full() {
		t.Fatal("the store is full")
	}
	w.WantHeld(old[:1], strays...)
	w.Run(3*grace, Release)
	holder.WantProofs(0)
}

func TestAMemberThatKeepsNothingIsOfferedACopyEverMoreRarely(t *testing.T) {
	w, old := NewWorld(t)
	w.Commit("atlas", 1, 100, old[0])
	offers, grace := 0, w.Genesis.Timing.Release.Std()
	w.Rotate()[0].Lie = func(request wire.Message) wire.Message {
		if rpc.Is[*wire.Offer](request) {
			offers++
		}
		return keepsNothing(request)
	}
	w.Run((release.BackOff+1)*grace, Release)
	offers = 0
	if w.Run(10*grace, Release); offers < 5 || offers > 10 {
		t.Errorf("%d offers in ten graces", offers)
	}
}

// Two members never hear of the order. They may be up, so that the cohort has all the strays, or not.
func TestAFormerHolderObeysAnOrderLongBeforeItsGraceEnds(t *testing.T) {
	for _, silent := range []bool{false, true} {
		w, old := NewWorld(t)
		w.Genesis.Timing.Release *= 100
		saved, members, period := w.Commit("atlas", 1, 100, old[0]), w.Rotate(), w.Genesis.Timing.Reconcile.Std()
		members[0].Dead, members[1].Dead = silent, silent
		w.Run(4*period, Release)
		w.Prune("atlas", 1, members[2:]...)
		if w.Run(2*period, Release); old[0].HasProof(saved.Ref()) {
			t.Errorf("silent members %v: it keeps what was pruned", silent)
		}
	}
}

// The proof makes a copy of the bytes that the voter has, and that may be the last.
func TestAnAdoptedProofSurvivesAPowerCut(t *testing.T) {
	w, old := NewWorld(t)
	voter, saved, members := old[0], w.Commit("atlas", 1, 100), w.Rotate()
	Vote(saved, voter)
	members[0].Give(WithoutBytes(saved)...)
	voter.Adopt(voter.Link(), members[0].Contact(), []proof.Ref{saved.Ref()})
	voter.Restart()
	w.WantHeld(old[:1], saved)
}
