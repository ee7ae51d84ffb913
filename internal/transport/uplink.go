package transport

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
)

var uplinkFull = &wire.Failure{Reason: wire.ErrBusy, Detail: "this node's uplink is full"}

// An uplink runs a [flow.Uplink] by the clock.
type uplink struct {
	node   *Node
	shaper *flow.Shaper

	mu    sync.Mutex
	queue *flow.Uplink[*job]
	timer *time.Timer
}

func newUplink(n *Node, bytesPerSecond int64) *uplink {
	u := &uplink{node: n, shaper: flow.NewShaper(bytesPerSecond)}
	u.queue = flow.NewUplink[*job](u.shaper)
	u.timer = time.AfterFunc(time.Hour, func() { n.workers.do(u.release) }) // so that no handler runs once the node has closed
	u.timer.Stop()
	return u
}

// submit passes a job on to the scheduler, now or when there is room for its reply.
func (u *uplink) submit(j *job) {
	if guess, ok := j.request.(*wire.Guess); ok && u.node.aim != nil && u.node.handler.Load() != nil {
		if request := u.node.aim(guess); request != nil {
			j.request = request
		}
	}
	if r, ok := j.request.(*wire.FetchPiece); ok && u.node.await != nil && u.node.handler.Load() != nil {
		hold, resume := j.onHold, func() {
			j.arrived = time.Now()
			u.node.workers.do(func() { u.admit(j) })
		}
		if u.node.await(r, resume) {
			if hold != nil {
				hold()
			}
			return
		}
	}
	u.admit(j)
}

// admit queues a job whose reply is ready to be made.
// Only a declared limit holds a stream's replies to readers, since TCP finds the line's speed by itself.
func (u *uplink) admit(j *job) {
	j.priority, j.expected = flow.ExpectedReply(j.request)
	if j.expected >= wire.PieceBytes && u.node.crowded != nil && u.node.handler.Load() != nil && u.node.crowded(j.request) {
		j.expected = 0
	}
	if j.expected == 0 || j.onHold == nil && j.priority < flow.Exchange && !u.shaper.Declared() {
		j.expected = 0
		u.node.scheduler.submit(j)
		return
	}
	now := time.Now()
	u.mu.Lock()
	if u.queue.Pass(now, j.priority, j.expected) {
		u.mu.Unlock()
		u.node.scheduler.submit(j)
		return
	}
	loser, refused := j, true
	if !u.tooFullFor(j, now) {
		loser, refused = u.queue.Push(now, j, j.account, j.priority, j.expected)
		u.wake(now)
	}
	u.mu.Unlock()
	if refused {
		u.refuse(loser)
	}
	if !refused || loser != j {
		u.node.counters.Count(flow.UplinkWait)
		if j.onHold != nil {
			j.onHold()
		}
	}
}

// tooFullFor reports whether j wants a piece of a write, and would wait for longer than the two or three
// round trips in which the writer, once told, can have it sent from elsewhere. The caller holds u.mu.
func (u *uplink) tooFullFor(j *job, now time.Time) bool {
	const elsewhere = 400 * time.Millisecond
	return j.priority == flow.Exchange && float64(u.queue.Waiting(flow.Exchange)) > u.shaper.Speed(now)*elsewhere.Seconds()
}

func (u *uplink) warns(now time.Time, a flow.Account) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.queue.Warns(now, a)
}

func (u *uplink) refuse(j *job) {
	j.expected = 0
	u.node.scheduler.refuse(j, flow.UplinkFull, uplinkFull)
}

// release passes on the jobs for whose replies there is room now.
func (u *uplink) release() {
	for {
		u.mu.Lock()
		now := time.Now()
		j, verdict := u.queue.Pop(now)
		if verdict == flow.Nothing {
			u.wake(now)
		}
		u.mu.Unlock()
		switch verdict {
		case flow.Nothing:
			return
		case flow.Shed:
			u.refuse(j)
		case flow.Serve:
			j.arrived = now
			u.node.scheduler.submit(j)
		}
	}
}

// wake sets the timer for when the first of the queued jobs may go. The caller holds u.mu.
func (u *uplink) wake(now time.Time) {
	if wait, waiting := u.queue.Due(now); waiting {
		u.timer.Reset(wait)
	}
}

// afford returns a reply, or a refusal if it has turned out far longer than was expected while the node is over its limit.
// A request cannot say how long its block is, and small ones must not be shut out by those that only looked small.
func (u *uplink) afford(j *job, reply wire.Message) wire.Message {
	if j.expected > 0 && j.priority == flow.Small && wire.ContentBytes(reply) > j.expected {
		now := time.Now()
		u.shaper.Charge(now, j.priority, -j.expected)
		if j.expected = 0; u.shaper.Overdrawn(now) {
			u.node.counters.Count(flow.UplinkFull)
			return uplinkFull
		}
	}
	return reply
}

// settle charges for a reply's true length, in place of what was expected.
func (u *uplink) settle(j *job, length int) {
	now, length := time.Now(), onTheWire(length)
	if j.expected > 0 {
		u.shaper.Charge(now, j.priority, length-j.expected)
	} else if !j.metered {
		u.shaper.Spend(now, length)
	}
	if j.expected > 0 && j.metered {
		u.shaper.Spend(now, -length)
	}
	if j.expected > length || j.expected > 0 && j.metered {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.wake(now)
	}
}

// onTheWire allows for the framing, encryption and packet headers around a payload.
func onTheWire(bytes int) int { return bytes + bytes/14 + 100 }

// relay returns how long bytes that the node carries for others must wait, or zero if they may go.
func (u *uplink) relay(bytes int) time.Duration {
	now := time.Now()
	wait := u.shaper.Wait(now, flow.Bulk)
	if wait == 0 {
		u.shaper.Charge(now, flow.Bulk, onTheWire(bytes))
	}
	return min(wait, bandwidthPoll) // since a charge may be taken back
}

// LineSpeed returns the bytes a second at which the node's uplink has lately been seen to be full, or zero.
func (n *Node) LineSpeed() float64 { return n.uplink.shaper.Measured(time.Now()) }

// LimitUplink changes the bytes a second that the node may send. Zero lifts the limit.
func (n *Node) LimitUplink(bytesPerSecond int64) { n.uplink.shaper.Declare(bytesPerSecond) }

// Uplink returns the bytes a second that the node is known to be able to send, or zero
// if nothing is known, and the bytes of the replies to readers that are waiting for their turns.
func (n *Node) Uplink() (bytesPerSecond float64, waiting int) {
	u := n.uplink
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.shaper.Speed(time.Now()), u.queue.Waiting(flow.Bulk)
}
