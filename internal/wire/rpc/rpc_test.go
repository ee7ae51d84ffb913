package rpc

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// late is a Caller that gives every request the same outcome, after a delay.
type late struct {
	delay  time.Duration
	reply  wire.Message
	err    error
	moving bool // the reply is on its way all that time
}

func (c late) Go(_ proof.Contact, _ wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if c.delay > timeout && !c.moving {
		c = late{delay: timeout, err: ErrUnreachable}
	}
	time.AfterFunc(c.delay, func() { done(c.reply, c.err) })
}

func TestCall(t *testing.T) {
	const timeout = time.Second
	failure := &wire.Failure{}
	for name, c := range map[string]struct {
		caller late
		want   error
	}{
		"a reply":                {late{reply: &wire.Head{}}, nil},
		"a failure":              {late{reply: failure}, failure},
		"the wrong reply":        {late{reply: &wire.Query{}}, wire.ErrInvalid},
		"no connection":          {late{err: ErrUnreachable}, ErrUnreachable},
		"a reply on a slow line": {late{delay: 5 * timeout, reply: &wire.Head{}, moving: true}, nil},
		"a reply that is tardy":  {late{delay: 2 * timeout, reply: &wire.Head{}}, ErrUnreachable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, err := Call[*wire.Head](NewLink(t.Context(), c.caller), proof.Contact{}, &wire.Query{}, timeout)
				if !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
			})
		})
	}
}

func TestALineCanOutliveItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		l := NewLink(ctx, late{delay: time.Second, reply: &wire.Head{}})
		l.Ask(proof.Contact{}, &wire.Query{}, time.Minute)
		until := l.Now().Add(time.Minute)

		cancel()
		_, ok := l.Next(until)
		if ok || l.Err() == nil || l.Waiting() != 1 {
			t.Fatalf("when cancelled: answered %t, error %v, %d waiting", ok, l.Err(), l.Waiting())
		}

		l.Outlive(t.Context())
		_, ok = l.Next(until)
		if !ok || l.Waiting() != 0 {
			t.Fatalf("afterwards: answered %t, %d waiting", ok, l.Waiting())
		}
	})
}
