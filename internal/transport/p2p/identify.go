package p2p

import (
	"context"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify/pb"
	"github.com/libp2p/go-msgio/pbio"
	ma "github.com/multiformats/go-multiaddr"
)

// A host speaks libp2p's identify protocol, but only when it has a question. The library's
// service runs on every connection, and keeps whatever a stranger says about itself.

// maxIdentifyBytes is the most that libp2p sends in one message.
const maxIdentifyBytes = 4 << 10

// An identification is what the other end of a connection has said.
type identification struct {
	inside, outside ma.Multiaddr // our end of the connection, as we see it and as the other does
	public          ma.Multiaddr // where the other can be dialled, if anywhere
}

// identify asks a node to which the host is connected.
func (h *Host) identify(id peer.ID) (identification, error) { return h.identifyIn(h.ctx, id) }

// identifyIn does so on the connection that ctx names, if it names one.
func (h *Host) identifyIn(ctx context.Context, id peer.ID) (identification, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	s, err := newPinnedStream(network.WithAllowLimitedConn(network.WithNoDial(ctx, "identify"), "identify"), h.libp2p, id, identify.ID)
	if err != nil {
		return identification{}, err
	}
	defer s.Reset()
	s.SetDeadline(time.Now().Add(dialTimeout))
	var m pb.Identify
	if err := pbio.NewDelimitedReader(s, maxIdentifyBytes).ReadMsg(&m); err != nil {
		return identification{}, err
	}
	said := identification{inside: s.Conn().LocalMultiaddr()}
	if len(m.ListenAddrs) > 0 {
		said.public, _ = ma.NewMultiaddrBytes(m.ListenAddrs[0])
	}
	said.outside, err = ma.NewMultiaddrBytes(m.ObservedAddr)
	return said, err
}

func (h *Host) serveIdentify(s network.Stream) {
	defer s.Close()
	s.SetDeadline(time.Now().Add(dialTimeout))
	m := &pb.Identify{ObservedAddr: s.Conn().RemoteMultiaddr().Bytes()}
	if public := h.found.Load().public; public != nil {
		m.ListenAddrs = [][]byte{public.Bytes()}
	}
	pbio.NewDelimitedWriter(s).WriteMsg(m)
}
