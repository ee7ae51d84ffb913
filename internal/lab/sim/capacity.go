package sim

import (
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// In some runs, peers have slow processors and narrow uplinks until the faults are over.
// They are so slow that a few hundred calls overload them, which keeps those seeds cheap.
const (
	readsPerSecond       = 200 // or 8 votes
	costPerSecond        = readsPerSecond * 16 << 10
	refusalTime          = time.Second / readsPerSecond * 2 / 3 // as in a profile of real peers
	uplinkBytesPerSecond = 150_000
	longReply            = 4 << 10                // takes enough packets for a caller to time them
	routerQueue          = 250 * time.Millisecond // a message that would wait longer is dropped
)

// finite reports whether processors and uplinks have their limits now.
func (w *world) finite() bool { return w.overloading && (!w.calm || w.quiet) }

// A machine runs a peer's requests through the shipped shaper and queues, one at a time.
type machine struct {
	*peer
	shaper *flow.Shaper
	uplink *flow.Uplink[*call]
	alarm  turn // for the uplink's queue
	queue  *flow.Queue[*call]
	busy   bool          // the processor is
	owed   time.Duration // to refusals that the processor has yet to be charged for
}

type call struct {
	from    proof.Key
	request wire.Message
	respond func(wire.Message)

	priority flow.Priority
	expected int // bytes of its reply, for which the shaper is charged in advance
	held     bool
}

func (p *peer) newMachine() *machine {
	shaper := flow.NewShaper(0) // which must measure the line
	if p.seed%2 == 0 {
		shaper = flow.NewShaper(uplinkBytesPerSecond)
	}
	return &machine{peer: p, shaper: shaper, uplink: flow.NewUplink[*call](shaper), queue: flow.NewRequestQueue[*call]()}
}

func (m *machine) account(c *call) flow.Account {
	return flow.Account{ID: c.from, Known: m.Repairer.Neighbour(c.from)}
}

func (m *machine) submit(c *call) {
	if c.priority, c.expected = flow.ExpectedReplyTo(m.account(c), c.request); c.expected == 0 || m.uplink.Pass(m.clock(), c.priority, c.expected) {
		m.enqueue(c)
		return
	}
	m.note("uplink wait", m.peer)
	c.held = true
	if loser, refused := m.uplink.Push(m.clock(), c, m.account(c), c.priority, c.expected); refused {
		m.refuse(loser)
	}
	m.release()
}

// release passes on the calls for whose replies there is room now.
func (m *machine) release() {
	for c, verdict := m.uplink.Pop(m.clock()); verdict != flow.Nothing; c, verdict = m.uplink.Pop(m.clock()) {
		if verdict == flow.Shed {
			m.refuse(c)
		} else {
			m.enqueue(c)
		}
	}
	if wait, waiting := m.uplink.Due(m.clock()); waiting {
		m.events.cancel(m.alarm)
		m.alarm = m.do(wait+time.Millisecond, m.release)
	}
}

func (m *machine) enqueue(c *call) {
	item := flow.RequestItem(m.clock(), c, m.account(c), wire.ClassOf(c.request), c.request, m.sizeOf(c.request))
	if loser, refused := m.queue.Push(m.clock(), item); refused {
		m.refuseQueued(loser.Work)
	}
	m.next()
}

func (m *machine) next() {
	for !m.busy {
		switch item, verdict := m.queue.Pop(m.clock(), nil); verdict {
		case flow.Nothing:
			return
		case flow.Shed:
			m.refuseQueued(item.Work)
		case flow.Serve:
			took := m.owed + time.Duration(item.Cost)*time.Second/costPerSecond
			m.busy, m.owed = true, 0
			m.do(took, func() {
				warned := item.Warned || m.uplink.Warns(m.clock(), item.Account)
				m.reply(item.Work, flow.WithWarning(m.handle(item.Work.from, item.Work.request), warned))
				m.queue.Done(item, 0)
				m.busy = false
				m.next()
			})
		}
	}
}

// reply charges the shaper for a reply's true length, and tells it how a long one fares, as its caller would.
func (m *machine) reply(c *call, reply wire.Message) {
	bytes := m.sizeOf(reply)
	if c.expected == 0 {
		m.shaper.Spend(m.clock(), bytes)
	} else {
		m.shaper.Charge(m.clock(), c.priority, bytes-c.expected)
	}
	if bytes > longReply {
		flight := flow.Flight{Bytes: bytes, ReplyBytes: bytes, Queued: m.sendingUntil - m.now, Spread: sendingTime(bytes), Held: c.held}
		m.do(flight.Queued+flight.Spread, func() { m.shaper.Observe(m.clock(), flight) })
	}
	m.release()
	c.respond(reply)
}

func (m *machine) refuseQueued(c *call) {
	m.shaper.Charge(m.clock(), c.priority, -c.expected)
	m.refuse(c)
}

func (m *machine) refuse(c *call) {
	m.note("shed", m.peer, wire.ClassOf(c.request))
	m.owed += refusalTime
	c.respond(flow.QueueRefusal)
}

// transmit returns how long a message takes to leave a host, or false if its router drops it.
func (h *host) transmit(m wire.Message) (time.Duration, bool) {
	if !h.finite() || m == nil || h.byID[h.id] == nil {
		return 0, true
	}
	queued := max(h.sendingUntil-h.now, 0)
	if queued > routerQueue {
		h.note("uplink overflow", h.byID[h.id])
		return 0, false
	}
	h.sendingUntil = h.now + queued + sendingTime(h.sizeOf(m))
	return h.sendingUntil - h.now, true
}

func sendingTime(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / uplinkBytesPerSecond
}

func (w *world) sizeOf(m wire.Message) int {
	if m == nil {
		return 0
	}
	w.scratch = wire.Append(w.scratch[:0], m)
	return len(w.scratch)
}

// overload has new readers ask for twice what a cohort can serve, while the usual calls go on. They are a few busy ones, or many.
func (w *world) overload() {
	w.note("overload")
	const lasts = 3 * time.Second
	w.crowd(w.newReaders(pick(w, 1, 20)), 2*readsPerSecond, lasts, func(time.Duration, bool) {})
	w.burst(10, lasts)
	w.after(lasts/2, w.floodLine)
}

// floodLine has another program fill the router's queue of one member, which then loses what it sends.
func (w *world) floodLine() {
	for _, p := range w.members(w.blocks[0]) {
		if p.up && p.pausedUntil <= w.now && w.finite() {
			p.sendingUntil = max(p.sendingUntil, w.now+2*routerQueue)
			p.Go(proof.Contact{ID: w.stewards[0].id}, &wire.Locate{Block: w.blocks[0]}, time.Second, func(wire.Message, error) {})
			return
		}
	}
}

// A reader is a client behind the shipped limit on concurrency.
type reader struct {
	*client
	limit *flow.Limit
}

func (w *world) newReaders(n int) (readers []reader) {
	for range n {
		readers = append(readers, reader{w.newClient(), flow.NewLimit(flow.ReadLimit)})
	}
	return readers
}

// crowd has readers make so many reads a second between them. Ended is told how long each took, and whether it was fresh.
func (w *world) crowd(readers []reader, perSecond int, lasts time.Duration, ended func(took time.Duration, fresh bool)) {
	const timeout = 10 * time.Second
	for range time.Duration(perSecond) * lasts / time.Second {
		w.after(w.upTo(lasts), func() {
			r, began := pick(w, readers...), w.now
			r.spawn(timeout, func(t *task) {
				fresh := r.readInTurn(t, r.clock().Add(timeout))
				ended(w.now-began, fresh)
			})
		})
	}
}

func (r reader) readInTurn(t *task, deadline time.Time) (fresh bool) {
	var admitted rpc.Signal
	turn, queued, err := r.limit.Enter(r.clock(), 1, deadline, admitted.Raise)
	if err != nil {
		r.note("refused by the limit", r.client)
		return false
	}
	ending := flow.Unanswered
	defer func() { r.limit.Leave(r.clock(), turn, 0, ending) }()
	if queued {
		r.note("queued at the limit", r.client)
	}
	for queued && !t.Sleep(flow.PollEvery, &admitted) {
		if r.limit.Poll(r.clock()); t.Err() != nil {
			return false
		}
	}
	if fresh = r.read(t, r.names[0]); fresh {
		ending = flow.Answered
	}
	return fresh
}
