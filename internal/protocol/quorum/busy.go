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

	// An overload is remembered for overloadMemory after its last sign, and for longestOverload after the
	// last refusal. For its first overloadGrace it may be only a stall's backlog, so writes wait and are not yet refused.
	overloadMemory  = 10 * time.Second
	longestOverload = time.Minute
	overloadGrace   = 3 * time.Second
	// leastQueueing is the delay that a member's scheduler can cause without there being a queue.
	leastQueueing = flow.RetransmitMargin / 2
	// One write in probeEvery goes regardless, so that writes never stop.
	probeEvery = 32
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
	c.route.overload.note(now)
	if c.peers.Spend(now, flow.Retried, 0) == 0 {
		return c.pause(attempt, wait, salt) == nil
	}
	r.until.Store(now.Add(spread(wait, salt)).UnixNano())
	return false
}

// An overload is the time in which a cohort has shown signs of one, in Unix nanoseconds.
type overload struct{ since, refusedAt, until atomic.Int64 }

func (o *overload) lasts(now time.Time) bool { return now.UnixNano() < o.until.Load() }

func (o *overload) outlastsGrace(now time.Time) bool {
	return now.UnixNano()-o.since.Load() > int64(overloadGrace)
}

// note takes note that the cohort has turned a call away.
func (o *overload) note(now time.Time) {
	if !o.lasts(now) {
		o.since.Store(now.UnixNano())
	}
	o.refusedAt.Store(now.UnixNano())
	o.prolong(now)
}

func (o *overload) prolong(now time.Time) {
	o.until.Store(min(now.Add(overloadMemory).UnixNano(), o.refusedAt.Load()+int64(longestOverload)))
}

// giveWay holds a new write back while reads are queueing at a cohort that has lately been overloaded.
// A write costs members as much as many reads, and by the time that they refuse one they are refusing reads too.
// Delay alone would not do as a sign, since a healthy cohort has that on narrow lines.
func (w *write) giveWay() error {
	o := &w.route.overload
	for n := 0; o.lasts(w.link.Now()) && w.readsQueue() && w.Change.ID[1]%probeEvery != 1; n++ {
		o.prolong(w.link.Now())
		w.peers.Setbacks.Count(flow.Resting)
		if !w.Patient && o.outlastsGrace(w.link.Now()) || w.pause(n, leastRest, w.Change.ID[0]) != nil {
			return errResting
		}
	}
	return w.heed(&w.route.writesRest)
}

// readsQueue reports whether more members than can be lying have just been taking over twice their least round trip.
func (w *write) readsQueue() bool {
	slow := 0
	for _, member := range w.route.Charter.Members {
		p := w.peers.Get(member.ID)
		if w.link.Now().Sub(p.HeardAt) < 2*mostRest && p.Smoothed-p.Least > max(p.Least, leastQueueing) {
			slow++
		}
	}
	return slow > w.genesis.Faults()
}
