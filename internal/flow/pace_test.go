package flow

import (
	"math"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

// ticks yields each millisecond of a minute.
func ticks(yield func(int, time.Time) bool) {
	for i := 0; i < 60_000 && yield(i, noon.Add(time.Duration(i)*time.Millisecond)); i++ {
	}
}

func TestRepairTakesWhatLiveTrafficLeavesAndNeverNothing(t *testing.T) {
	const limit = 100_000
	for _, c := range []struct {
		name                   string
		limit                  int64
		liveEveryMs, liveBytes int
		jobBytes               int
		waited                 time.Duration
		want                   float64 // jobs of a millisecond, each second
	}{
		{"idle", 0, 0, 0, 0, 0, 1000 * idleShare},
		{"many reads that find a processor idle", 0, 1, 0, 0, lateWait / 10, 1000 * idleShare},
		{"saturated", 0, 1, 0, 0, lateWait, 1000 * minShare},
		{"idle uplink", limit, 0, 0, 10_000, 0, 10},
		{"half the uplink", limit, 100, limit / 20, 10_000, 0, 5},
		{"all the uplink", limit, 100, limit, 10_000, 0, 1},
	} {
		p, jobs := New(c.limit), 0.0
		for i, now := range ticks {
			if c.liveEveryMs > 0 && i%c.liveEveryMs == 0 {
				p.Waited(c.waited)
				p.Moved(c.liveBytes)
			}
			if p.Delay(Outbound, now) == 0 {
				p.Spend(Outbound, now, now.Add(time.Millisecond), c.jobBytes)
				jobs++
			}
		}
		if got := jobs / 60; math.Abs(got/c.want-1) > 0.1 || p.Delay(Inbound, noon) > 0 {
			t.Errorf("%s: %.1f jobs a second, want %.1f and the other direction free", c.name, got, c.want)
		}
	}
}

func TestASenderThatNeverPausesCannotTakeEveryTurn(t *testing.T) {
	p, served := New(0), map[proof.Key]int{}
	greedy, polite := proof.Key{}, proof.Key{1}
	for i, now := range ticks {
		for _, sender := range []proof.Key{greedy, polite} {
			if (sender == greedy || i%40 == 0) && p.Admit(Outbound, now, sender) {
				p.Spend(Outbound, now.Add(-longestStep), now, 0)
				served[sender]++
			}
		}
	}
	if served[polite] < served[greedy]/2 || served[polite]+served[greedy] > 775 {
		t.Errorf("the polite sender had %d turns and the greedy one %d, of 750", served[polite], served[greedy])
	}
}

func TestASlowDiskDoesNotTakeAwayTheMinimum(t *testing.T) {
	p, end := New(0), noon.Add(window)
	p.share, p.measured = minShare, end
	if p.Spend(Inbound, end.Add(-window), end, 0); p.Delay(Inbound, end) > time.Second {
		t.Errorf("one slow step costs a rest of %v", p.Delay(Inbound, end))
	}
}

func try(b *Budget, now time.Time, c Claim, outcome Outcome) int {
	if !b.Admit(now, c) {
		return 0
	}
	b.Settle(now, c, outcome)
	return 1
}

func TestAFloodThatNamesACollectionDoesNotStarveItsWriters(t *testing.T) {
	collection := proof.Key{0xc}
	for name, c := range map[string]struct {
		flooder func(int) Claim
		outcome Outcome
		most    int // checks a second
	}{
		"forgeries from ever-new strangers": {func(i int) Claim {
			return Claim{Sender: proof.Key{1, byte(i), byte(i >> 8), byte(i >> 16)}}
		}, Failed, 520},
		"replays from ever-new strangers": {func(i int) Claim {
			return Claim{Sender: proof.Key{1, byte(i), byte(i >> 8), byte(i >> 16)}}
		}, Redundant, 520},
		"forgeries from one stranger": {func(int) Claim { return Claim{Sender: proof.Key{2}} }, Failed, 1},
		"forgeries from a neighbour":  {func(int) Claim { return Claim{Sender: proof.Key{3}, Neighbour: true} }, Failed, 1},
		"replays from a neighbour":    {func(int) Claim { return Claim{Sender: proof.Key{3}, Neighbour: true} }, Redundant, 120},
		"replayed proofs from four strangers a second": {func(i int) Claim {
			return Claim{Sender: proof.Key{4, byte(i / 500)}, Proof: true}
		}, Redundant, 70},
	} {
		b, wasted, refused := NewBudget(), 0, 0
		writer, neighbour := Claim{Sender: proof.Key{7}, Collection: collection}, Claim{Sender: proof.Key{8}, Neighbour: true}
		for i, now := range ticks {
			if i%10 == 0 {
				refused += 2 - try(b, now, writer, Useful) - try(b, now, neighbour, Redundant)
			}
			for j := range 2 {
				flood := c.flooder(2*i + j)
				flood.Collection = collection
				wasted += try(b, now, flood, c.outcome)
			}
		}
		if refused > 0 || wasted/60 > c.most {
			t.Errorf("%s: %d honest checks refused, and %d a second wasted", name, refused, wasted/60)
		}
	}
}

func TestAHeavyCollectionYieldsOnlyInACrowd(t *testing.T) {
	b := NewBudget()
	heavy, light := Claim{Sender: proof.Key{1}, Collection: proof.Key{1}}, Claim{Sender: proof.Key{2}, Collection: proof.Key{2}}
	for range 10_000 {
		if try(b, noon, heavy, Useful) == 0 {
			t.Fatal("refused with nobody else waiting")
		}
	}
	for range crowd {
		b.Admit(noon, heavy)
	}
	if b.Admit(noon, heavy) || !b.Admit(noon, light) {
		t.Error("in a crowd, want the heavy collection refused and the light one admitted")
	}
}

func TestAFloodOverAFewConnectionsDoesNotKeepNewWritersOut(t *testing.T) {
	b, refused := NewBudget(), 0
	for i, now := range ticks {
		for j := range 4 {
			try(b, now, Claim{Sender: proof.Key{1, byte(4*i + j)}}, Redundant)
		}
		if i > 3000 && i%20 == 0 {
			// A conditional write, of which the reservation brings nothing new.
			writer := Claim{Sender: proof.Key{2, byte(i), byte(i >> 8)}}
			refused += 2 - try(b, now, writer, Redundant) - try(b, now, writer, Useful)
		}
	}
	if refused > 0 {
		t.Errorf("%d checks for new writers were refused", refused)
	}
}
