package p2p

import (
	"context"
	"net"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// A throttledHost is the host as its relay sees it: every stream goes at the pace of Config.RelayDelay.
type throttledHost struct {
	host.Host
	owner *Host
}

func (h throttledHost) SetStreamHandler(id protocol.ID, handle network.StreamHandler) {
	h.Host.SetStreamHandler(id, func(s network.Stream) { handle(throttledStream{s, h.owner}) })
}

func (h throttledHost) NewStream(ctx context.Context, to peer.ID, ids ...protocol.ID) (network.Stream, error) {
	s, err := h.Host.NewStream(ctx, to, ids...)
	if err != nil {
		return nil, err
	}
	return throttledStream{s, h.owner}, nil
}

type throttledStream struct {
	network.Stream
	owner *Host
}

func (s throttledStream) Write(b []byte) (int, error) {
	for delay := s.owner.config.RelayDelay; ; {
		if wait := delay(len(b)); wait == 0 {
			return s.Stream.Write(b)
		} else if !s.owner.sleep(wait) {
			return 0, net.ErrClosed
		}
	}
}
