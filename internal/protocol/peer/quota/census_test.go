package quota

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// answers is the weights that each cohort's members give for one collection. The rest of the seven give none.
type answers map[proof.Prefix][]int64

func all(weight int64) []int64 {
	return []int64{weight, weight, weight, weight, weight, weight, weight}
}

func TestACountFallsOnlyOnTheWordOfMembers(t *testing.T) {
	collection := proof.Key{1}
	whole, left, right := proof.Prefix{}, proof.Prefix{Len: 1}, proof.Prefix{Bits: 1 << 63, Len: 1}
	last := Recalled([]wire.Weight{{Collection: collection, Bytes: 100}})
	for _, round := range []struct {
		what  string
		said  answers
		total int64
	}{
		{"the steward restarts in an outage", answers{whole: nil}, 100},
		{"all answer", answers{whole: all(100)}, 100},
		{"three members are paused", answers{whole: all(100)[:4]}, 100},
		{"two are paused and one lies", answers{whole: {100, 100, 100, 100, 0}}, 100},
		{"the cohort splits", answers{left: nil, right: nil}, 100},
		{"one half is weighed", answers{left: all(60), right: all(40)[:3]}, 100},
		{"both are", answers{left: all(60), right: all(40)}, 100},
		{"one half grows while the other is dead", answers{left: all(70), right: nil}, 110},
		{"and is pruned", answers{left: all(10), right: nil}, 50},
		{"the halves merge", answers{whole: nil}, 50},
		{"five members show a prune", answers{whole: all(20)[:5]}, 20},
	} {
		link := rpctest.NewLink(time.Unix(0, 0), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if said := round.said[request.(*wire.Weigh).Prefix]; int(to.ID[0]) < len(said) {
				return &wire.Weights{Weights: []wire.Weight{{Collection: collection, Bytes: said[to.ID[0]]}}}, time.Millisecond
			}
			return wire.Fail(wire.ErrMissing), time.Millisecond
		})
		c := NewCensus(5, len(round.said), map[proof.Key]int64{collection: 100})
		c.Follow(last)
		for prefix := range round.said {
			cohort := Cohort{Prefix: prefix}
			for seat := range byte(7) {
				cohort.Members = append(cohort.Members, proof.Contact{ID: proof.Key{seat}})
			}
			c.Visit(link, []Cohort{cohort})
		}
		if got, spent := c.Bytes(collection), len(c.Spent()) > 0; got != round.total || spent != (round.total >= 100) {
			t.Errorf("%s: the count is %d, want %d; spent is %v", round.what, got, round.total, spent)
		}
		last = c
	}
}
