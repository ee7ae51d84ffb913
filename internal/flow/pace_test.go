package flow

import (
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
