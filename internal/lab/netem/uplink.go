package netem

import (
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// An Uplink is one queue for all that a node sends, as in a home router.
// The zero Uplink has no cap.
type Uplink struct {
	bytesPerSecond atomic.Int64
	sent           atomic.Uint64

	mu      sync.Mutex
	idleAt  time.Time // when all that is queued will have left
	scratch []byte
}

// Cap sets the uplink's speed. Zero lifts the cap.
func (u *Uplink) Cap(mbit float64) { u.bytesPerSecond.Store(int64(mbit * 1e6 / 8)) }

// Sent returns how many messages have gone through a cap.
func (u *Uplink) Sent() uint64 { return u.sent.Load() }

// queue returns how long m waits before its last byte has left.
func (u *Uplink) queue(m wire.Message) time.Duration {
	speed := u.bytesPerSecond.Load()
	if speed == 0 || m == nil {
		return 0
	}
	u.sent.Add(1)
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	if u.idleAt.Before(now) {
		u.idleAt = now
	}
	u.scratch = wire.Append(u.scratch[:0], m)
	u.idleAt = u.idleAt.Add(time.Duration(len(u.scratch)) * time.Second / time.Duration(speed))
	if wait := u.idleAt.Sub(now); wait >= time.Millisecond {
		return wait
	}
	return 0 // too short for a timer; the debt stays in idleAt
}

// WrapHandler sends h's replies through the uplink.
func (u *Uplink) WrapHandler(h rpc.Handler) rpc.Handler {
	return rpc.HandlerFunc(func(from proof.Key, request wire.Message) wire.Message {
		reply := h.Handle(from, request)
		if wait := u.queue(reply); wait > 0 {
			time.Sleep(wait)
		}
		return reply
	})
}

// WrapCaller sends c's requests through the uplink.
func (u *Uplink) WrapCaller(c rpc.Caller) rpc.Caller { return capped{u, c} }

type capped struct {
	*Uplink
	caller rpc.Caller
}

func (c capped) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	switch wait := c.queue(request); {
	case wait == 0:
		c.caller.Go(to, request, timeout, done)
	case wait < timeout:
		time.AfterFunc(wait, func() { c.caller.Go(to, request, timeout-wait, done) })
	default:
		time.AfterFunc(timeout, func() { done(nil, rpc.ErrUnreachable) })
	}
}
