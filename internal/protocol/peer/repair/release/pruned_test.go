package release_test

import (
	"testing"
	"time"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestAStrayThatWasPrunedIsDropped(t *testing.T) {
	w, old := newLeaversWorld(t)
	w.Commit("atlas", 1, 100, old[0])
	peers := w.Rotate()
	w.Prune("atlas", 1, peers...)
	w.Run(time.Minute, Release)
	old[0].WantProofs(0)
	peers[0].WantProofs(1)
}

// Each order that the former holder fetches is a stray in turn, and has been pruned by its next sweep.
func TestAFormerHolderLetsGoOfABlockThatKeepsBeingPruned(t *testing.T) {
	w, old := newLeaversWorld(t)
	w.Commit("atlas", 1, 100, old[0])
	peers := w.Rotate()
	timing := w.Genesis.Timing
	end := w.Clock.Add(8 * timing.Release.Std())
	for seq := uint64(1); w.Clock.Before(end); seq++ {
		w.Prune("atlas", seq, peers...)
		w.Run(timing.Reconcile.Std()/4, Release)
	}
	old[0].WantProofs(0)
}

// The owner prunes again whenever the first member is asked anything, so no order lasts from one question to the next.
func TestAFormerHolderLetsGoOfABlockThatIsPrunedFasterThanItCanAsk(t *testing.T) {
	w, old := newLeaversWorld(t)
	w.Commit("atlas", 1, 100, old[0])
	peers := w.Rotate()
	var seq uint64
	peers[0].Lie = func(wire.Message) wire.Message {
		seq++
		w.Prune("atlas", seq, peers...)
		return nil
	}
	w.Run(w.Genesis.Timing.Release.Std()+w.Genesis.Timing.Reconcile.Std(), Release)
	old[0].WantProofs(0)
}

// The order is all that shows what became of the copy, and those who show it may all be lying.
func TestAFetchedOrderIsKeptUntilTheCohortHasIt(t *testing.T) {
	for name, saidPruned := range map[string]int{"two members lack the order": 5, "two have only an older order": 7} {
		w, old := newLeaversWorld(t)
		w.Commit("atlas", 1, 100, old[0])
		peers := w.Rotate()
		w.Prune("atlas", 1, peers[:saidPruned]...)
		order := w.Prune("atlas", 2, peers[:min(saidPruned, 5)]...)
		for _, p := range peers {
			p.Lie = OnlyRefusesOffers
		}
		w.Run(w.Genesis.Timing.Release.Std()+w.Genesis.Timing.Reconcile.Std(), Release)
		if !old[0].HasProof(order.Ref()) {
			t.Errorf("%s, and the holder has let it go", name)
		}
		for _, p := range peers {
			p.Lie = nil
		}
		w.Run(2*w.Genesis.Timing.Reconcile.Std(), Release)
		old[0].WantProofs(0)
		w.WantHeld(peers, order)
	}
}

// Upkeep has no turn while the holder has the order.
func TestAnOrderThatIsReleasedAtOnceStillPrunesWhatWasSetAside(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder := old[0]
	w.Commit("atlas", 1, 100, holder)
	SetVoteAside(holder, w.Commit("atlas", 2, 50_000))
	other := w.Commit("letter", 1, 50_000)
	SetVoteAside(holder, other)
	if aside := holder.Store.Usage().Aside; aside != 2 {
		t.Fatalf("%d proposals are set aside", aside)
	}
	w.Prune("atlas", 1, w.Rotate()...)
	w.Run(time.Minute, Release)
	holder.WantProofs(0)
	if aside := holder.Store.Usage().Aside; aside != 1 || !Must(holder.Store.HasBytesAside(other.Ref())) {
		t.Errorf("%d proposals are set aside, and only the one that was not pruned should be", aside)
	}
}

func TestAStrayIsNotDroppedForBeingCalledPruned(t *testing.T) {
	w, old := newLeaversWorld(t)
	saved := w.Commit("atlas", 3, 100, old[0])
	earlier, elsewhere := w.Prune("atlas", 2), w.Prune("folio", 4)
	forged := *w.Prune("atlas", 4).Proof
	forged.Votes = earlier.Proof.Votes
	for i, p := range w.Rotate() {
		order := []proof.Proof{*earlier.Proof, *elsewhere.Proof, forged}[i%3]
		p.Lie = func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.Survey); ok {
				return &wire.Surveyed{Standing: wire.Standing{Term: 2, Open: true}, Custody: []wire.Custody{wire.Pruned}}
			}
			return &wire.Proofs{Proofs: []proof.Proof{order}}
		}
	}
	w.Run(2*time.Minute, Release)
	w.WantHeld(old[:1], saved)
}
