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
		request = succeed(request, level)
	}
	c.Caller.Go(to, request, timeout, done)
}

func succeed(request wire.Message, level record.Level) wire.Message {
	switch old := request.(type) {
	case *wire.Close:
		return &wire.CloseTerm{Level: level, Full: old}
	case *wire.AskClosed:
		return &wire.CloseTerm{Level: level, Brief: old}
	}
	return request
}

// handleNext answers the old messages and the new one at any level.
func (p *Peer) handleNext(from proof.Key, request wire.Message) wire.Message {
	if ask, ok := request.(*wire.CloseTerm); ok {
		p.config.Log.Info("answering the next release's message", "level", ask.Level)
		if request = ask.Brief; ask.Full != nil {
			request = ask.Full
		}
	}
	return p.handle(from, request)
}
