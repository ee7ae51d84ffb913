package sim

import (
	"bytes"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// weather is how the network treats messages until the faults are over.
type weather struct {
	delay      time.Duration // usual, at most
	loss, late float64       // shares of all messages
}

// flight returns how long a message between two hosts takes, or false if it is lost.
func (w *world) flight(a, b *host) (time.Duration, bool) {
	d := w.upTo(w.weather.delay)
	switch {
	case w.calm:
		return d, true
	case a.cutUntil > w.now || b.cutUntil > w.now || w.chance(w.weather.loss/2):
		return 0, false
	case w.chance(w.weather.late):
		return d + w.upTo(pick(w, 200*time.Millisecond, time.Second, 6*time.Second)), true
	}
	return d, true
}

// send carries a request and its reply, each through its encoding.
func (h *host) send(to proof.Key, request wire.Message, deliver func(wire.Message, error)) {
	server, handle := &h.ledger.host, h.ledger.handle
	if p := h.byID[to]; p != nil {
		server, handle = &p.host, p.handle
	}
	out, ok := h.flight(h, server)
	if !ok {
		return
	}
	request = h.carried(request)
	server.do(out, func() {
		reply := handle(h.id, request)
		if back, ok := h.flight(server, h); ok && reply == nil {
			h.do(back, func() { deliver(nil, rpc.ErrUnreachable) })
		} else if ok {
			reply = h.carried(reply)
			h.do(back, func() { deliver(reply, nil) })
		}
	})
}

func (w *world) carried(m wire.Message) wire.Message {
	w.scratch = wire.Append(w.scratch[:0], m)
	m, err := wire.Decode(bytes.Clone(w.scratch))
	if err != nil {
		panic(err)
	}
	return m
}
