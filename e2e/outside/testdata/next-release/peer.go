package peer

import (
	"time"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A nextCaller sends the new message, and turns on the store's new format, once the network is at the new level.
type nextCaller struct {
	rpc.Caller
	peer *Peer
}

func (c nextCaller) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if level := c.peer.agent.Level(); level == record.NewestLevel {
		seglog.WriteNextFormat.Store(true)
		if ask, ok := request.(*wire.AskClosed); ok {
			request = &wire.AskClosedAtLevel{Level: level, AskClosed: *ask}
		}
	}
	c.Caller.Go(to, request, timeout, done)
}

// handleNext answers the old message and the new one at any level.
func (p *Peer) handleNext(from proof.Key, request wire.Message) wire.Message {
	if ask, ok := request.(*wire.AskClosedAtLevel); ok {
		p.config.Log.Info("answering the next release's message", "level", ask.Level)
		request = &ask.AskClosed
	}
	return p.handle(from, request)
}
