// Package rpc is the seam between the protocol and the network.
//
// Protocol code is written as plain sequential functions over a [Link]: ask
// some nodes, then take their answers as they come. It starts no goroutine,
// opens no socket and reads no clock, so the simulator can run the very same
// functions one step at a time.
package rpc

import (
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// ErrUnreachable is wrapped by the error of a call that got no reply.
// The request may have arrived all the same.
var ErrUnreachable = errors.New("no reply")

// A Handler answers requests. It is called concurrently and may block, except
// on a wire.Query. The sender has proved that it holds the key from; a client's
// key is one that it made up. The bytes in a write are reused once it is answered.
type Handler interface {
	Handle(from proof.Key, request wire.Message) wire.Message
}

// A SoonHandler can answer a wire.Heartbeat after it has returned, so that no goroutine waits for each while a disk syncs.
type SoonHandler interface {
	Handler
	// HandleSoon returns the reply, or else nil, and then calls later with it, once and from any goroutine. Later does not block.
	HandleSoon(from proof.Key, request wire.Message, later func(wire.Message)) wire.Message
}

// HandlerFunc makes a Handler of a function.
type HandlerFunc func(from proof.Key, request wire.Message) wire.Message

func (f HandlerFunc) Handle(from proof.Key, request wire.Message) wire.Message {
	return f(from, request)
}

// A Caller carries requests to other nodes.
type Caller interface {
	// Go sends request without blocking. It calls done exactly once, with a reply
	// that the holder of to.ID gave after Go was called, or with an error. It gives up
	// after about timeout, not counting time in which the call's bytes are moving
	// or are in line behind others that move. Done must not block.
	// The request must not be changed afterwards. It may be handled more than once.
	Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error))
}

// An Answer is the outcome of one request. A wire.Failure arrives as Err.
type Answer struct {
	From    proof.Contact
	Request wire.Message
	Reply   wire.Message
	Err     error
}

// NewAnswer returns the answer that a caller's reply and error amount to.
func NewAnswer(from proof.Contact, request, reply wire.Message, err error) Answer {
	if failure, ok := reply.(*wire.Failure); ok {
		reply, err = nil, failure
	}
	return Answer{from, request, reply, err}
}

// A Link is one task's view of the network and of time. Only that task may use it.
type Link interface {
	// Ask sends a request. Its one answer comes from Next, with the timeout of [Caller.Go].
	Ask(to proof.Contact, request wire.Message, timeout time.Duration)
	// Next waits for an answer. It reports false once until has passed, or Err is set.
	Next(until time.Time) (Answer, bool)
	// Waiting returns the number of requests whose answers Next has yet to return.
	Waiting() int
	// Now returns the local time.
	Now() time.Time
	// Err is not nil once the task should give up.
	Err() error
}

// As returns the reply in a, if it is an R.
func As[R wire.Message](a Answer) (R, error) {
	reply, ok := a.Reply.(R)
	if !ok && a.Err == nil {
		return reply, fmt.Errorf("%w: %T in reply to %T", wire.ErrInvalid, a.Reply, a.Request)
	}
	return reply, a.Err
}

// Is reports whether reply is an R.
func Is[R wire.Message](reply wire.Message) bool {
	_, ok := reply.(R)
	return ok
}

// Call asks one node and waits for its reply, for no longer than [Bound] allows. It discards answers to earlier requests.
func Call[R wire.Message](l Link, to proof.Contact, request wire.Message, timeout time.Duration) (R, error) {
	return CallFor[R](l, to, request, timeout, callBytes(request))
}

// CallFor is Call for a caller who knows about how many bytes are to cross, beyond one proof.
func CallFor[R wire.Message](l Link, to proof.Contact, request wire.Message, timeout time.Duration, bytes int) (R, error) {
	b := &bounded{Link: l}
	b.ask(to, request, timeout, bytes)
	a, ok := b.Next(b.calls[0].ends)
	if !ok {
		a.Err = errors.Join(ErrUnreachable, l.Err())
	}
	return As[R](a)
}

// Sleep waits for d, discarding answers, and returns l.Err.
func Sleep(l Link, d time.Duration) error {
	for until := l.Now().Add(d); ; {
		if _, ok := l.Next(until); !ok {
			return l.Err()
		}
	}
}

// A Withdrawer is a Link or a Caller that can take back a request for bytes.
type Withdrawer interface {
	// Withdraw says that the reply to a request is no longer wanted. The request still gets its one answer, which may be context.Canceled.
	Withdraw(request wire.Message)
}

// Withdraw takes back a request, if the link or caller that sent it can.
func Withdraw(sender any, request wire.Message) {
	if w, ok := sender.(Withdrawer); ok {
		w.Withdraw(request)
	}
}
