package netem

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// echo answers at once, and tells of each request that arrives.
type echo chan wire.Message

func (e echo) Go(_ proof.Contact, request wire.Message, _ time.Duration, done func(wire.Message, error)) {
	e <- request
	done(request, nil)
}

// call returns how a request fared.
func call(wrap func(rpc.Caller) rpc.Caller, to proof.Key, request wire.Message) (arrived, answered bool, took time.Duration) {
	far, outcome, began := make(echo, 1), make(chan error, 1), time.Now()
	wrap(far).Go(proof.Contact{ID: to}, request, time.Second, func(_ wire.Message, err error) { outcome <- err })
	answered = <-outcome == nil
	return len(far) > 0, answered, time.Since(began)
}

func TestConditionsActInTheirDirection(t *testing.T) {
	a, b, outsider := proof.Key{1}, proof.Key{2}, proof.Key{3}
	const trip = 50 * time.Millisecond
	for name, c := range map[string]struct {
		Condition
		from, to          proof.Key
		arrives, answered bool
		takes             time.Duration
	}{
		"a deaf node is not reached":    {Condition{LoseIn: true}, outsider, a, false, false, time.Second},
		"a deaf node is heard":          {Condition{LoseIn: true}, a, outsider, true, false, time.Second},
		"a mute node is reached":        {Condition{LoseOut: true}, outsider, a, true, false, time.Second},
		"a mute node is not heard":      {Condition{LoseOut: true}, a, outsider, false, false, time.Second},
		"one side reaches itself":       {Condition{LoseIn: true, LoseOut: true}, a, b, true, true, 0},
		"others are left alone":         {Condition{LoseIn: true, RoundTrip: trip}, proof.Key{}, outsider, true, true, 0},
		"two slow nodes are slow once":  {Condition{RoundTrip: trip}, a, b, true, true, trip},
		"a client feels a node's delay": {Condition{RoundTrip: trip}, proof.Key{}, b, true, true, trip},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := &Emulator{Self: c.from}
			c.Nodes = []proof.Key{a, b}
			w.Set([]Condition{c.Condition})
			arrived, answered, took := call(w.Wrap, c.to, &wire.Done{})
			if arrived != c.arrives || answered != c.answered || took != c.takes || (w.Affected()[0] > 0) != (took > 0) {
				t.Errorf("%s: arrived %v, answered %v, after %v; counted %v", name, arrived, answered, took, w.Affected())
			}
		})
	}
}

func TestUplinkTakesTimeForEachByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u Uplink
		u.Cap(20)
		if _, _, took := call(u.WrapCaller, proof.Key{}, &wire.Bytes{Bytes: make([]byte, 1e6)}); took.Round(time.Millisecond) != 400*time.Millisecond {
			t.Errorf("1 MB at 20 Mbit/s took %v", took)
		}
	})
}
