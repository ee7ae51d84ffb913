package p2p

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/transport"
	ma "github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multistream"

	"lanternpost.org/lanternpost/proof"
)

// Others call a host that listens on IPv6 over IPv6, often before its first survey. The swarm dials no node that it
// is connected to, and chooses the connection for each stream. So such a host dials and chooses for a survey itself.

// surveyConn returns the connection on which to ask a node that the host has dialled: one
// over IPv4 if that can be had. It returns nil, for any, if the host does not listen on IPv6.
func (h *Host) surveyConn(c proof.Contact) network.Conn {
	if !slices.ContainsFunc(h.swarm.ListenAddresses(), isIPv6) {
		return nil
	}
	id := peerID(c.ID)
	if h.connOver(id, isIPv4) == nil && !lacksIPv4(c) {
		h.addIPv4Conn(id, parseAddrs(c.Addrs))
	}
	if conn := h.connOver(id, isIPv4); conn != nil {
		return conn
	}
	return h.connOver(id, isIPv6)
}

// connOver returns the newest connection with a node that is of a family and crosses no relay, or nil.
func (h *Host) connOver(id peer.ID, family func(ma.Multiaddr) bool) network.Conn {
	for _, c := range slices.Backward(h.swarm.ConnsToPeer(id)) {
		if family(c.RemoteMultiaddr()) && !isRelayed(c.RemoteMultiaddr()) {
			return c
		}
	}
	return nil
}

// addIPv4Conn tries a node's first IPv4 address, which is its farthest, and gives the connection to the swarm.
func (h *Host) addIPv4Conn(id peer.ID, addrs []ma.Multiaddr) {
	i := slices.IndexFunc(addrs, func(addr ma.Multiaddr) bool { return isIPv4(addr) && h.tcp.CanDial(addr) })
	if i < 0 {
		return
	}
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	c, err := h.tcp.DialWithUpdates(ctx, addrs[i], id, nil)
	if err != nil {
		return
	}
	select {
	case h.dialled <- c:
	case <-ctx.Done():
		c.Close()
	}
	for h.connOver(id, isIPv4) == nil && !c.IsClosed() && ctx.Err() == nil { // the swarm takes it in its own time
		h.sleep(dialGrace / 100)
	}
}

// An adoptingListener also yields connections that the host has dialled by itself, since the swarm has no other way to take them.
type adoptingListener struct {
	transport.Listener
	dialled  <-chan transport.CapableConn
	accepted chan transport.CapableConn // closed once the Listener has failed
	err      error                      // why it did
	closed   chan struct{}
	once     sync.Once
}

func newAdoptingListener(inner transport.Listener, dialled <-chan transport.CapableConn) *adoptingListener {
	l := &adoptingListener{Listener: inner, dialled: dialled, accepted: make(chan transport.CapableConn), closed: make(chan struct{})}
	go func() {
		defer close(l.accepted)
		for {
			var c transport.CapableConn
			if c, l.err = inner.Accept(); l.err != nil {
				return
			}
			select {
			case l.accepted <- c:
			case <-l.closed:
				c.Close()
			}
		}
	}()
	return l
}

func (l *adoptingListener) Accept() (transport.CapableConn, error) {
	select {
	case c := <-l.dialled:
		return c, nil
	case c, ok := <-l.accepted:
		if !ok {
			return nil, l.err
		}
		return c, nil
	}
}

func (l *adoptingListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

// pinnedKey is where a context keeps the connection that its streams must use.
type pinnedKey struct{}

// newPinnedStream opens a stream on the connection that ctx names, or else as the swarm would.
func newPinnedStream(ctx context.Context, h bareHost, to peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	conn, pinned := ctx.Value(pinnedKey{}).(network.Conn)
	if !pinned {
		return h.NewStream(ctx, to, protocols...)
	}
	s, err := conn.NewStream(ctx)
	if err != nil {
		return nil, err
	}
	s.SetDeadline(time.Now().Add(dialTimeout))
	chosen, err := multistream.SelectOneOf(protocols, s)
	if err == nil {
		err = s.SetProtocol(chosen)
	}
	if err != nil {
		s.Reset()
		return nil, err
	}
	s.SetDeadline(time.Time{})
	return s, nil
}
