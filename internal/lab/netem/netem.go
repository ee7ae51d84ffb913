// Package netem is a network emulator. It makes a fast, sound network look slow or broken, with no need
// for root. It works on calls, above the transport, so it leaves handshakes and
// the stewards' consensus alone. A network with real packets applies the same
// conditions to those, through [Emulator.OneWay].
package netem

import (
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Condition impairs the links between some nodes and everybody else.
type Condition struct {
	ID      int // under which the calls that it affects are counted
	Nodes   []proof.Key
	LoseIn  bool // messages to Nodes from outside are lost
	LoseOut bool
	// RoundTrip is added to every call from or to one of Nodes.
	RoundTrip time.Duration
}

// An Emulator applies conditions to the calls that one node or client makes.
//
// It is always the caller who does so, for both directions. Only the caller
// knows both ends, since clients make up their keys; and a handler that slept
// would hold up the requests behind it, which a slow link does not.
type Emulator struct {
	Self proof.Key // zero for a client

	conditions atomic.Pointer[[]condition]
	affected   sync.Map // from Condition.ID to *atomic.Uint64
}

type condition struct {
	Condition
	inside   map[proof.Key]bool
	affected *atomic.Uint64
}

// Set replaces the conditions in force.
func (e *Emulator) Set(conditions []Condition) {
	var all []condition
	for _, c := range conditions {
		count, _ := e.affected.LoadOrStore(c.ID, new(atomic.Uint64))
		inside := make(map[proof.Key]bool)
		for _, id := range c.Nodes {
			inside[id] = true
		}
		all = append(all, condition{c, inside, count.(*atomic.Uint64)})
	}
	e.conditions.Store(&all)
}

// Affected returns how many messages or packets each condition has cut or delayed.
func (e *Emulator) Affected() map[int]uint64 {
	counts := make(map[int]uint64)
	for id, count := range e.affected.Range {
		counts[id.(int)] = count.(*atomic.Uint64).Load()
	}
	return counts
}

// OneWay returns what the conditions do to a message or a packet. A client's key is zero.
func (e *Emulator) OneWay(from, to proof.Key) (delay time.Duration, lost bool) {
	conditions := e.conditions.Load()
	if conditions == nil {
		return 0, false
	}
	for _, c := range *conditions {
		from, to := c.inside[from], c.inside[to]
		loses := from && !to && c.LoseOut || to && !from && c.LoseIn
		if loses || (from || to) && c.RoundTrip > 0 {
			c.affected.Add(1)
			delay, lost = delay+c.RoundTrip/2, lost || loses
		}
	}
	return delay, lost
}

// Wrap returns a caller that is subject to the conditions.
func (e *Emulator) Wrap(c rpc.Caller) rpc.Caller { return impairedCaller{e, c} }

type impairedCaller struct {
	*Emulator
	caller rpc.Caller
}

func (e impairedCaller) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	oneWay, loseRequest := e.OneWay(e.Self, to.ID)
	_, loseReply := e.OneWay(to.ID, e.Self)
	if oneWay == 0 && !loseRequest && !loseReply {
		e.caller.Go(to, request, timeout, done)
		return
	}
	if loseRequest || loseReply || 2*oneWay >= timeout {
		if !loseRequest {
			time.AfterFunc(oneWay, func() { e.caller.Go(to, request, timeout, func(wire.Message, error) {}) })
		}
		time.AfterFunc(timeout, func() { done(nil, rpc.ErrUnreachable) })
		return
	}
	time.AfterFunc(oneWay, func() {
		e.caller.Go(to, request, timeout-2*oneWay, func(reply wire.Message, err error) {
			time.AfterFunc(oneWay, func() { done(reply, err) })
		})
	})
}
