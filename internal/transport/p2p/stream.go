package p2p

import (
	"context"
	"io"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/multiformats/go-multistream"
)

// A bareHost is a libp2p host with no services.
type bareHost struct {
	*blankhost.BlankHost
	swarm *swarm.Swarm
}

// NewStream opens a stream for the first of protocols, without waiting for the other end to agree.
func (h bareHost) NewStream(ctx context.Context, to peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	h.swarm.Backoff().Clear(to) // it starts at five seconds; our callers have their own
	s, err := h.swarm.NewStream(ctx, to)
	if err != nil {
		return nil, err
	}
	return eager(s, protocols[0]), nil
}

// An eagerStream names its protocol along with its first bytes.
type eagerStream struct {
	network.Stream
	data io.ReadWriter
}

func eager(s network.Stream, id protocol.ID) eagerStream {
	return eagerStream{s, multistream.NewMSSelect(s, id)}
}

func (s eagerStream) Read(b []byte) (int, error)  { return s.data.Read(b) }
func (s eagerStream) Write(b []byte) (int, error) { return s.data.Write(b) }

// An abruptStream's Close waits for nothing.
type abruptStream struct{ network.Stream }

func (s abruptStream) Close() error { return s.Reset() }
