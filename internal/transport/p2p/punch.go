package p2p

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"syscall"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// maxPunches bounds the dials that others can cause.
const maxPunches = 16

// A stranger may name only an IP address and a TCP port. The punchGate would not know a name once it had been looked up,
// and a name can stand for many addresses.
var errNotPlain = errors.New("not an IP address and a TCP port")

// addPunching starts libp2p's DCUtR, which replaces a relayed connection with a direct one.
// It does nothing until there is a relayed connection.
func (h *Host) addPunching() error {
	p := puncher{bareHost: h.libp2p, host: h, dials: make(chan struct{}, maxPunches)}
	// The service waits until it has some address. FilterLocal supplies the real one.
	placeholder := func() []ma.Multiaddr { return []ma.Multiaddr{manet.IP4Unspecified} }
	service, err := holepunch.NewService(p, callBack{puncher: p}, placeholder, holepunch.WithAddrFilter(p), holepunch.DirectDialTimeout(dialTimeout))
	if err == nil {
		h.closers = slices.Insert(h.closers, 0, io.Closer(service)) // it waits for streams, which end with the swarm
	}
	return err
}

// A puncher is the host as DCUtR sees it. The library expects a host to dial everyone from the port on
// which it listens, but a client listens on none. So each hole is punched from the port that talks to the relay.
type puncher struct {
	bareHost
	host  *Host
	dials chan struct{}
}

// hole asks the relay that carries our connection with a node how it sees us.
func (p puncher) hole(to peer.ID) (identification, bool) {
	for _, c := range p.swarm.ConnsToPeer(to) {
		if name, err := c.RemoteMultiaddr().ValueForProtocol(ma.P_P2P); err == nil {
			relay, _ := peer.Decode(name) // a multiaddr holds only valid ones
			said, err := p.host.identify(relay)
			return said, err == nil
		}
	}
	return identification{}, false
}

// FilterLocal returns the address at which the other end should aim.
func (p puncher) FilterLocal(to peer.ID, _ []ma.Multiaddr) []ma.Multiaddr {
	said, ok := p.hole(to)
	if !ok {
		return nil
	}
	p.host.note(to, holeKey, said.inside)
	return []ma.Multiaddr{said.outside}
}

// holeKey is where the peerstore keeps the local address from which to punch a hole to a node.
const holeKey = "hole"

// FilterRemote lets the other end name one address, so that it cannot have us scan many.
func (p puncher) FilterRemote(_ peer.ID, addrs []ma.Multiaddr) []ma.Multiaddr {
	return addrs[:min(len(addrs), 1)]
}

// Connect dials a node directly, and from the hole if the other end is dialling too.
func (p puncher) Connect(ctx context.Context, to peer.AddrInfo) error {
	if slices.ContainsFunc(to.Addrs, func(addr ma.Multiaddr) bool { return needsLibp2p(addr) || !IP(addr).IsValid() }) {
		return errNotPlain
	}
	select {
	case p.dials <- struct{}{}:
		defer func() { <-p.dials }()
	default:
		return errAtLimit
	}
	var from any
	if simultaneous, _, _ := network.GetSimultaneousConnect(ctx); simultaneous {
		from, _ = p.Peerstore().Get(to.ID, holeKey)
	}
	for _, addr := range to.Addrs {
		p.host.punches.Store(addr.String(), from)
		defer p.host.punches.Delete(addr.String())
		p.Peerstore().AddAddr(to.ID, addr, dialTimeout)
		defer p.Peerstore().SetAddr(to.ID, addr, 0) // a hole is of no use later
	}
	err := p.host.dialUnrelayed(ctx, p.swarm, to.ID)
	p.host.config.Log.Debug("hole punching", "to", to, "err", err)
	return err
}

// A callBack dials a caller that says where it can be reached. That needs no hole, and
// so works behind any NAT. DCUtR calls IdentifyWait first, and nothing else of this service.
type callBack struct {
	identify.IDService
	puncher puncher
}

func (b callBack) IdentifyWait(c network.Conn) <-chan struct{} {
	if said, _ := b.puncher.host.identify(c.RemotePeer()); said.public != nil {
		b.puncher.Connect(b.puncher.host.ctx, peer.AddrInfo{ID: c.RemotePeer(), Addrs: []ma.Multiaddr{said.public}})
	}
	done := make(chan struct{})
	close(done)
	return done
}

// A punchGate counts a connection that another node has asked for as one that it has made.
type punchGate struct {
	*gate
	host *Host
}

func (g punchGate) OpenConnection(dir network.Direction, usesFile bool, addr ma.Multiaddr) (network.ConnManagementScope, error) {
	if _, asked := g.host.punches.Load(addr.String()); asked {
		dir = network.DirInbound
	}
	return g.gate.OpenConnection(dir, usesFile, addr)
}

// A retryingDialer dials again at once when it is refused. A machine without a firewall refuses until its own dial has
// begun, and DCUtR's three tries can all miss that moment. maxKnocks lets the ends be so many round trips apart.
type retryingDialer struct{ *net.Dialer }

const maxKnocks = 20

func (r retryingDialer) DialContext(ctx context.Context, network, address string) (c net.Conn, err error) {
	for range maxKnocks {
		if c, err = r.Dialer.DialContext(ctx, network, address); !errors.Is(err, syscall.ECONNREFUSED) {
			break
		}
	}
	return c, err
}
