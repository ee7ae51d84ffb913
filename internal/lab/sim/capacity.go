package sim

import (
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// In some runs, peers have slow processors and narrow uplinks until the faults are over.
// They are so slow that a few hundred calls overload them, which keeps those seeds cheap.
const (
	costPerSecond        = 3 << 20 // about 200 reads, or 8 votes
	uplinkBytesPerSecond = 60_000
	routerQueue          = 250 * time.Millisecond // a message that would wait longer is dropped
)

// A processor serves a peer's requests one at a time, in the order of the shipped queue.
type processor struct {
	*peer
	queue *flow.Queue[call]
	busy  bool
}

type call struct {
	from    proof.Key
	request wire.Message
	respond func(wire.Message)
}

func (p *processor) submit(c call) {
	account := flow.Account{ID: c.from, Known: p.Repairer.Neighbour(c.from)}
	item := flow.RequestItem(p.clock(), c, account, wire.ClassOf(c.request), c.request, p.sizeOf(c.request))
	if loser, refused := p.queue.Push(p.clock(), item); refused {
		p.refuse(loser.Work)
	}
	p.next()
}

func (p *processor) next() {
	for !p.busy {
		switch item, verdict := p.queue.Pop(p.clock(), nil); verdict {
		case flow.Nothing:
			return
		case flow.Shed:
			p.refuse(item.Work)
		case flow.Serve:
			p.busy = true
			p.do(time.Duration(item.Cost)*time.Second/costPerSecond, func() {
				item.Work.respond(p.handle(item.Work.from, item.Work.request))
				p.queue.Done(item, 0)
				p.busy = false
				p.next()
			})
		}
	}
}

func (p *processor) refuse(c call) {
	p.note("shed", p.peer, wire.ClassOf(c.request))
	c.respond(flow.QueueRefusal)
}

// transmit returns how long a message takes to leave a host, or false if its router drops it.
func (h *host) transmit(m wire.Message) (time.Duration, bool) {
	if !h.overloading || h.calm || m == nil || h.byID[h.id] == nil {
		return 0, true
	}
	queued := max(h.sendingUntil-h.now, 0)
	if queued > routerQueue {
		h.note("uplink overflow", h.byID[h.id])
		return 0, false
	}
	h.sendingUntil = h.now + queued + time.Duration(h.sizeOf(m))*time.Second/uplinkBytesPerSecond
	return h.sendingUntil - h.now, true
}

func (w *world) sizeOf(m wire.Message) int {
	w.scratch = wire.Append(w.scratch[:0], m)
	return len(w.scratch)
}

// overload has new readers ask for twice what a cohort can serve, for two seconds, while the usual calls go on.
func (w *world) overload() {
	w.note("overload")
	const readers, readsEach, lasts = 20, 40, 2 * time.Second
	for range readers {
		c := w.newClient()
		for range readsEach {
			w.after(w.upTo(lasts), func() { c.spawn(3*time.Second, func(t *task) { c.read(t, w.names[0]) }) })
		}
	}
	w.burst(10, lasts)
}
