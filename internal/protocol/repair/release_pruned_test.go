package repair

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestAStrayThatWasPrunedIsDropped(t *testing.T) {
	w, old := newLeaversWorld(t)
	w.commit("atlas", 1, 100, old[0])
	peers := w.rotate()
	w.prune("atlas", 1, peers...)
	w.run(time.Minute, release)
	old[0].wantProofs(0)
	peers[0].wantProofs(1)
}

// Each order that the former holder fetches is a stray in turn, and has been pruned by its next sweep.
func TestAFormerHolderLetsGoOfABlockThatKeepsBeingPruned(t *testing.T) {
	w, old := newLeaversWorld(t)
	w.commit("atlas", 1, 100, old[0])
	peers := w.rotate()
	timing := w.Genesis.Timing
	end := w.now.Add(8 * timing.Release.Std())
	for seq := uint64(1); w.now.Before(end); seq++ {
		w.prune("atlas", seq, peers...)
		w.run(timing.Reconcile.Std()/4, release)
	}
	old[0].wantProofs(0)
}

// The owner prunes again whenever the first member is asked anything, so no order lasts from one question to the next.
func TestAFormerHolderLetsGoOfABlockThatIsPrunedFasterThanItCanAsk(t *testing.T) {
	w, old := newLeaversWorld(t)
	w.commit("atlas", 1, 100, old[0])
	peers := w.rotate()
	var seq uint64
	peers[0].lie = func(wire.Message) wire.Message {
		seq++
		w.prune("atlas", seq, peers...)
		return nil
	}
	w.run(w.Genesis.Timing.Release.Std()+w.Genesis.Timing.Reconcile.Std(), release)
	old[0].wantProofs(0)
}

// The order is all that shows what became of the copy, and those who show it may all be lying.
func TestAFetchedOrderIsKeptUntilTheCohortHasIt(t *testing.T) {
	for name, saidPruned := range map[string]int{"two members lack the order": 5, "two have only an older order": 7} {
		w, old := newLeaversWorld(t)
		w.commit("atlas", 1, 100, old[0])
		peers := w.rotate()
		w.prune("atlas", 1, peers[:saidPruned]...)
		order := w.prune("atlas", 2, peers[:min(saidPruned, 5)]...)
		for _, p := range peers {
			p.lie = onlyRefusesOffers
		}
		w.run(w.Genesis.Timing.Release.Std()+w.Genesis.Timing.Reconcile.Std(), release)
		if !old[0].hasProof(order.ref()) {
			t.Errorf("%s, and the holder has let it go", name)
		}
		for _, p := range peers {
			p.lie = nil
		}
		w.run(2*w.Genesis.Timing.Reconcile.Std(), release)
		old[0].wantProofs(0)
		w.wantHeld(peers, order)
	}
}

// Upkeep has no turn while the holder has the order.
func TestAnOrderThatIsReleasedAtOnceStillPrunesWhatWasSetAside(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder := old[0]
	w.commit("atlas", 1, 100, holder)
	setVoteAside(holder, w.commit("atlas", 2, 50_000))
	other := w.commit("letter", 1, 50_000)
	setVoteAside(holder, other)
	if aside := holder.store.Usage().Aside; aside != 2 {
		t.Fatalf("%d proposals are set aside", aside)
	}
	w.prune("atlas", 1, w.rotate()...)
	w.run(time.Minute, release)
	holder.wantProofs(0)
	if aside := holder.store.Usage().Aside; aside != 1 || !must(holder.store.HasBytesAside(other.ref())) {
		t.Errorf("%d proposals are set aside, and only the one that was not pruned should be", aside)
	}
}

func TestAStrayIsNotDroppedForBeingCalledPruned(t *testing.T) {
	w, old := newLeaversWorld(t)
	saved := w.commit("atlas", 3, 100, old[0])
	earlier, elsewhere := w.prune("atlas", 2), w.prune("folio", 4)
	forged := *w.prune("atlas", 4).proof
	forged.Votes = earlier.proof.Votes
	for i, p := range w.rotate() {
		order := []proof.Proof{*earlier.proof, *elsewhere.proof, forged}[i%3]
		p.lie = func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.Survey); ok {
				return &wire.Surveyed{Standing: wire.Standing{Term: 2, Open: true}, Custody: []wire.Custody{wire.Pruned}}
			}
			return &wire.Proofs{Proofs: []proof.Proof{order}}
		}
	}
	w.run(2*time.Minute, release)
	w.wantHeld(old[:1], saved)
}
