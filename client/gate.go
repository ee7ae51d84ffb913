package client

import (
	"container/list"
	"context"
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
	// A write costs as much as several reads, so it is writes that give way, for
	// yieldFor after a read has been held up for overloadQueue.
	leastWrites = 4
	yieldFor    = 2 * time.Second

	// A burst may queue for maxQueue. If that is not enough it was no burst, and from
	// then on calls may queue for overloadQueue, until none has been refused for a while:
	// each refusal adds to that, so that a lull in a long overload lets no queue form again.
	maxQueue      = time.Second
	overloadQueue = 20 * time.Millisecond
	leastOverload = 200 * time.Millisecond
	mostOverload  = 3 * time.Second

	// A call that takes this long, and stuckTimes as long as is usual, is waiting for its cohort.
	// Up to maxStuck of those make way for others. When all are slow, more would only be slower.
	stuckAfter = time.Second
	stuckTimes = 4
	maxStuck   = 4096
)

var errOverloaded = fmt.Errorf("%w: too many calls are in progress; nothing was sent", ErrRefused)

// gates are those of one Network.
type gates struct{ reads, writes, fewWrites *gate }

func newGates() gates {
	return gates{&gate{limit: maxReads}, &gate{limit: maxWrites}, &gate{limit: leastWrites}}
}

// forWrite returns the gate that a write must pass now.
func (gs gates) forWrite() *gate {
	if gs.reads.heldUpWithin(yieldFor) {
		return gs.fewWrites
	}
	return gs.writes
}

// A gate lets so many calls run, and refuses at once those that would queue too long.
//
// Distance is no load, so on top of its limit it lets through as many calls as end
// in the time that the quickest has taken. By Little's law, those are the ones on the wire.
type gate struct {
	limit int

	mu             sync.Mutex
	running, stuck int
	queue          list.List // of *turn

	quickest, usual time.Duration // of the calls that succeeded
	travelling      float64       // their number, fading over quickest
	fadedAt         time.Time

	heldUpAt, overloadEnds time.Time
}

// A turn is one call's passage through a gate.
type turn struct {
	gate    *gate
	since   time.Time     // when it began to queue, and then to run
	place   int           // in the queue, when it joined
	granted chan struct{} // closed when it has left the queue to run
	timer   *time.Timer   // for when it is stuck
	state   turnState
}

type turnState uint8

const (
	queued turnState = iota
	running
	stuck
	ended
)

// enter waits for a turn, which the caller must end.
func (g *gate) enter(ctx context.Context) (*turn, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	t := &turn{gate: g, since: now, place: g.queue.Len()}
	if t.place == 0 && g.hasRoom(now) {
		t.start(now)
		return t, nil
	}
	if g.expectedWait(now) > g.patience(now) {
		return nil, g.refuse(now)
	}
	t.granted = make(chan struct{})
	element := g.queue.PushBack(t)
	defer g.queue.Remove(element) // unless admit has done so
	g.mu.Unlock()
	select {
	case <-t.granted:
	case <-time.After(2 * maxQueue): // the estimate was far out
	case <-ctx.Done():
	}
	g.mu.Lock()
	switch {
	case t.state != queued:
		return t, nil
	case ctx.Err() != nil:
		return nil, errOverloaded
	}
	return nil, g.refuse(time.Now())
}

func (g *gate) hasRoom(now time.Time) bool {
	g.fade(now)
	return g.running < g.limit+int(g.travelling)
}

func (g *gate) fade(now time.Time) {
	if g.quickest > 0 {
		g.travelling *= math.Exp(-float64(now.Sub(g.fadedAt)) / float64(g.quickest))
	}
	g.fadedAt = now
}

// expectedWait goes by the first in the queue: how long it has waited, and behind how many.
func (g *gate) expectedWait(now time.Time) time.Duration {
	if g.queue.Len() == 0 {
		return 0
	}
	first := g.queue.Front().Value.(*turn)
	waited := now.Sub(first.since)
	return max(waited, waited*time.Duration(g.queue.Len())/time.Duration(max(first.place, g.running, 1)))
}

func (g *gate) patience(now time.Time) time.Duration {
	if now.Before(g.overloadEnds) {
		return overloadQueue
	}
	return maxQueue
}

func (g *gate) refuse(now time.Time) error {
	left := max(g.overloadEnds.Sub(now), leastOverload) + overloadQueue
	g.heldUpAt, g.overloadEnds = now, now.Add(min(left, mostOverload))
	return errOverloaded
}

func (g *gate) heldUpWithin(d time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Since(g.heldUpAt) < d
}

// admit starts as many from the queue as there is room for.
func (g *gate) admit(now time.Time) {
	for g.queue.Len() > 0 && g.hasRoom(now) {
		t := g.queue.Remove(g.queue.Front()).(*turn)
		if now.Sub(t.since) >= overloadQueue {
			g.heldUpAt = now
		}
		t.start(now)
		close(t.granted)
	}
}

func (t *turn) start(now time.Time) {
	t.gate.running++
	t.state, t.since, t.timer = running, now, time.AfterFunc(stuckAfter, t.makeWay)
}

// makeWay stops counting a stuck call against the limit.
func (t *turn) makeWay() {
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.state != running {
		return
	}
	if early := stuckTimes*g.usual - time.Since(t.since); early > 0 {
		t.timer.Reset(min(early, stuckAfter))
	} else if g.stuck < maxStuck {
		t.state, g.running, g.stuck = stuck, g.running-1, g.stuck+1
		g.admit(time.Now())
	}
}

// end gives up the turn. A call that failed says nothing of the distance.
func (t *turn) end(err error) {
	t.timer.Stop()
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if t.state == stuck {
		g.stuck--
	} else {
		g.running--
	}
	took := max(now.Sub(t.since), 1)
	if err == nil {
		g.usual += (took - g.usual) / 16
	}
	if err == nil && t.state == running {
		if g.quickest == 0 || took < g.quickest {
			g.quickest = took
		}
		g.fade(now)
		g.travelling++
	}
	t.state = ended
	g.admit(now)
}
