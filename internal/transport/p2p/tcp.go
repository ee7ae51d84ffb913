package p2p

import (
	"context"
	"errors"
	"net"
	"syscall"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/libp2p/go-reuseport"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/proof"
)

func (h *Host) addTCP(up transport.Upgrader, gate *gate) error {
	// A listener that shared its port would let two nodes take it without a word.
	t, err := tcp.NewTCPTransport(watchfulUpgrader{up, h}, punchGate{gate, h}, nil, tcp.DisableReuseport(), tcp.WithDialerForAddr(h.dialer))
	if err != nil {
		return err
	}
	h.tcp, h.dialled = &hostTCP{t, h.ctx, h.roomFor}, make(chan transport.CapableConn)
	return h.swarm.AddTransport(h.tcp)
}

// A hostTCP's dials fail as soon as the host is closed.
type hostTCP struct {
	*tcp.TcpTransport
	open    context.Context
	roomFor func(proof.Key, ma.Multiaddr) dialLimiter
}

func (t *hostTCP) DialWithUpdates(ctx context.Context, to ma.Multiaddr, id peer.ID, updates chan<- transport.DialUpdate) (transport.CapableConn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.open, cancel)()
	return limited(ctx, t.roomFor(keyOfID(id), to), func(ctx context.Context) (transport.CapableConn, error) {
		return t.TcpTransport.DialWithUpdates(ctx, to, id, updates)
	})
}

// dialer makes connections whose local port can be used again to punch a hole.
func (h *Host) dialer(to ma.Multiaddr) (tcp.ContextDialer, error) {
	d := &net.Dialer{Control: func(network, address string, c syscall.RawConn) error {
		return errors.Join(reuseport.Control(network, address, c), limitSilence(c))
	}}
	if from, _ := h.punches.Load(to.String()); from != nil {
		d.LocalAddr, _ = manet.ToNetAddr(from.(ma.Multiaddr))
		return retryingDialer{d}, nil
	}
	return d, nil
}

// A watchfulUpgrader limits silence on the connections that others make, since our calls use those too.
// It also takes out those that are not for libp2p.
type watchfulUpgrader struct {
	transport.Upgrader
	host *Host
}

func (u watchfulUpgrader) UpgradeGatedMaListener(t transport.Transport, l transport.GatedMaListener) transport.Listener {
	upgraded := u.Upgrader.UpgradeGatedMaListener(t, u.host.newPortMux(l))
	if isIPv6(l.Multiaddr()) {
		return newAdoptingListener(upgraded, u.host.dialled)
	}
	return upgraded
}

func (u watchfulUpgrader) GateMaListener(l manet.Listener) transport.GatedMaListener {
	return u.Upgrader.GateMaListener(watchfulListener{l})
}

type watchfulListener struct{ manet.Listener }

func (l watchfulListener) Accept() (manet.Conn, error) {
	c, err := l.Listener.Accept()
	if socket, ok := c.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			limitSilence(raw)
		}
	}
	return c, err
}
