package node

import (
	"log/slog"
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A postponer puts off every reply.
type postponer struct {
	rpc.Handler
	waiting int
}

func (p *postponer) HandleSoon(proof.Key, wire.Message, func(wire.Message)) wire.Message {
	p.waiting++
	return nil
}

func TestTheLabsStewardCanPutOffAHeartbeat(t *testing.T) {
	steward := new(postponer)
	soon, ok := newHooks(t.Context(), proof.NewSecret(), slog.New(slog.DiscardHandler)).wrapHandler(steward).(rpc.SoonHandler)
	if !ok || soon.HandleSoon(proof.Key{}, new(wire.Heartbeat), func(wire.Message) {}) != nil || steward.waiting != 1 {
		t.Error("the heartbeat was not put off")
	}
}
