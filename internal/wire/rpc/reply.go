package rpc

import (
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A Starter is a Handler that can stop where a request has to wait. One goroutine
// can then start many, which wait for the disk together.
type Starter interface {
	Handler
	// Start holds up the writes that arrived with this one until it returns.
	Start(from proof.Key, request wire.Message) Reply
}

// StarterFunc makes a Starter of a function.
type StarterFunc func(from proof.Key, request wire.Message) Reply

func (f StarterFunc) Start(from proof.Key, request wire.Message) Reply { return f(from, request) }

func (f StarterFunc) Handle(from proof.Key, request wire.Message) wire.Message {
	return f(from, request).Wait()
}

// Start does as much of h's work on a request as is known not to wait.
func Start(h Handler, from proof.Key, request wire.Message) Reply {
	if s, ok := h.(Starter); ok {
		return s.Start(from, request)
	}
	return Later(func() wire.Message { return h.Handle(from, request) })
}

// A Reply is a message, or the rest of the work of making one. Wait must be called, once.
type Reply struct {
	Due     Due
	message wire.Message
	rest    func() wire.Message
}

// Due says what a reply is waiting for.
type Due uint8

const (
	DueNow   Due = iota // nothing
	DueSoon             // one sync of the disk
	DueLater            // anything
)

// Now, Soon and Later return a reply that is due then.
func Now(m wire.Message) Reply             { return Reply{Due: DueNow, message: m} }
func Soon(rest func() wire.Message) Reply  { return Reply{Due: DueSoon, rest: rest} }
func Later(rest func() wire.Message) Reply { return Reply{Due: DueLater, rest: rest} }

// Wait finishes the work.
func (r Reply) Wait() wire.Message {
	if r.Due == DueNow {
		return r.message
	}
	return r.rest()
}

// Then passes the message through f, which must not wait, once there is one.
func (r Reply) Then(f func(wire.Message) wire.Message) Reply {
	if r.Due == DueNow {
		return Now(f(r.message))
	}
	rest := r.rest
	r.rest = func() wire.Message { return f(rest()) }
	return r
}
