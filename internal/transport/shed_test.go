package transport

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A steward takes such a heartbeat for a sign of life.
func TestANodeIsToldWhichKnownNodesHeartbeatsItHasRefused(t *testing.T) {
	known, stranger, shed := client(t), client(t), make(chan proof.Key, 64)
	s := start(t, Config{
		Listen: []string{anyTCP},
		Knows:  func(id proof.Key) bool { return id == known.self },
		Shed: func(from proof.Key, request wire.Message) {
			if rpc.Is[*wire.Heartbeat](request) {
				shed <- from
			}
		},
	}, library)
	for _, account := range []flow.Account{{Known: true}, {}} {
		for size := 1 << 24; size > 0; size /= 2 {
			for account.ID = proof.NewSecret().Key(); s.memory[wire.Control].Take(time.Now(), &flow.Hold{Account: account}, size); {
				account.ID = proof.NewSecret().Key()
			}
		}
	}
	for _, from := range []*Node{stranger, known} {
		if a := <-begin(from, contact(s), new(wire.Heartbeat), patience); !errors.Is(a.Err, wire.ErrBusy) {
			t.Fatalf("the heartbeat got %T and %v", a.Reply, a.Err)
		}
	}
	if len(shed) == 0 || <-shed != known.self {
		t.Error("the node was not told of the known one alone")
	}
}
