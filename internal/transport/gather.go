package transport

import (
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// A member handles writes that arrive together for little more than their signatures
// cost. So writes that follow closely on one still unanswered wait for its answer,
// and leave together. A lone write never waits.

const (
	// gatherWritesFor is the longest that a write waits: about the time of a busy member's sync.
	gatherWritesFor = 5 * time.Millisecond
)

// A gathering is the calls that a lane has queued, and nobody is sending yet.
type gathering struct {
	calls, bytes int
	until        time.Time // when to stop waiting for the calls that left last
	timer        *time.Timer
	distance     rpc.Distance // a far member's answer would never cut the wait short
}

// gather sees that a call just queued is sent. Unattended is what the outbox said of it.
// The caller holds l.mu.
func (l *lane) gather(bytes int, unattended bool) {
	g := &l.gathering
	if !unattended && g.calls == 0 {
		return // it leaves with what is being written
	}
	g.calls, g.bytes = g.calls+1, g.bytes+bytes
	switch wait := g.until.Sub(l.used); {
	case l.key.class != wire.Write || !g.distance.Near() || wait <= 0 || g.bytes >= batchBytes || len(l.calls) <= g.calls:
		g.end(l.used)
		l.node.crew.do(l.flush)
	case g.timer == nil:
		g.timer = time.AfterFunc(wait, l.stopGathering)
	case g.calls == 1:
		g.timer.Reset(wait)
	}
}

// landed takes note of the answer to c, and sends the gathering if it has
// no other to wait for. The caller holds l.mu.
func (l *lane) landed(c call) {
	g := &l.gathering
	g.distance.Note(time.Since(c.made))
	if g.calls > 0 && len(l.calls) <= g.calls {
		g.end(time.Now())
		l.node.crew.do(l.flush)
	}
}

func (l *lane) stopGathering() {
	l.mu.Lock()
	due := l.gathering.calls > 0
	if due {
		l.gathering.end(time.Now())
	}
	l.mu.Unlock()
	if due {
		l.flush()
	}
}

// end leaves it to its caller to flush the lane.
func (g *gathering) end(now time.Time) {
	if g.timer != nil {
		g.timer.Stop()
	}
	g.calls, g.bytes, g.until = 0, 0, now.Add(gatherWritesFor)
}
