package transport

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

var uplinkFull = &wire.Failure{Reason: wire.ErrBusy, Detail: "this node's uplink is full"}

// An uplink runs a [flow.Uplink] by the clock.
type uplink struct {
	node    *Node
	shaper  *flow.Shaper
	sounder *sounder // nil if the node has nobody to ping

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
	if rpc.Is[*wire.ProxyRead](j.request) && j.onHold != nil { // or the caller would take the proxy's round trip for a queue
		j.onHold()
	}
	u.admit(j)
}

// admit queues a job whose reply is ready to be made.
func (u *uplink) admit(j *job) {
	j.priority, j.expected = flow.ExpectedReplyTo(j.account, j.request)
	if r, ok := j.request.(*wire.FetchPiece); ok && r.ForCache && u.shaper.Swamped(time.Now()) {
		j.priority = flow.Exchange // away from the crowd's requests for proofs and routes
	}
	if j.expected >= wire.PieceBytes && u.node.crowded != nil && u.node.handler.Load() != nil && u.node.crowded(j.request) {
		j.expected = 0
	}
	if j.expected == 0 && (rpc.Is[*wire.Query](j.request) || rpc.Is[*wire.Batch](j.request)) && !u.shaper.MayQuery(time.Now(), j.account, j.from) {
		u.refuse(j)
		return
	}
	if j.expected == 0 {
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
	if u.sounder.nudge(); refused {
		u.refuse(loser)
	}
	if !refused || loser != j {
		u.node.counters.Count(flow.UplinkWait)
		if j.onHold != nil {
			j.onHold()
		}
	}
}

// turns returns the [datagram.Call.Turn] for a job's reply. What the job has waited for already covers twice the
// length that was expected, in any number of flights. Whatever else the caller asks for waits in the same queue as new requests, and on the same account.
func (u *uplink) turns(j *job) func(int, func(bool)) bool {
	account, priority, prepaid := j.account, j.priority, 2*j.expected
	j.metered = true
	return func(bytes int, later func(bool)) bool {
		now := time.Now()
		covered := bytes <= prepaid && !u.shaper.AtDebtLimit(now) // or a caller could save up many turns, and spend them at once
		if covered {
			prepaid -= bytes
			u.shaper.Charge(now, priority, bytes)
			return true
		}
		part := &job{account: account, priority: priority, turn: later}
		if bytes <= 2*datagram.WholeBytes && priority != flow.Background { // a few lost fragments must not wait behind whole pieces
			part.priority = flow.Small
		}
		return u.takeTurn(now, part, bytes)
	}
}

// takeTurn reports whether a part of a reply may leave now, and otherwise queues it.
func (u *uplink) takeTurn(now time.Time, part *job, bytes int) bool {
	defer u.sounder.nudge()
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.queue.Pass(now, part.priority, bytes) {
		return true
	}
	if loser, refused := u.queue.Push(now, part, part.account, part.priority, bytes); refused {
		u.node.workers.do(func() { u.refuse(loser) }) // the caller holds its call's lock
	}
	u.wake(now)
	return false
}

// tooFullFor reports whether j wants a piece of a write, and would wait for longer than the two or three
// round trips in which the writer, once told, can have it sent from elsewhere. The caller holds u.mu.
func (u *uplink) tooFullFor(j *job, now time.Time) bool {
	const elsewhere = 400 * time.Millisecond
	return rpc.Is[*wire.FetchStaged](j.request) && float64(u.queue.Waiting(flow.Exchange)) > u.shaper.Speed(now)*elsewhere.Seconds()
}

func (u *uplink) warns(now time.Time, a flow.Account) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.queue.Warns(now, a)
}

func (u *uplink) refuse(j *job) {
	if j.turn != nil {
		j.turn(false)
		return
	}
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
		switch {
		case verdict == flow.Nothing:
			return
		case verdict == flow.Shed:
			u.refuse(j)
		case j.turn != nil:
			j.turn(true)
		default:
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

// reconsider sets the timer anew, after the rate has changed or a charge has been taken back.
func (u *uplink) reconsider() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.wake(time.Now())
}

// afford returns a reply, or a refusal if it has turned out far longer than was expected while the node is over its rate.
// A request cannot say how long its reply is, and short ones must not be shut out by those that only looked short.
// This holds for every kind of request, but for the heartbeats that keep a seat, and for a small share that each known node has.
func (u *uplink) afford(j *job, reply wire.Message) wire.Message {
	now := time.Now()
	if j.priority == flow.Small && j.expected > 0 && wire.ContentBytes(reply) > j.expected {
		u.shaper.Charge(now, j.priority, -j.expected)
		j.expected = 0
	}
	if !u.shaper.Overdrawn(now) || j.account.Known && rpc.Is[*wire.Heartbeat](j.request) {
		return reply
	}
	length := wire.ContentBytes(reply)
	if length == 0 {
		length = len(wire.Append(nil, reply))
	}
	if length <= j.expected+readBufferBytes || j.expected > 0 && j.onHold != nil && length > datagram.WholeBytes { // the latter takes turns
		return reply
	}
	if u.shaper.MayOverdraw(now, j.account, onTheWire(length)) {
		return reply
	}
	u.node.counters.Count(flow.UplinkFull)
	return uplinkFull
}

// settle charges for a reply's true length, in place of what was expected.
func (u *uplink) settle(j *job, length int) {
	now, length := time.Now(), onTheWire(length)
	switch {
	case j.metered:
		u.shaper.Charge(now, j.priority, -j.expected)
		length = 0
	case j.expected > 0:
		u.shaper.Charge(now, j.priority, length-j.expected)
	default:
		u.shaper.Spend(now, length)
	}
	if j.expected > length {
		u.reconsider()
	}
	u.sounder.nudge()
}

// spare reports whether there is room for bytes that only guard a short reply against loss, and if so charges for them.
func (u *uplink) spare(bytes int) bool { return u.shaper.Spare(time.Now(), onTheWire(bytes)) }

// onTheWire allows for the framing, encryption and packet headers around a payload.
func onTheWire(bytes int) int { return bytes + bytes/14 + 100 }

// relay returns how long bytes that the node carries for others must wait, or zero if they may go.
func (u *uplink) relay(bytes int) time.Duration {
	now := time.Now()
	wait := u.shaper.Wait(now, flow.Bulk)
	if u.sounder.nudge(); wait == 0 {
		u.shaper.Charge(now, flow.Bulk, onTheWire(bytes))
	}
	return min(wait, bandwidthPoll) // since a charge may be taken back
}

// mayReply reports whether a declared limit leaves room for a short reply of libp2p's own, and if so charges for it.
// A known node has a second account for those. A relay opens a stream for any stranger, and that must not cost it its heartbeats.
func (u *uplink) mayReply(a flow.Account) bool {
	now := time.Now()
	if a.Known {
		a.ID[0] = ^a.ID[0]
	}
	if !u.shaper.MayReply(now, a) {
		return false
	}
	if u.shaper.Declared() {
		u.shaper.Spend(now, flow.ShortReplyBytes)
	}
	return true
}

// LineSpeed returns the bytes a second at which the node's uplink is full, while the node itself finds it so, or zero.
func (n *Node) LineSpeed() float64 { return n.uplink.shaper.Measured(time.Now()) }

// LimitUplink changes the bytes a second that the node may send. Zero lifts the limit.
func (n *Node) LimitUplink(bytesPerSecond int64) { n.uplink.shaper.Declare(bytesPerSecond) }

// Uplink returns the bytes a second that the node is known to be able to send, or zero
// if nothing is known, and the bytes of the replies to readers that are waiting for their turns, or have yet to leave.
func (n *Node) Uplink() (bytesPerSecond float64, waiting int) {
	u := n.uplink
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	return u.shaper.Speed(now), u.queue.Waiting(flow.Bulk) + u.shaper.Unsent(now)
}
