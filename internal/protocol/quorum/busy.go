package quorum

import (
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
)

// A call that a cohort has turned away is made again only out of the retry budget, and it
// makes the client hold back a share of its new calls of that kind to that cohort. See [flow.Throttle].

// leastRest is about the shortest wait after which a member's queue refuses a request, and so can have changed.
const leastRest = 100 * time.Millisecond

var errResting = fmt.Errorf("%w: the cohort is overloaded, and this client has been turned away too often to ask just now", wire.ErrBusy)

// heed returns errResting if a new call must not be sent.
func (c *call) heed(t *flow.Throttle) error {
	if t.Admits(c.link.Now()) {
		return nil
	}
	c.peers.Setbacks.Count(flow.Throttled)
	return errResting
}

// giveWay is heed for a write, which waits for its turn if it has no deadline.
func (w *write) giveWay() error {
	for n := 0; ; n++ {
		if err := w.heed(&w.route.writesRest); err == nil || !w.Patient || w.pause(n, leastRest, w.Change.ID[0]) != nil {
			return err
		}
	}
}

// backOff for a write goes on until the throttle admits it too. Reads earn most of the budget, and a write costs members as much as many reads.
func (w *write) backOff(t *flow.Throttle, attempt int, took time.Duration, salt byte) (again bool) {
	again = w.call.backOff(t, attempt, took, salt)
	for ; again && w.giveWay() != nil; attempt++ {
		again = w.awaitRetry(attempt, took, salt)
	}
	return again
}

// backOff is for a call that more members than can be lying have turned away, after so long.
// It waits, longer each time, and reports whether to try again.
func (c *call) backOff(t *flow.Throttle, attempt int, took time.Duration, salt byte) (again bool) {
	t.Refused(c.link.Now())
	return c.awaitRetry(attempt, took, salt)
}

func (c *call) awaitRetry(attempt int, took time.Duration, salt byte) bool {
	return c.peers.Spend(c.link.Now(), flow.Retried, 0) == 0 && c.pause(attempt, max(2*took, leastRest), salt) == nil
}
