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

// maxRemembered bounds the weights that a census keeps for the next, at about 50 bytes each.
const maxRemembered = 1 << 20

// maxWeight is the most that a cohort counts for, so that no sum can wrap.
const maxWeight = 1 << 48

// A Census is one round of all cohorts.
//
// A member that gives no answer could have any weight, so the answers only bound a cohort's. Within those bounds
// the cohort keeps its weight from the last round. If it has none, as after a split or a merge, each collection
// keeps its last total, as far as the bounds allow. So a count falls only on the word of members.
type Census struct {
	threshold int
	outliers  int
	quotas    map[proof.Key]int64
	tallies   map[proof.Key]*tally

	doubts  map[proof.Key]int64 // how much more than its tally a collection may have
	unbound bool                // too few members of a new cohort have answered to say even that

	weights, lastWeights map[proof.Prefix]map[proof.Key]int64
	remembered           int
	lastTotals           map[proof.Key]int64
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
	return &Census{
		threshold: threshold, outliers: int(math.Sqrt(float64(cohorts)) / 8), quotas: quotas,
		tallies: make(map[proof.Key]*tally), doubts: make(map[proof.Key]int64),
		weights: make(map[proof.Prefix]map[proof.Key]int64), lastTotals: make(map[proof.Key]int64),
	}
}

// Recalled returns a past round of which only some totals are known.
func Recalled(totals []wire.Weight) *Census {
	c := &Census{unbound: true, lastTotals: make(map[proof.Key]int64)}
	for _, w := range totals {
		c.lastTotals[w.Collection] = w.Bytes
	}
	return c
}

// Follow makes c, which has visited nobody yet, the round after last.
func (c *Census) Follow(last *Census) {
	c.lastWeights = last.weights
	for collection := range c.quotas {
		c.lastTotals[collection] = last.Bytes(collection)
	}
}

// A Cohort is whom to ask about a prefix.
type Cohort struct {
	Prefix  proof.Prefix
	Members []proof.Contact
}

// Visit asks the members of some cohorts, all at once, and counts what they say.
func (c *Census) Visit(link rpc.Link, cohorts []Cohort) {
	claims, replies := make(map[wire.Message]map[proof.Key][]int64), make(map[wire.Message]int)
	var requests []wire.Message
	for _, cohort := range cohorts {
		request := &wire.Weigh{Prefix: cohort.Prefix}
		requests, claims[request] = append(requests, request), make(map[proof.Key][]int64)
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
			replies[a.Request]++
		}
	}
	for i, cohort := range cohorts {
		c.count(cohort.Prefix, claims[requests[i]], len(cohort.Members)-replies[requests[i]])
	}
}

// count adds a cohort of which so many members have given no answer.
func (c *Census) count(prefix proof.Prefix, claims map[proof.Key][]int64, silent int) {
	last, known := c.lastWeights[prefix]
	for collection := range last {
		claims[collection] = append(claims[collection], 0) // it counts even if nobody names it
	}
	weights, sure := make(map[proof.Key]int64), known || silent < c.threshold
	c.unbound = c.unbound || !sure
	for collection, said := range claims {
		slices.Sort(said)
		least, most := highest(said, c.threshold), highest(said, c.threshold-silent)
		if weight := min(max(last[collection], least), most); weight > 0 {
			weights[collection] = weight
			c.add(collection, weight)
		}
		if !known && most > least {
			c.doubts[collection], sure = min(c.doubts[collection]+most-least, math.MaxInt64/4), false
		}
	}
	if c.remembered += len(weights); sure && c.remembered <= maxRemembered {
		c.weights[prefix] = weights
	}
}

// highest returns the nth highest of some sorted weights. Zeros follow the lowest, and there is no bound before the first.
func highest(sorted []int64, nth int) int64 {
	switch {
	case nth < 1:
		return maxWeight
	case nth > len(sorted):
		return 0
	}
	return min(sorted[len(sorted)-nth], maxWeight)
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
	at, _ := slices.BinarySearch(t.heaviest, weight)
	all := slices.Insert(t.heaviest, at, weight)
	t.rest, t.heaviest = min(t.rest+all[0], math.MaxInt64/2), append(all[:0], all[1:]...)
}

// Spent returns the collections that have reached their quota in the cohorts visited so far, in order.
func (c *Census) Spent() (spent []proof.Key) {
	for collection, quota := range c.quotas {
		if c.Bytes(collection) >= quota {
			spent = append(spent, collection)
		}
	}
	slices.SortFunc(spent, proof.Key.Compare)
	return spent
}

// Bytes returns what a collection has in the cohorts visited so far.
func (c *Census) Bytes(collection proof.Key) int64 {
	var counted int64
	if t := c.tallies[collection]; t != nil {
		counted = t.total()
	}
	unseen := max(c.lastTotals[collection]-counted, 0)
	if !c.unbound {
		unseen = min(unseen, c.doubts[collection])
	}
	return counted + unseen
}
