package sim

import (
	"bytes"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// conditions are how the network treats messages until the faults are over.
type conditions struct {
	delay      time.Duration // usual, at most
	loss, late float64       // shares of all messages
}

// flight returns how long a message from a to b takes, or false if it is lost.
func (w *world) flight(a, b *host, m wire.Message) (time.Duration, bool) {
	leaving, sent := a.transmit(m)
	d := leaving + a.distance + b.distance + w.upTo(w.conditions.delay)
	switch {
	case w.calm || !sent:
		return d, sent
	case a.cutUntil > w.now || b.cutUntil > w.now || a.shuns(b) || b.shuns(a) || w.chance(w.conditions.loss/2):
		return 0, false
	case w.chance(w.conditions.late):
		return d + w.upTo(pick(w, 200*time.Millisecond, time.Second, 6*time.Second)), true
	}
	return d, true
}

// A server answers requests, at once or later. A nil reply is a closed port.
type server interface {
	serve(from proof.Key, request wire.Message, respond func(reply wire.Message))
}

// firstBytes is no reply, but word that one has begun to arrive. A timeout stands still while bytes are moving.
var firstBytes wire.Message = new(wire.Failure)

// Go implements rpc.Caller. It carries a request and its reply, each through its encoding.
func (h *host) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	answered, life := false, h.life
	var timer turn
	answer := func(after time.Duration, reply wire.Message, err error) turn {
		return h.schedule(after, event{host: h, life: life, run: func() {
			if !answered {
				answered = true
				h.events.cancel(timer)
				done(reply, err)
			}
		}})
	}
	timer = answer(timeout, nil, rpc.ErrUnreachable)

	if h.directory != nil {
		to = h.directory.Correct(to)
	}
	there, server := h.node(to.ID)
	if there == nil {
		return
	}
	out, ok := h.flight(h, there, request)
	if !ok || !there.isAt(to.Addrs) || h.starving && !h.calm && rpc.Is[*wire.FetchBlocks](request) {
		return
	}
	request = h.carried(request)
	there.overheard(request)
	there.do(out, func() {
		server.serve(h.id, request, func(reply wire.Message) {
			if reply == firstBytes {
				if !answered {
					h.events.cancel(timer)
				}
			} else if back, ok := h.flight(there, h, reply); ok && reply == nil {
				answer(back, nil, rpc.ErrUnreachable)
			} else if ok {
				answer(back, h.carried(reply), nil)
				h.overheard(request)
				if rpc.Is[*wire.Blocks](reply) && h.model == nil {
					h.after(back+time.Millisecond, func() { h.interruptFetch(h.byID[h.id]) })
				}
			}
		})
	})
}

func (h *host) isAt(addrs []string) bool { return h.addrs == nil || slices.Contains(addrs, h.addrs[0]) }

func (w *world) node(id proof.Key) (*host, server) {
	for _, s := range w.stewards {
		if s.id == id {
			return &s.host, s
		}
	}
	if p := w.byID[id]; p != nil {
		return &p.host, p
	}
	return nil, nil
}

// shuns reports whether h is being kept from the news, and the other host is a steward that would tell it.
func (h *host) shuns(other *host) bool {
	if h.aloofUntil <= h.now {
		return false
	}
	seat := h.genesis.Stewards.Seat(other.id)
	return seat >= 0 && !h.stewards[seat].lies() && h.stewards[seat].behindUntil <= h.now
}

// carried returns m as it arrives, and leaves its encoding in w.scratch.
func (w *world) carried(m wire.Message) wire.Message {
	if w.model != nil && (rpc.Is[*wire.Heartbeat](m) || rpc.Is[*wire.Lease](m)) { // most of a week's messages
		w.scratch = w.scratch[:0]
		return m
	}
	w.scratch = wire.Append(w.scratch[:0], m)
	m, err := wire.Decode(bytes.Clone(w.scratch))
	if err != nil {
		panic(err)
	}
	return m
}
