package p2p

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/transport"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	ma "github.com/multiformats/go-multiaddr"
	"github.com/quic-go/quic-go"

	"lanternpost.org/lanternpost/internal/flow"
)

// QUIC takes in a window for each connection, whether or not anybody reads it, and does not say how much of that it holds.
// So no window may grow, and there are only so many connections. Those that move least make way for new ones.

const (
	// maxQUICConnections is for strangers who call, and as many are for known nodes. libp2p does not let us set their window, which is 768 KB.
	maxQUICConnections = 64
	// Any node can be led to dial QUIC, and a byte that comes in a frame of its own takes about 170. So those connections are fewer and narrower.
	maxQUICDialled     = 16
	dialledWindowBytes = 64 << 10
)

func (h *Host) addQUIC(key crypto.PrivKey, gate *gate) error {
	// The key that resets connections must outlast a restart, to end the old ones.
	secret, err := key.Sign([]byte("lanternpost/quic-reset"))
	if err != nil {
		return err
	}
	var tokenKey quic.TokenGeneratorKey
	rand.Read(tokenKey[:])
	always := func(net.Addr) bool { return true } // or a forger could spend another address's handshakes
	sockets, err := quicreuse.NewConnManager(quic.StatelessResetKey(secret[32:]), tokenKey,
		quicreuse.VerifySourceAddress(always), quicreuse.ConnContext(gate.beginQUIC))
	if err != nil {
		return err
	}
	dialled := sockets.ClientConfig()
	dialled.InitialConnectionReceiveWindow, dialled.MaxConnectionReceiveWindow = dialledWindowBytes, dialledWindowBytes
	// One stream that is left unread must not stop the others.
	dialled.InitialStreamReceiveWindow, dialled.MaxStreamReceiveWindow = dialledWindowBytes*3/4, dialledWindowBytes*3/4
	h.closers = slices.Insert(h.closers, 0, io.Closer(sockets)) // to outlast the swarm's connections
	t, err := libp2pquic.NewTransport(key, sockets, nil, nil, quicGate{gate}, libp2pquic.WithTLSIdentityOption(timeless()))
	if err != nil {
		return err
	}
	return h.swarm.AddTransport(quicTransport{t, h, flow.NewPool(maxQUICConnections), flow.NewPool(maxQUICDialled)})
}

// beginQUIC rations handshakes. The library asks for a connection's place only once its handshake is over.
func (g *gate) beginQUIC(ctx context.Context, caller *quic.ClientInfo) (context.Context, error) {
	if addr, ok := caller.RemoteAddr.(*net.UDPAddr); ok && !g.mayShakeHands(addr.AddrPort().Addr()) {
		return nil, errAtLimit
	}
	return ctx, nil
}

// A quicGate is the gate as QUIC sees it.
type quicGate struct{ *gate }

func (g quicGate) OpenConnection(dir network.Direction, _ bool, addr ma.Multiaddr) (network.ConnManagementScope, error) {
	if dir == network.DirOutbound {
		return &fixedWindow{}, nil
	}
	return g.admit(IP(addr))
}

// A fixedWindow is the scope of a connection whose window may not grow. Only QUIC asks its scope for that.
type fixedWindow struct{ network.NullScope }

func (*fixedWindow) ReserveMemory(int, uint8) error { return errAtLimit }

// A quicTransport gives each of its connections a place in a pool. Callers cannot take the places of those whom we call.
type quicTransport struct {
	transport.Transport
	host    *Host
	in, out *flow.Pool
}

func (t quicTransport) Dial(ctx context.Context, to ma.Multiaddr, id peer.ID) (transport.CapableConn, error) {
	c, err := limited(ctx, t.host.dials, func(ctx context.Context) (transport.CapableConn, error) { return t.Transport.Dial(ctx, to, id) })
	if err != nil {
		return nil, err
	}
	return t.host.gate.placeQUIC(c, t.out)
}

func (t quicTransport) Listen(at ma.Multiaddr) (transport.Listener, error) {
	l, err := t.Transport.Listen(at)
	if err != nil {
		return nil, err
	}
	return quicListener{l, t}, nil
}

type quicListener struct {
	transport.Listener
	owner quicTransport
}

func (l quicListener) Accept() (transport.CapableConn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if c, err = l.owner.host.gate.placeQUIC(c, l.owner.in); err == nil {
			return c, nil
		}
	}
}

// placeQUIC closes a connection if there is no place for it.
func (g *gate) placeQUIC(c transport.CapableConn, pool *flow.Pool) (transport.CapableConn, error) {
	now, id := time.Now(), keyOfID(c.RemotePeer())
	placed := &quicConn{CapableConn: c, pool: pool}
	placed.place.Account = g.accountOf(id, IP(c.RemoteMultiaddr()))
	if !pool.Take(now, &placed.place, 1) {
		g.counters.Count(flow.NoConnection)
		c.Close()
		return nil, errAtLimit
	}
	pool.Await(now, &placed.place, func() {
		g.counters.Count(flow.EvictedConnection)
		go c.Close()
	})
	return placed, nil
}

// A quicConn holds a place, and shows the pools that it is in use.
type quicConn struct {
	transport.CapableConn
	pool  *flow.Pool
	place flow.Hold
}

func (c *quicConn) moved(bytes int) {
	c.pool.Moved(time.Now(), &c.place, bytes)
	if a, inbound := c.Scope().(*admission); inbound {
		a.moved(bytes)
	}
}

func (c *quicConn) Close() error { return c.CloseWithError(0) }

func (c *quicConn) CloseWithError(code network.ConnErrorCode) error {
	defer c.pool.Release(&c.place)
	return c.CapableConn.CloseWithError(code)
}

func (c *quicConn) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	return c.watch(c.CapableConn.OpenStream(ctx))
}

func (c *quicConn) AcceptStream() (network.MuxedStream, error) {
	return c.watch(c.CapableConn.AcceptStream())
}

func (c *quicConn) watch(s network.MuxedStream, err error) (network.MuxedStream, error) {
	if err != nil {
		return nil, err
	}
	return quicStream{s, c}, nil
}

type quicStream struct {
	network.MuxedStream
	conn *quicConn
}

func (s quicStream) Read(b []byte) (int, error) {
	n, err := s.MuxedStream.Read(b)
	s.conn.moved(n)
	return n, err
}

func (s quicStream) Write(b []byte) (int, error) {
	n, err := s.MuxedStream.Write(b)
	s.conn.moved(n)
	return n, err
}
