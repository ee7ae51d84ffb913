package p2p

import (
	"context"
	"errors"
	"net/netip"

	"github.com/libp2p/go-libp2p/p2p/net/nat"
)

// A portMapping has the router forward a port, by UPnP or NAT-PMP. The library renews it.
// We do without libp2p's NAT manager, which would not know of the port for datagrams.
type portMapping struct {
	port  int            // on which the host listens
	nat   *nat.NAT       // nil unless a router has been asked
	outer netip.AddrPort // what the router granted, when last we looked
}

// request searches the local network for a router. The library asks it for the same
// outer port for both protocols, which is where callers will send their datagrams.
func (m *portMapping) request(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*nat.DiscoveryTimeout)
	defer cancel()
	search, found := context.WithTimeout(ctx, nat.DiscoveryTimeout)
	defer found()
	if m.nat, err = nat.DiscoverNAT(search); err != nil {
		return err
	}
	return errors.Join(m.nat.AddMapping(ctx, "tcp", m.port), m.nat.AddMapping(ctx, "udp", m.port))
}

// changed reports whether the router has granted, moved or dropped the mapping since the last call.
func (m *portMapping) changed() bool {
	before := m.outer
	if m.nat != nil {
		m.outer, _ = m.nat.GetMapping("tcp", m.port)
	}
	return m.outer != before
}

// outerPort returns the port that others should try.
func (m *portMapping) outerPort() int {
	if m.outer.IsValid() {
		return int(m.outer.Port())
	}
	return m.port
}

func (m *portMapping) release() {
	if m.nat != nil {
		m.nat.Close()
	}
	*m = portMapping{port: m.port}
}
