package sim

import (
	"io"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/client/reclaim"
	"lanternpost.org/lanternpost/proof"
)

func TestNoSweepErasesWhatAKeptRevisionNeeds(t *testing.T) {
	slow.EvenIfShort(t)
	const seeds = 40
	step := seeds
	if testing.Short() { // which stops once it has met every kind of event
		step = 8
	}
	missing := []string{"added", "chunk erased", "cancelled", "early erasure"}
	for first := 1; first <= seeds && len(missing) > 0; first += step {
		result := Run(Sweeps, uint64(first), step, nil)
		for _, v := range result.Violations {
			t.Errorf("lanternlab sim --sweeps --seed %d: %s", v.Seed, v.Detail)
		}
		missing = slices.DeleteFunc(missing, func(event string) bool { return result.Events[event] > 0 })
	}
	if len(missing) > 0 {
		t.Errorf("no run had the events %q", missing)
	}
}

// unfenced only pretends to write a fence.
type unfenced struct{ reclaim.Collection }

func (u unfenced) Write(name string, change proof.Change, from proof.Revision) error {
	if change.HideBelow == (proof.Revision{Seq: 1}) {
		return nil
	}
	return u.Collection.Write(name, change, from)
}

func TestASweepWithoutItsFenceIsCaught(t *testing.T) {
	slow.EvenIfShort(t)
	wantCaught(t, func(s *reclaim.Sweep) { s.Collection = unfenced{s.Collection} })
}

// rosterless goes by the listing alone.
type rosterless struct{ reclaim.Layout }

func (rosterless) Enrolled(string) ([]string, error) { return nil, nil }

func TestASweepWithoutItsRosterIsCaught(t *testing.T) {
	slow.EvenIfShort(t)
	wantCaught(t, func(s *reclaim.Sweep) { s.Layout = rosterless{s.Layout} })
}

func wantCaught(t *testing.T, bug func(*reclaim.Sweep)) {
	play := func(seed uint64, trace io.Writer) Result { return playSweeps(seed, trace, bug) }
	for first := uint64(1); first < 200; first += 4 {
		if caught := Run(play, first, 4, nil).Violations; len(caught) > 0 {
			t.Log(caught[0])
			return
		}
	}
	t.Error("200 seeds did not catch it")
}
