package p2p

import (
	"context"
	"net"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// A throttledHost is the host as its relay sees it: every stream goes at the pace of Config.RelayDelay, if that is set, and its bytes are counted.
type throttledHost struct {
	host.Host
	owner *relayACL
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
	owner *relayACL
}

func (s throttledStream) Write(b []byte) (int, error) {
	for delay := s.owner.config.RelayDelay; delay != nil; {
		if wait := delay(len(b)); wait == 0 {
			break
		} else if !s.owner.sleep(wait) {
			return 0, net.ErrClosed
		}
	}
	n, err := s.Stream.Write(b)
	s.owner.moved(s.Conn().RemotePeer(), n)
	return n, err
}

func (s throttledStream) Read(b []byte) (int, error) {
	n, err := s.Stream.Read(b)
	s.owner.moved(s.Conn().RemotePeer(), n)
	return n, err
}
