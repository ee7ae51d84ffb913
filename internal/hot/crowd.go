package hot

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/rpc"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// A member starts with firstCaches, and doubles them while most are over busyLoad.
	firstCaches = 16
	maxCaches   = 64
	busyLoad    = 20 // percent
	// The first few caches fetch from the cohort, and each of the rest from some before it.
	roots   = 2
	parents = 4

	// spreadTime is about how long a revision takes to reach them all.
	spreadTime = time.Second

	renewEvery     = 500 * time.Millisecond
	recruitTimeout = 4 * time.Second
	// A cache that fails, or lacks a revision for fillTimeout, is left alone for rest.
	rest = 15 * time.Second
	// A crowd is over when coolMembers could serve it: after coolAfter, or two more revisions.
	coolMembers = 3
	coolAfter   = 10 * time.Second
	surveyEvery = time.Minute
)

// A crowd is one member's caches for one block.
type crowd struct {
	node    *Node
	block   proof.BlockID
	changed chan struct{}

	mu         sync.Mutex
	ref        proof.Ref     // the newest that a reader has been told of, or is about to be
	aheadUntil time.Time     // until when ref may be only a proposal
	spread     chan struct{} // closed and cleared when most caches have that proposal
	size       uint32
	demand     heat // the bytes that readers have been sent elsewhere for
	churn      churn
	route      *wire.Route
	candidates []*cache // in the same order at every member
	wanted     int
	serving    []*cache // those that readers are sent to
}

type cache struct {
	proof.Contact
	rank      proof.Hash
	agreed    bool      // it has answered, and so has seen our charter
	has       proof.Ref // the last that it had whole
	asked     proof.Ref // the last that it was asked for, and since when
	askedAt   time.Time
	calls     int // unanswered
	load      uint8
	restUntil time.Time
}

func newCrowd(n *Node, block proof.BlockID, seen churn) *crowd {
	return &crowd{node: n, block: block, churn: seen, changed: make(chan struct{}, 1), wanted: firstCaches}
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
		all = append(all, &cache{Contact: peer, rank: proof.Digest("lanternpost/cache", &c.block, &peer.ID)})
	}
	all = slices.DeleteFunc(all, func(k *cache) bool { return route.Charter.Seat(k.ID) >= 0 || !k.restUntil.IsZero() && !k.agreed })
	slices.SortStableFunc(all, func(a, b *cache) int { return bytes.Compare(a.rank[:], b.rank[:]) })
	c.route, c.candidates = route, slices.CompactFunc(all, func(a, b *cache) bool { return a.ID == b.ID })
	return len(c.candidates) > 0
}

// direct returns caches for a reader who has been told of ref.
func (c *crowd) direct(ref proof.Ref, size uint32) []proof.Contact {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.churn.see(now, ref.Revision)
	// A crowd that is arriving cannot wait for the caches to report that they are busy.
	if c.demand.add(now, float64(size)) > float64(c.wanted)*homeUplink*busyLoad/100 {
		c.grow(now)
	}
	if ref != c.ref && (!c.ref.Revision.After(ref.Revision) || ref.Revision == c.churn.newest && now.After(c.aheadUntil)) {
		c.revise(ref, size)
	}
	caches, n := make([]proof.Contact, min(len(c.serving), wire.MaxCaches)), len(c.serving)
	first := rand.IntN(max(n, 1))
	for i := range caches {
		caches[i] = c.serving[(first+i*n/len(caches))%n].Contact
	}
	return caches
}

// revise has the caches told of ref.
func (c *crowd) revise(ref proof.Ref, size uint32) {
	c.ref, c.size = ref, size
	c.replan()
}

// replan wakes run before its next tick.
func (c *crowd) replan() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// run keeps the caches up to date until the crowd has gone, or they cannot be.
func (c *crowd) run() {
	tick := time.NewTicker(renewEvery)
	defer tick.Stop()
	for hotAt, surveyed := time.Now(), time.Now(); time.Since(hotAt) < coolAfter; {
		select {
		case <-c.changed:
		case now := <-tick.C:
			if c.restless(now) {
				return
			}
			if c.resize(now) {
				hotAt = now
			} else if c.rewrittenTwiceSince(hotAt) {
				return // the cohort can serve what is left sooner than the caches can be refilled
			}
		case <-c.node.ctx.Done():
			return
		}
		if time.Since(surveyed) > surveyEvery {
			surveyed = time.Now()
			if !c.survey() {
				return
			}
		}
		for _, call := range c.plan(time.Now()) {
			c.node.Caller.Go(call.to.Contact, call.request, recruitTimeout, func(reply wire.Message, err error) {
				c.answered(call, rpc.NewAnswer(call.to.Contact, call.request, reply, err))
			})
		}
	}
}

func (c *crowd) restless(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.churn.restless(now)
}

func (c *crowd) rewrittenTwiceSince(t time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.churn.before.After(t)
}

// resize takes on more caches if they are needed, and reports whether the block is still hot.
func (c *crowd) resize(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	loaded := 0
	for _, k := range c.serving {
		if k.load > busyLoad {
			loaded++
		}
	}
	if 2*loaded > len(c.serving) {
		c.grow(now)
	}
	return c.demand.add(now, 0) > max(coolMembers*c.node.threshold(c.size), 2*firstCaches*c.churn.bytesPerSecond(now, c.size))
}

// grow doubles the caches, unless keeping them up to date would cost more than they serve.
func (c *crowd) grow(now time.Time) {
	if c.wanted < maxCaches && c.demand.add(now, 0) > float64(2*c.wanted)*c.churn.bytesPerSecond(now, c.size) {
		c.wanted *= 2
		c.replan()
	}
}

type call struct {
	to      *cache
	request *wire.Recruit
}

// plan returns a request for each cache that is wanted and has none under way for this revision.
func (c *crowd) plan(now time.Time) (calls []call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var tree []proof.Contact
	for _, k := range c.candidates {
		if c.size == 0 || len(tree) == c.wanted {
			break
		}
		if k.restUntil.After(now) {
			continue
		}
		if k.calls == 0 || k.asked != c.ref {
			calls = append(calls, call{k, c.request(k, tree, now)})
		}
		tree = append(tree, k.Contact)
	}
	return calls
}

// request returns what to ask of k, which comes after the caches in tree.
func (c *crowd) request(k *cache, tree []proof.Contact, now time.Time) *wire.Recruit {
	k.calls++
	if k.asked != c.ref {
		k.asked, k.askedAt = c.ref, now
	}
	r := &wire.Recruit{Ref: c.ref, Size: c.size}
	if !k.agreed {
		r.Charter = &c.route.Charter
	}
	if k.has == c.ref {
		return r
	}
	place, members := len(tree), len(c.route.Addrs)
	if place < roots {
		for i := range members {
			r.Parents = append(r.Parents, c.route.Contact((i+place*members/roots)%members))
		}
		return r
	}
	last := min(place/2+parents/2, place)
	r.Parents = tree[max(last-parents, 0):last]
	r.Reserve = []proof.Contact{c.route.Contact(c.route.Charter.Seat(c.node.Self))}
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
	case reply.Complete:
		k.agreed, k.load, k.has = true, reply.Load, call.request.Ref
	default:
		k.agreed, k.load, k.has = true, reply.Load, proof.Ref{}
	}
	c.serving = slices.DeleteFunc(c.serving, func(o *cache) bool { return o == k })
	if k.agreed {
		c.serving = append(c.serving, k)
	}
	c.checkSpread()
}
