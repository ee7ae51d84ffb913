package repair

import (
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Six liars give receipts for a copy, and deny the proof of a proposal. The one honest member is away for long.
func TestAHolderWithRoomWaitsForEveryMemberHoweverLong(t *testing.T) {
	w, old := newWorld(t)
	holder, saved, voted := old[0], w.commit("atlas", 1, 100, old[0]), w.commit("letter", 1, 100)
	vote(voted, holder)
	honest, grace := w.rotate()[6:], w.Genesis.Timing.Release.Std()
	honest[0].give(withoutBytes(voted)...)
	honest[0].dead = true
	w.run(40*grace, release)
	honest[0].dead = false
	w.run(3*grace, release)
	w.wantHeld(honest, saved, voted)
	holder.wantProofs(0)
}

func TestAHolderThatNeedsRoomDoesWithoutAMemberBeforeItIsFull(t *testing.T) {
	w, old := newWorld(t)
	holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
	strays := w.fill("block", 3, 100, append(members[2:], holder)...)
	members[0].dead, members[1].dead = true, true
	w.run(10*grace, release)
	holder.disk.Crowd()
	if holder.store.Full() {
		t.Fatal("the store is full")
	}
	w.wantHeld(old[:1], strays...)
	w.run(3*grace, release)
	holder.wantProofs(0)
}

func TestAMemberThatKeepsNothingIsOfferedACopyEverMoreRarely(t *testing.T) {
	w, old := newWorld(t)
	w.commit("atlas", 1, 100, old[0])
	offers, grace := 0, w.Genesis.Timing.Release.Std()
	w.rotate()[0].lie = func(request wire.Message) wire.Message {
		if rpc.Is[*wire.Offer](request) {
			offers++
		}
		return keepsNothing(request)
	}
	w.run((backOff+1)*grace, release)
	offers = 0
	if w.run(10*grace, release); offers < 5 || offers > 10 {
		t.Errorf("%d offers in ten graces", offers)
	}
}

func TestTheChancesOfEveryGraceFitInOneNote(t *testing.T) {
	_, peers := newWorld(t)
	many := make(chances)
	for i := range chanceKey(100) {
		many[^i] = maxChances
	}
	all := graces(slices.Repeat([]grace{{prefix: proof.BlockID{}.Prefix(64), kept: 1 << 62, seen: true, chances: many}}, maxGraces))
	all.endSweep()
	note := codec.Encode(&all)
	must(0, peers[0].store.SetNote(gracesNote, note))
	if must(0, codec.Decode(note, &all)); len(all[0].saved) != len(many) {
		t.Errorf("%d chances of the first grace were saved", len(all[0].saved))
	}
}

// Two members never hear of the order. They may be up, so that the cohort has all the strays, or not.
func TestAFormerHolderObeysAnOrderLongBeforeItsGraceEnds(t *testing.T) {
	for _, silent := range []bool{false, true} {
		w, old := newWorld(t)
		w.Genesis.Timing.Release *= 100
		saved, members, period := w.commit("atlas", 1, 100, old[0]), w.rotate(), w.Genesis.Timing.Reconcile.Std()
		members[0].dead, members[1].dead = silent, silent
		w.run(4*period, release)
		w.prune("atlas", 1, members[2:]...)
		if w.run(2*period, release); old[0].hasProof(saved.ref()) {
			t.Errorf("silent members %v: it keeps what was pruned", silent)
		}
	}
}

// The proof makes a copy of the bytes that the voter has, and that may be the last.
func TestAnAdoptedProofSurvivesAPowerCut(t *testing.T) {
	w, old := newWorld(t)
	voter, saved, members := old[0], w.commit("atlas", 1, 100), w.rotate()
	vote(saved, voter)
	members[0].give(withoutBytes(saved)...)
	h := &handoff{r: voter.Repairer, link: voter.link()}
	h.adopt(members[0].contact(), []proof.Ref{saved.ref()})
	voter.restart()
	w.wantHeld(old[:1], saved)
}
