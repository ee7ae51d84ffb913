package quorum

import (
	"fmt"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
)

// To refuse a call costs a member nearly as much as to answer it. So a call that a cohort has
// turned away is made again only out of the retry budget, and once that is spent the cohort is left alone for a moment.

const (
	// A cohort rests for restRatio times as long as its refusal took, within these bounds.
	// The least is the time after which a member's queue sheds a read.
	restRatio           = 2
	leastRest, mostRest = 100 * time.Millisecond, time.Second
)

var errResting = fmt.Errorf("%w: the cohort is overloaded, and this client has been turned away too often to ask just now", wire.ErrBusy)

// A rest says until when a cohort is sent no new calls of one kind.
type rest struct{ until atomic.Int64 }

func (r *rest) lasts(now time.Time) bool { return now.UnixNano() < r.until.Load() }

// heed returns errResting if a new call must not be sent.
func (c *call) heed(r *rest) error {
	if !r.lasts(c.link.Now()) {
		return nil
	}
	c.peers.Setbacks.Count(flow.Resting)
	return errResting
}

// backOff is for a call that more members than can be lying have turned away, after so long.
// It waits, longer each time, and reports whether to try again.
func (c *call) backOff(r *rest, attempt int, took time.Duration, salt byte) (again bool) {
	now, wait := c.link.Now(), min(max(restRatio*took, leastRest), mostRest)
	if c.peers.Spend(now, flow.Retried, 0) == 0 {
		return c.pause(attempt, wait, salt) == nil
	}
	r.until.Store(now.Add(spread(wait, salt)).UnixNano())
	if r == &c.route.readsRest { // writes give way to reads
		c.route.writesRest.until.Store(now.Add(spread(mostRest, salt)).UnixNano())
	}
	return false
}
