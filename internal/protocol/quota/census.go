// Package quota keeps each collection near its quota, without any write waiting for a steward.
//
// No peer of a large network sees enough of a collection to judge it. So members
// weigh their seats in the background ([Tracker]), each steward goes round the
// cohorts adding those weights up ([Census]), and heartbeats bring back which
// collections have spent their quota. A member then refuses to vote for more ([Tracker.Check]).
// It also refuses by itself once its own cohort has far more than its share of a quota.
package quota

import (
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const weighTimeout = 2 * time.Second

// A Census is one round of all cohorts. Its memory grows with the collections, not the cohorts.
type Census struct {
	threshold int
	outliers  int
	quotas    map[proof.Key]int64
	tallies   map[proof.Key]*tally
}

type tally struct {
	heaviest []int64 // the weights of outliers+1 cohorts, rising
	rest     int64
}

func (t *tally) total() int64 { return t.rest + t.heaviest[0]*int64(len(t.heaviest)) }

// NewCensus starts a round of a network that has so many cohorts, for the collections in quotas.
//
// A cohort counts for what threshold members say, so it takes that many liars
// to inflate it. A large network will have a few such cohorts, and one must not
// be able to shut every collection, so the very heaviest count only as much as the next.
func NewCensus(threshold, cohorts int, quotas map[proof.Key]int64) *Census {
	return &Census{threshold, int(math.Sqrt(float64(cohorts)) / 8), quotas, make(map[proof.Key]*tally)}
}

// A Cohort is whom to ask about a prefix.
type Cohort struct {
	Prefix  proof.Prefix
	Members []proof.Contact
}

// Visit asks the members of some cohorts, all at once, and counts what they say.
func (c *Census) Visit(link rpc.Link, cohorts []Cohort) {
	claims := make(map[wire.Message]map[proof.Key][]int64)
	for _, cohort := range cohorts {
		request := &wire.Weigh{Prefix: cohort.Prefix}
		claims[request] = make(map[proof.Key][]int64)
		for _, member := range cohort.Members {
			link.Ask(member, request, weighTimeout)
		}
	}
	for until := link.Now().Add(weighTimeout); link.Waiting() > 0; {
		a, ok := link.Next(until)
		if !ok {
			break
		}
		if reply, err := rpc.As[*wire.Weights](a); err == nil && claims[a.Request] != nil {
			c.note(claims[a.Request], reply.Weights)
		}
	}
	for _, byCollection := range claims {
		for collection, weights := range byCollection {
			slices.Sort(weights)
			if len(weights) >= c.threshold {
				c.add(collection, weights[len(weights)-c.threshold])
			}
		}
	}
}

// note gives one member one say on each collection.
func (c *Census) note(claims map[proof.Key][]int64, weights []wire.Weight) {
	said := make(map[proof.Key]bool)
	for _, w := range weights {
		if c.quotas[w.Collection] > 0 && !said[w.Collection] {
			said[w.Collection], claims[w.Collection] = true, append(claims[w.Collection], w.Bytes)
		}
	}
}

func (c *Census) add(collection proof.Key, weight int64) {
	t := c.tallies[collection]
	if t == nil {
		t = &tally{heaviest: make([]int64, c.outliers+1)}
		c.tallies[collection] = t
	}
	const maxWeight = 1 << 48 // so that no sum can wrap
	weight = min(weight, maxWeight)
	at, _ := slices.BinarySearch(t.heaviest, weight)
	all := slices.Insert(t.heaviest, at, weight)
	t.rest, t.heaviest = min(t.rest+all[0], math.MaxInt64/2), append(all[:0], all[1:]...)
}

// Spent returns the collections that have reached their quota in the cohorts visited so far, in order.
func (c *Census) Spent() (spent []proof.Key) {
	for collection, t := range c.tallies {
		if t.total() >= c.quotas[collection] {
			spent = append(spent, collection)
		}
	}
	slices.SortFunc(spent, proof.Key.Compare)
	return spent
}

// Bytes returns what a collection has in the cohorts visited so far.
func (c *Census) Bytes(collection proof.Key) int64 {
	if t := c.tallies[collection]; t != nil {
		return t.total()
	}
	return 0
}
