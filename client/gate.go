package client

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"
)

// Limits on the calls of one Network, beyond those that are only travelling.
// More at once would finish no sooner.
const (
	maxReads  = 256
	maxWrites = 64
	// A write costs as much as several reads, so it is writes that give way while reads are held up.
	leastWrites = 4

	// A queue has room for queueTimes the limit. A call gives up its place while it still has time to run.
	queueTimes = 32
	maxWait    = DefaultTimeout * 4 / 5

	// A queue of over longWait is a backlog. One that is not shrinking after grace is an
	// overload, in which calls queue for shortWait only, until none has been refused for calm.
	// After a stall the network is slow for a while, so nothing counts as an overload until its recovery.
	longWait  = 250 * time.Millisecond
	grace     = time.Second
	recovery  = 3 * time.Second
	shortWait = 20 * time.Millisecond
	calm      = time.Second

	// A call that has taken stuckTimes as long as is usual is waiting for its cohort.
	// Up to maxStuck of those make way for others. When all are slow, more would only be slower.
	stuckAfter = time.Second // unless it has been overtaken
	stuckTimes = 4
	maxStuck   = 4096
)

var errOverloaded = fmt.Errorf("%w: too many calls are in progress; nothing was sent", ErrRefused)

// gates are those of one Network.
type gates struct{ reads, writes *gate }

func newGates() gates {
	reads := &gate{limit: maxReads}
	return gates{reads, &gate{limit: maxWrites, yieldsTo: reads}}
}

// A gate lets so many calls run, and queues the rest.
//
// A stall and an overload begin alike, with a queue. They differ in what follows: once calls
// succeed again, a stall's queue shrinks. So a gate refuses only when its queue has had
// time to do that and has not, and from then on it refuses on the spot.
//
// Distance is no load, so on top of its limit it lets through as many calls as end
// in the time that the quickest has taken. By Little's law, those are the ones on the wire.
type gate struct {
	limit    int
	yieldsTo *gate

	mu                    sync.Mutex
	queue, running, stuck list.List // of *turn, oldest first

	quickest, usual time.Duration // of the calls that succeeded
	travelling      float64       // their number, fading over quickest
	fadedAt         time.Time

	backlogAt    time.Time // when its grace began
	longest      int       // the queue since then; zero if there is no backlog
	stalledAt    time.Time // when a call last got stuck with none overtaking it
	overloadEnds time.Time
}

// A turn is one call's passage through a gate.
type turn struct {
	gate    *gate
	list    *list.List // the gate's, that it is in
	element *list.Element
	since   time.Time     // when it began to queue, and then to run
	granted chan struct{} // closed when it has left the queue to run
}

// enter waits for a turn, which the caller must end.
func (g *gate) enter(ctx context.Context) (*turn, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	t := &turn{gate: g, since: now}
	g.admit(now)
	switch {
	case g.queue.Len() == 0 && g.hasRoom(now):
		t.move(&g.running)
		return t, nil
	case now.Before(g.overloadEnds) && g.usual*time.Duration(g.queue.Len()) > shortWait*time.Duration(g.running.Len()):
		g.overloadEnds = now.Add(calm)
		return nil, errOverloaded
	case g.queue.Len() >= queueTimes*g.limit:
		return nil, errOverloaded
	}
	t.granted = make(chan struct{})
	t.move(&g.queue)
	for t.list == &g.queue {
		if ctx.Err() != nil || time.Since(t.since) >= maxWait {
			t.move(nil)
			return nil, errOverloaded
		}
		g.mu.Unlock()
		select {
		case <-t.granted:
		case <-ctx.Done():
		case <-time.After(stuckAfter): // those ahead may be stuck by now
		}
		g.mu.Lock()
		g.admit(time.Now())
	}
	return t, nil
}

// end gives up the turn. A call that got no answer says nothing of the distance or the load.
func (t *turn) end(err error) {
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	t.move(nil)
	if err == nil || errors.Is(err, ErrAbsent) || errors.Is(err, ErrConflict) {
		took := max(now.Sub(t.since), 1)
		g.measure(now, took)
		g.makeWay(now, stuckTimes*took) // it has overtaken the oldest, so the fault is not ours
		g.review(now)
	}
	g.admit(now)
}

func (t *turn) move(to *list.List) {
	if t.list != nil {
		t.list.Remove(t.element)
	}
	t.list = to
	if to != nil {
		t.element = to.PushBack(t)
	}
}

// admit starts as many from the queue as there is room for.
func (g *gate) admit(now time.Time) {
	for g.queue.Len() > 0 && g.hasRoom(now) {
		t := oldest(&g.queue)
		t.move(&g.running)
		t.since = now
		close(t.granted)
	}
}

// hasRoom reports whether another call may run, if need be in the place of one that is stuck.
func (g *gate) hasRoom(now time.Time) bool {
	limit := g.limit
	if g.yieldsTo != nil && g.yieldsTo.heldUp(now) {
		limit = leastWrites
	}
	g.fade(now)
	for g.running.Len() >= limit+int(g.travelling) {
		if !g.makeWay(now, stuckAfter) {
			return false
		}
		g.stalledAt = now
	}
	return true
}

func (g *gate) heldUp(now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.wait(now) > shortWait || now.Before(g.overloadEnds)
}

// inGrace reports whether the gate has a backlog that may yet drain. Those who yield to it get their grace afterwards.
func (g *gate) inGrace(now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.longest > 0 && !now.Before(g.overloadEnds)
}

// makeWay stops counting the oldest call against the limit, if it is stuck and has run for at least so long.
func (g *gate) makeWay(now time.Time, least time.Duration) bool {
	t := oldest(&g.running)
	if t == nil || now.Sub(t.since) < max(least, stuckTimes*g.usual) || g.stuck.Len() >= maxStuck {
		return false
	}
	t.move(&g.stuck)
	return true
}

// review tells a backlog that is draining from an overload.
func (g *gate) review(now time.Time) {
	length := g.queue.Len() + g.stuck.Len() // after a stall, those end first
	switch due := now.Sub(g.backlogAt) >= grace && now.Sub(g.stalledAt) >= recovery; {
	case g.wait(now) < longWait && g.queue.Len() < queueTimes*g.limit/2:
		g.longest = 0
	case g.longest == 0, due && length < g.longest*9/10, g.yieldsTo != nil && g.yieldsTo.inGrace(now):
		g.longest, g.backlogAt = length, now
	case due:
		g.overloadEnds = now.Add(calm)
	default:
		g.longest = max(g.longest, length)
	}
}

// wait returns how long the first in the queue has been there.
func (g *gate) wait(now time.Time) time.Duration {
	if t := oldest(&g.queue); t != nil {
		return now.Sub(t.since)
	}
	return 0
}

func oldest(turns *list.List) *turn {
	if turns.Len() == 0 {
		return nil
	}
	return turns.Front().Value.(*turn)
}

// measure takes note of how long a call took to succeed.
func (g *gate) measure(now time.Time, took time.Duration) {
	g.usual += (took - g.usual) / 16
	if g.quickest == 0 || took < g.quickest {
		g.quickest = took
	}
	g.fade(now)
	g.travelling++
}

func (g *gate) fade(now time.Time) {
	if g.quickest > 0 {
		g.travelling *= math.Exp(-float64(now.Sub(g.fadedAt)) / float64(g.quickest))
	}
	g.fadedAt = now
}
