package transport

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

var uplinkFull = &wire.Failure{Reason: wire.ErrBusy, Detail: "this node's uplink is full"}

// uplinkClasses say how a full uplink is shared. When readers queue at one member they queue at all,
// and a refusal only costs them a round trip, so they may wait longer here than for a processor. The pieces of
// one read leave together: by turns, every reader would wait as long as the last.
var uplinkClasses = []flow.Class{
	flow.Small:      {Weight: 64, Target: time.Second, MaxQueued: 1024},
	flow.Bulk:       {Weight: 16, Quantum: proof.MaxBlockBytes / 2, Target: time.Second, MaxQueued: 1024},
	flow.Exchange:   {Weight: 4, Target: 2 * time.Second, MaxQueued: 256},
	flow.Background: {Weight: 1, Target: 2 * time.Second, MaxQueued: 256},
}

// An uplink makes requests with long replies wait until the shaper lets those be sent. They
// wait before their handler runs, so they hold no block in memory, and a refusal wastes no work.
type uplink struct {
	node   *Node
	shaper *flow.Shaper

	mu    sync.Mutex
	queue *flow.Queue[*job]
	bytes [flow.Priorities]int // that the queued replies are expected to have
	timer *time.Timer
}

func newUplink(n *Node, bytesPerSecond int64) *uplink {
	u := &uplink{node: n, shaper: flow.NewShaper(bytesPerSecond), queue: flow.NewQueue[*job](uplinkClasses...)}
	u.timer = time.AfterFunc(time.Hour, func() { n.workers.do(u.release) }) // so that no handler runs once the node has closed
	u.timer.Stop()
	return u
}

// expectedReply returns the priority of a request's reply and about how long it is, or zero if it
// is to pass the others. Most blocks are smaller than their readers allow for, so a piece is the most expected.
func expectedReply(j *job) (_ flow.Priority, bytes int) {
	switch m := j.request.(type) {
	case *wire.Query:
		if m.WithProof {
			return flow.Small, proofBytes + min(int(m.MaxBytes), wire.PieceBytes)
		}
	case *wire.Fetch:
		return flow.Small, proofBytes + min(int(m.MaxBytes), wire.PieceBytes)
	case *wire.FetchBytes, *wire.Log, *wire.Locate:
		return flow.Small, proofBytes
	case *wire.FetchPiece:
		return flow.Bulk, wire.PieceBytes
	case *wire.FetchStaged:
		return flow.Exchange, wire.PieceBytes
	case *wire.FetchBlocks, *wire.CopyPiece:
		return flow.Background, wire.PieceBytes
	}
	if j.err == nil && j.class == wire.Repair {
		return flow.Background, proofBytes
	}
	return flow.Small, 0
}

// submit passes a job on to the scheduler, now or when there is room for its reply.
// Only a declared limit holds a stream's replies to readers, since TCP finds the line's speed by itself.
func (u *uplink) submit(j *job) {
	if guess, ok := j.request.(*wire.Guess); ok && u.node.aim != nil && u.node.handler.Load() != nil {
		if request := u.node.aim(guess); request != nil {
			j.request = request
		}
	}
	if j.priority, j.expected = expectedReply(j); j.expected == 0 || j.onHold == nil && j.priority <= flow.Bulk && !u.shaper.Declared() {
		j.expected = 0
		u.node.scheduler.submit(j)
		return
	}
	now := time.Now()
	u.mu.Lock()
	wait := u.shaper.Wait(now, j.priority)
	if wait == 0 && (u.queue.Len() == 0 || !u.queue.Ready(func(class int) bool { return class == int(j.priority) })) {
		u.shaper.Charge(now, j.priority, j.expected)
		u.mu.Unlock()
		u.node.scheduler.submit(j)
		return
	}
	loser, refused := flow.Item[*job]{Work: j, Class: int(j.priority), Account: j.account, Cost: j.expected, Rank: 255}, true
	if u.bytes[j.priority] += j.expected; wait <= uplinkClasses[j.priority].Target && !u.tooFullFor(j, now) {
		loser, refused = u.queue.Push(now, loser)
		u.wake(now)
	}
	if refused {
		u.bytes[loser.Class] -= loser.Cost
	}
	u.mu.Unlock()
	if refused {
		u.refuse(loser.Work)
	}
	if !refused || loser.Work != j {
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
	return rpc.Is[*wire.FetchStaged](j.request) && float64(u.forReaders()+u.bytes[flow.Exchange]-j.expected) > u.shaper.Speed(now)*elsewhere.Seconds()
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
		it, verdict := u.queue.Pop(now, func(class int) bool { return u.shaper.Wait(now, flow.Priority(class)) == 0 })
		switch verdict {
		case flow.Nothing:
			u.wake(now)
			u.mu.Unlock()
			return
		case flow.Serve:
			u.shaper.Charge(now, it.Work.priority, it.Cost)
			u.queue.Done(it, 0)
		}
		u.bytes[it.Class] -= it.Cost
		u.mu.Unlock()
		if verdict == flow.Shed {
			u.refuse(it.Work)
		} else {
			it.Work.arrived = now
			u.node.scheduler.submit(it.Work)
		}
	}
}

// wake sets the timer for when the first of the queued jobs may go. The caller holds u.mu.
func (u *uplink) wake(now time.Time) {
	soonest := time.Duration(-1)
	for p := range flow.Priorities {
		if u.queue.Ready(func(class int) bool { return class == int(p) }) {
			if wait := u.shaper.Wait(now, p); soonest < 0 || wait < soonest {
				soonest = wait
			}
		}
	}
	if soonest >= 0 {
		u.timer.Reset(soonest)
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

// Uplink returns the bytes a second that the node is known to be able to send, or zero
// if nothing is known, and the bytes of the replies to readers that are waiting for their turns.
func (n *Node) Uplink() (bytesPerSecond float64, waiting int) {
	u := n.uplink
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.shaper.Speed(time.Now()), u.forReaders()
}

func (u *uplink) forReaders() int { return u.bytes[flow.Small] + u.bytes[flow.Bulk] }
