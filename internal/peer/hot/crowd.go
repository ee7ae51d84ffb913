package hot

import (
	"math"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// youngest is the least time over which demand is judged.
	youngest = 50 * time.Millisecond

	// spreadTime is about how long a revision takes to reach them all.
	spreadTime = time.Second

	renewEvery     = 500 * time.Millisecond
	recruitTimeout = 4 * time.Second

	// A crowd is over when coolMembers could serve it: after coolAfter, or two more revisions.
	coolMembers = 3
	coolAfter   = 10 * time.Second
	surveyEvery = time.Minute
)

// A crowd is the demand that one member sees for a block, and the caches that it keeps for it.
type crowd struct {
	node    *Node
	block   proof.BlockID
	changed chan struct{}

	mu          sync.Mutex
	ref         proof.Ref // the newest that a reader has been told of, or is about to be
	revisedAt   time.Time
	aheadUntil  time.Time     // until when ref may be only a proposal
	spread      chan struct{} // closed and cleared when most caches have that proposal
	size        uint32
	began       time.Time
	demand      heat // the bytes that readers have been sent elsewhere for
	rewriteRate rewriteRate
	route       *wire.Route
	candidates  []*cache // in the same order at every member
	tree        []*cache // those that are recruited, row by row
	planned     float64  // the demand that it is made for
}

func newCrowd(n *Node, ref proof.Ref, size uint32, seen rewriteRate) *crowd {
	c := &crowd{node: n, block: ref.Block, rewriteRate: seen, changed: make(chan struct{}, 1), began: time.Now()}
	c.revise(ref, size)
	return c
}

// direct returns caches for a reader who has been told of ref.
func (c *crowd) direct(ref proof.Ref, size uint32) []proof.Contact {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.rewriteRate.see(now, ref.Revision)
	c.demand.add(now, float64(size))
	if c.asked(now) > 1.25*c.planned {
		c.planned = c.asked(now)
		c.replan()
	}
	if ref != c.ref && (!c.ref.Revision.After(ref.Revision) || ref.Revision == c.rewriteRate.newest && now.After(c.aheadUntil)) {
		c.revise(ref, size)
	}
	return c.pick(now)
}

// detour names caches for a reader who has asked the member for bytes. C may be nil.
func (c *crowd) detour() *wire.Detour {
	if c == nil {
		return new(wire.Detour)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return &wire.Detour{Caches: c.pick(time.Now())}
}

// seeding reports whether the first caches may be needing the member's uplink.
func (c *crowd) seeding(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return now.Sub(c.revisedAt) < spreadTime
}

// asked returns the bytes a second that the crowd is asking for. It allows for a
// young crowd's heat not having settled, since that is when caches are needed most.
func (c *crowd) asked(now time.Time) float64 {
	age := max(now.Sub(c.began), youngest)
	return c.demand.add(now, 0) / -math.Expm1(-age.Seconds())
}

// revise has the caches told of ref.
func (c *crowd) revise(ref proof.Ref, size uint32) {
	c.ref, c.size, c.revisedAt = ref, size, time.Now()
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
		renew := false
		select {
		case <-c.changed:
		case now := <-tick.C:
			renew = true
			if c.restless(now) {
				return
			}
			if c.stillHot(now) {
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
		for _, call := range c.plan(time.Now(), renew) {
			c.node.Caller.Go(call.to.Contact, call.request, recruitTimeout, func(reply wire.Message, err error) {
				c.answered(call, rpc.NewAnswer(call.to.Contact, call.request, reply, err))
			})
		}
	}
}

func (c *crowd) restless(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rewriteRate.restless(now)
}

func (c *crowd) rewrittenTwiceSince(t time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rewriteRate.before.After(t)
}

// stillHot reports whether the block still needs caches, and plans for fewer if the crowd has thinned.
func (c *crowd) stillHot(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.planned = min(c.planned, 1.5*c.asked(now))
	return c.demand.add(now, 0) > max(coolMembers*c.node.threshold(c.size), 2*minCaches*c.rewriteRate.bytesPerSecond(now, c.size))
}
