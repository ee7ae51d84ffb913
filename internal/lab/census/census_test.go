package census

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const blocks, blockBytes = 40, 10

// A world is one cohort of four, whose members hold everything unless told otherwise.
type world struct {
	*Census
	t       *testing.T
	charter proof.SignedCharter
	duties  map[proof.Key]Duty
	lacking map[proof.Key]bool
	open    bool
	block   proof.BlockID
}

func newWorld(t *testing.T) *world {
	cohort := prooftest.New(3, 4).Seat(proof.Prefix{})
	w := &world{t: t, charter: cohort.Charter, duties: make(map[proof.Key]Duty), lacking: make(map[proof.Key]bool)}
	w.Census = New(Config{
		Caller: w, Duty: func(id proof.Key) Duty { return w.duties[id] }, Seen: func(*proof.Charter) {},
		Locate: func(_ context.Context, block proof.BlockID) (*wire.Route, error) {
			charter := w.charter
			charter.Prefix = block.Prefix(charter.Prefix.Len)
			return &wire.Route{Charter: charter, Addrs: make([][]string, 4)}, nil
		},
	})
	for i := range blocks {
		p := cohort.Commit(fmt.Sprint(i), 1, make([]byte, blockBytes))
		w.Saved(p.Proposal.Name, p)
		w.block = p.Proposal.Block()
	}
	return w
}

func (w *world) Go(to proof.Contact, request wire.Message, _ time.Duration, done func(wire.Message, error)) {
	done(&wire.Head{Standing: wire.Standing{Open: w.open}, Revision: request.(*wire.Query).Revision, Held: !w.lacking[to.ID]}, nil)
}

func (w *world) member(i int) proof.Key { return w.charter.Members[i].ID }

// expect lets a second pass, does a round, and compares the figures.
func (w *world) expect(when string, want Repair) {
	w.t.Helper()
	time.Sleep(time.Second)
	w.Round(w.t.Context(), 1)
	if got, whole := w.Repair(); got != want || whole != (want.Left == 0) {
		w.t.Fatalf("%s: %+v, whole %v; want %+v", when, got, whole, want)
	}
}

func TestRepairLastsUntilTheNewcomerHoldsItsCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, newcomer := newWorld(t), proof.Key{1}
		w.duties[w.member(0)] = Vacate
		w.Lose([]proof.Key{w.member(0)}, time.Time{})
		w.expect("while the dead peer keeps its seat", Repair{blocks, blocks, 1})

		w.charter.Term++
		w.charter.Members[0].ID, w.lacking[newcomer] = newcomer, true
		w.expect("while the newcomer lacks the bytes", Repair{blocks, blocks, 2})
		if !w.Damaged(w.block) {
			t.Error("the block is not damaged")
		}
		w.lacking[newcomer] = false
		w.expect("once it has them", Repair{blocks, 0, 3})
		if w.Damaged(w.block) {
			t.Error("the block is still damaged")
		}
	})
}

func TestSurvivorThatLackedItsCopiesReopensTheRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.lacking[w.member(1)], w.lacking[w.member(2)], w.duties[w.member(2)] = true, true, Excuse
		w.Lose([]proof.Key{w.member(0)}, time.Time{})
		w.expect("with the survivors unasked", Repair{blocks, 0, 1})
		w.CountAll()
		w.expect("with all but the liar asked", Repair{blocks, blocks, 2})
		w.lacking[w.member(1)] = false
		w.expect("in the end", Repair{blocks, 0, 3})
	})
}

func TestSplitLosesTrackOfNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.lacking[w.member(0)] = true
		w.Lose([]proof.Key{w.member(0)}, time.Time{})
		w.charter.Term, w.charter.Prefix.Len = w.charter.Term+1, 1
		w.expect("as the cohort splits", Repair{blocks, blocks, 1})
		w.expect("in both halves", Repair{blocks, blocks, 2})
		count := 0
		for range w.Revisions() {
			count++
		}
		if count != blocks || len(w.Landmarks()) != 2 {
			t.Errorf("%d revisions in %d cohorts", count, len(w.Landmarks()))
		}
	})
}

func TestOnlyASeatThatAnExcusedPeerLeftMayBeShort(t *testing.T) {
	const dead, liar, survivor = 0, 1, 2
	deadsHeir, liarsHeir := proof.Key{1}, proof.Key{2}
	// replace begins a term in which newcomers, who lack every copy, have some seats.
	replace := func(w *world, heirs map[int]proof.Key) {
		w.charter.Term++
		for seat, id := range heirs {
			w.charter.Members[seat].ID, w.lacking[id] = id, true
		}
		w.Round(t.Context(), 1)
	}
	inTurn := func(w *world) {
		replace(w, map[int]proof.Key{dead: deadsHeir})
		replace(w, map[int]proof.Key{liar: liarsHeir})
	}
	for _, c := range []struct {
		name string
		play func(*world)
		want bool
	}{
		{"only the liar's heir lacks copies", func(w *world) { inTurn(w); w.lacking[deadsHeir] = false }, true},
		{"that is so after a split", func(w *world) { inTurn(w); w.lacking[deadsHeir] = false; w.charter.Prefix.Len++; replace(w, nil) }, true},
		{"a copy from the death is stuck", inTurn, false},
		{"only such a copy is", func(w *world) { inTurn(w); w.lacking[liarsHeir] = false }, false},
		{"a survivor lacks copies", func(w *world) { inTurn(w); w.lacking[deadsHeir], w.lacking[w.member(survivor)] = false, true }, false},
		{"the dead peer keeps its seat", func(w *world) { replace(w, map[int]proof.Key{liar: liarsHeir}) }, false},
		{"its seat is taken after the liar's", func(w *world) {
			replace(w, map[int]proof.Key{liar: liarsHeir})
			replace(w, map[int]proof.Key{dead: deadsHeir})
		}, false},
		{"both are taken at once", func(w *world) { replace(w, map[int]proof.Key{dead: deadsHeir, liar: liarsHeir}) }, false},
		{"the liar's heir has died", func(w *world) { inTurn(w); w.lacking[deadsHeir], w.duties[liarsHeir] = false, Vacate }, false},
	} {
		w := newWorld(t)
		evicted := w.member(liar)
		w.duties[w.member(dead)], w.duties[evicted] = Vacate, Excuse
		w.Lose([]proof.Key{w.member(dead)}, time.Time{})
		c.play(w)
		w.CountAll()
		w.Round(t.Context(), 1)
		if got := w.WholeBut(func(id proof.Key) bool { return id == evicted }); got != c.want {
			t.Errorf("when %s, the rest is whole: %v", c.name, got)
		}
		if w.WholeBut(func(proof.Key) bool { return false }) {
			t.Errorf("when %s, it is whole though nobody is excused", c.name)
		}
	}
}

func TestARefillIsTimedStepByStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, newcomer := newWorld(t), proof.Key{1}
		w.duties[w.member(0)] = Vacate
		w.Lose([]proof.Key{w.member(0)}, time.Time{})
		w.expect("while the dead peer keeps its seat", Repair{blocks, blocks, 1})
		w.charter.Term++
		w.charter.Members[0].ID, w.lacking[newcomer] = newcomer, true
		w.expect("in the handover", Repair{blocks, blocks, 2})
		w.open = true
		w.expect("after it", Repair{blocks, blocks, 3})
		if r := w.Refills()[newcomer]; !r.Unfinished {
			t.Errorf("while it lacks copies: %+v", r)
		}
		w.lacking[newcomer] = false
		w.expect("once it has them", Repair{blocks, 0, 4})
		w.CountAll()
		w.expect("when all are asked again", Repair{blocks, 0, 4})
		want := Refill{Seated: 2 * time.Second, Opened: 3 * time.Second, Whole: 4 * time.Second, Bytes: blocks * blockBytes}
		if all := w.Refills(); len(all) != 1 || all[newcomer] != want {
			t.Errorf("%+v", all)
		}
	})
}

func TestACohortIsQuorumlessOnlyUntilItsDeadAreReplaced(t *testing.T) {
	w := newWorld(t)
	w.Dead = func(id proof.Key) bool { return w.duties[id] == Vacate }
	for seat, want := range []bool{false, true} {
		w.duties[w.member(seat)] = Vacate
		if w.Lose([]proof.Key{w.member(seat)}, time.Time{}); w.Quorumless(w.block, 1, false) != want || w.Quorumless(w.block, 1, true) != want {
			t.Errorf("with %d dead, it is not %v", seat+1, want)
		}
	}
	w.charter.Term++
	w.charter.Members[0].ID = proof.Key{1}
	if w.Round(t.Context(), 1); w.Quorumless(w.block, 1, false) || !w.Quorumless(w.block, 1, true) {
		t.Error("after a replacement, only an answer with a gap is to be set apart")
	}
}
