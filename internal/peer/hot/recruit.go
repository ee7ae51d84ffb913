package hot

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file is whom a member recruits, and whom it sends readers to.

const (
	// Caches are recruited until they have headroom times the demand to spare, and none
	// counts for more than maxOffer, so a liar gains nothing by boasting. That is the most bytes a
	// second that one crowd asks of one volunteer. The headroom keeps queues short and drains a backlog quickly.
	headroom  = 2
	maxOffer  = 3e6
	minOffer  = maxOffer / 20
	minCaches = 16
	maxCaches = 1024

	// Readers are spared a cache whose answer is this late, long before the call fails.
	answerTime = 300 * time.Millisecond
	// A cache that fails, or lacks a revision for fillTimeout, is left alone for rest.
	rest = 15 * time.Second
)

type cache struct {
	proof.Contact
	rank      proof.Hash
	agreed    bool      // it has answered, and so has seen our charter
	has       proof.Ref // the last that it had whole
	asked     proof.Ref // the last that it was asked for, and since when
	askedAt   time.Time
	calls     int       // unanswered
	dueAt     time.Time // when the first of them is late
	offer     float64   // the bytes a second that we count on
	restUntil time.Time
}

// survey lists the peers that could be caches, and reports whether there are any.
//
// Members who know the same peers rank them alike. So their caches overlap, which
// saves copies, and no two caches ever wait for each other.
func (c *crowd) survey() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	route := c.node.Route(c.block)
	if route == nil || route.Charter.Seat(c.node.Self) < 0 {
		return false
	}
	all := slices.Clone(c.candidates)
	for _, peer := range c.node.Acquaintances() {
		rank := proof.Digest("lanternpost/cache", &c.block, &peer.ID)
		all = append(all, &cache{Contact: peer, rank: rank, offer: maxOffer})
	}
	all = slices.DeleteFunc(all, func(k *cache) bool { return route.Charter.Seat(k.ID) >= 0 || !k.restUntil.IsZero() && !k.agreed })
	slices.SortStableFunc(all, func(a, b *cache) int { return bytes.Compare(a.rank[:], b.rank[:]) })
	c.route, c.candidates = route, slices.CompactFunc(all, func(a, b *cache) bool { return a.ID == b.ID })
	return len(c.candidates) > 0
}

// pick draws caches in proportion to their weights.
func (c *crowd) pick(now time.Time) (caches []proof.Contact) {
	total := 0.0
	for _, k := range c.tree {
		total += k.weight(now)
	}
	step := total / wire.MaxCaches
	next := rand.Float64() * step
	for _, k := range c.tree {
		next -= k.weight(now)
		if next < 0 && len(caches) < wire.MaxCaches {
			caches, next = append(caches, k.Contact), next+step
		}
	}
	return caches
}

// weight is what k offers. One that has yet to answer, or is late, is named only for
// want of others: when the crowd is new, or the fault is in the member's own link.
func (k *cache) weight(now time.Time) float64 {
	if !k.agreed || k.calls > 0 && now.After(k.dueAt) {
		return k.offer / 1000
	}
	return k.offer
}

// enough reports whether count caches will do, if they offer so much in all. They
// will if keeping more up to date would cost more than they served.
func (c *crowd) enough(now time.Time, count int, offered float64) bool {
	return count == maxCaches || count >= minCaches && (offered >= headroom*c.planned ||
		float64(count)*c.rewriteRate.bytesPerSecond(now, c.size) >= c.planned)
}

// choose fills the tree with the lowest ranks that are not resting. A cache's rank
// also gives it a stripe, so that members who know different peers agree on that.
// Only in a small network does a stripe run out, and borrow from the next.
func (c *crowd) choose(now time.Time) {
	var stripes [wire.Stripes][]*cache
	left := 0
	for _, k := range c.candidates {
		if stripe := k.rank[len(k.rank)-1] % wire.Stripes; !k.restUntil.After(now) {
			stripes[stripe], left = append(stripes[stripe], k), left+1
		}
	}
	c.tree = c.tree[:0]
	for offered := 0.0; len(c.tree) < left && !c.enough(now, len(c.tree), offered); {
		stripe := len(c.tree) % wire.Stripes
		for len(stripes[stripe]) == 0 {
			stripe = (stripe + 1) % wire.Stripes
		}
		k := stripes[stripe][0]
		c.tree, stripes[stripe], offered = append(c.tree, k), stripes[stripe][1:], offered+k.offer
	}
}

type call struct {
	to      *cache
	request *wire.Recruit
}

// plan makes the tree anew. It returns a request for each cache that has not been told
// of this revision, and if it is time to renew, for each that has none under way.
func (c *crowd) plan(now time.Time, renew bool) (calls []call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.choose(now)
	for place, k := range c.tree {
		if k.calls == 0 && now.Sub(k.dueAt) > staleAfter/2 { // it has been out of the tree, and may have let go
			k.agreed, k.asked, k.has = false, proof.Ref{}, proof.Ref{}
		}
		if renew && k.calls == 0 || k.asked != c.ref {
			calls = append(calls, call{k, c.request(place, now)})
		}
	}
	return calls
}

// request returns what to ask of the cache at a place in the tree.
func (c *crowd) request(place int, now time.Time) *wire.Recruit {
	k := c.tree[place]
	if k.calls == 0 {
		k.dueAt = now.Add(answerTime)
		if k.has != c.ref {
			k.dueAt = k.dueAt.Add(maxWait) // it answers when it has the pieces
		}
	}
	k.calls++
	if k.asked != c.ref {
		k.asked, k.askedAt = c.ref, now
	}
	r := &wire.Recruit{Ref: c.ref, Size: c.size}
	if !k.agreed {
		r.Charter = &c.route.Charter
	}
	if k.has != c.ref {
		c.placeIn(r, place)
	}
	return r
}

func (c *crowd) answered(call call, a rpc.Answer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k, now := call.to, time.Now()
	k.calls--
	switch reply, err := rpc.As[*wire.Recruited](a); {
	case errors.Is(err, wire.ErrForbidden) && call.request.Charter == nil:
		k.agreed = false // it has restarted, or our charter has expired
	case err != nil || !reply.Complete && k.has != k.asked && now.Sub(k.askedAt) > fillTimeout:
		k.agreed, k.asked, k.restUntil = false, proof.Ref{}, now.Add(rest)
		c.replan()
	default:
		k.agreed, k.offer, k.has = true, min(max(float64(reply.Spare), minOffer), maxOffer), proof.Ref{}
		if reply.Complete {
			k.has = call.request.Ref
		}
	}
	c.checkSpread()
}
