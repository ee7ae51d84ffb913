package quorum

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A call that a cohort has turned away is made again only out of the retry budget, and it
// makes the client hold back a share of its new calls of that kind to that cohort. See [flow.Throttle].

// leastBackoff is about the shortest wait after which a member's queue refuses a request, and so can have changed.
const leastBackoff = 100 * time.Millisecond

var errThrottled = fmt.Errorf("%w: the cohort is overloaded, and this client has been turned away too often to ask just now", wire.ErrBusy)

// heed returns errThrottled if a new call must not be sent. A patient one waits for its turn instead.
func (c *call) heed(class wire.Class) error {
	for n := 0; !c.route.throttle.Admits(c.link.Now(), class); n++ {
		c.noteLine(class)
		c.peers.Setbacks.Count(flow.Throttled)
		if !c.patient || c.pause(n, leastBackoff, c.block[len(c.block)-1]) != nil {
			return errThrottled
		}
	}
	return nil
}

// noteLine excuses a call's wait for as long as its cohort is serving the client's other calls of that kind.
// Which of them the throttle or a member's queue turns away is a matter of luck, and one can lose every time.
func (c *call) noteLine(class wire.Class) {
	if c.heldAt.IsZero() {
		c.heldAt = c.link.Now()
	} else if c.inLine != nil && proof.Time(c.servedAt(class).Load()) > proof.At(c.heldAt) {
		c.inLine(c.heldAt)
		c.heldAt = c.link.Now()
	}
}

// served takes note that the cohort has seen a call through.
func (c *call) served(class wire.Class) { c.servedAt(class).Store(int64(c.now())) }

// servedAt is kept with the client's newest route, since calls to one cohort may hold different copies of it.
func (c *call) servedAt(class wire.Class) *atomic.Int64 {
	return &cmp.Or(c.routes.get(c.block), c.route).servedAt[class]
}

// backOff is for a call that more members than can be lying have turned away, after so long. It waits
// until the throttle admits the call again, and reports false if the budget or the link ends first.
func (c *call) backOff(class wire.Class, attempt int, took time.Duration, salt byte) (again bool) {
	// A call signals when it is first turned away and when it gives up, so its own retries do not keep it from outlasting a backlog.
	if !c.turnedAway {
		c.turnedAway = true
		c.route.throttle.Signal(c.link.Now(), class)
	}
	for ; !again; attempt++ {
		c.noteLine(class)
		if c.peers.Spend(c.link.Now(), flow.Retried, 0) > 0 && !c.patient || c.pause(attempt, max(2*took, leastBackoff), salt) != nil {
			c.route.throttle.Signal(c.link.Now(), class)
			return false
		}
		again = c.heed(class) == nil
	}
	return true
}

// heedWarning signals an overload as soon as more members than can be lying have asked for fewer reads.
// One that names caches is not counted, since those are about to take the load.
func (r *read) heedWarning(a rpc.Answer) {
	if head, ok := a.Reply.(*wire.Head); !ok || !head.Overloaded || namesCaches(head) {
		return
	}
	s := r.source(a.From.ID)
	if s == nil || s.warned || r.route.Charter.Seat(s.ID) < 0 {
		return
	}
	s.warned = true
	warnings := 0
	for i := range r.sources {
		if r.sources[i].warned {
			warnings++
		}
	}
	if warnings == r.genesis.Faults()+1 {
		r.route.throttle.Signal(r.link.Now(), wire.Read)
	}
}
