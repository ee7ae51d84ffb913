package p2p

import (
	"context"
	"math"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/proof"
)

// A guide's word needs no trust, so most of the addresses that a reader dials may be mute. libp2p would have the
// true ones wait for those to time out. So we lift its limits, one of which it takes only from the environment, and keep our own.
func init() {
	swarm.DefaultPerPeerRateLimit = math.MaxInt32
	os.Setenv("LIBP2P_SWARM_FD_LIMIT", strconv.Itoa(math.MaxInt32))
}

const (
	// maxDials is enough for every address that can be named for the members of 18 cohorts.
	maxDials = 1024
	// dialGrace covers the two round trips of a dial to the other side of the world, and a queue.
	dialGrace = time.Second
)

// A dialLimiter bounds the dials that are under way. When there is no room, the oldest is
// given up for a new one, if it has had dialGrace. Otherwise a dial may take as long as it is allowed.
// A quarter of the dials are never given up, or on a slow line each new try would end another that was about to succeed.
type dialLimiter struct {
	places chan struct{} // has an element for each dial
	spared chan struct{} // and this for each that will not be given up
	yields chan struct{} // on which a dial offers its place
}

func newDialLimiter(most int) dialLimiter {
	return dialLimiter{make(chan struct{}, most), make(chan struct{}, most/4), make(chan struct{})}
}

// limited runs dial once there is room for it.
func limited[C any](ctx context.Context, l dialLimiter, dial func(context.Context) (C, error)) (none C, _ error) {
	select {
	case l.places <- struct{}{}:
	default:
		select {
		case l.places <- struct{}{}:
		case <-l.yields:
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		l.hold(ctx)
	}()
	return dial(ctx)
}

// hold keeps a place until ctx ends, or until another dial has taken it.
func (l dialLimiter) hold(ctx context.Context) {
	select {
	case <-time.After(dialGrace):
	case <-ctx.Done():
	}
	yields := l.yields
	select {
	case l.spared <- struct{}{}:
		defer func() { <-l.spared }()
		yields = nil
	default:
	}
	select {
	case yields <- struct{}{}:
	case <-ctx.Done():
		<-l.places
	}
}

// learn gives libp2p a node's addresses. It pools them with all others that it has been given for that node, and would look
// their host names up one by one before it dialled any. So we look them up here, where a mute name holds up only its own caller.
func (h *Host) learn(ctx context.Context, c proof.Contact) {
	addrs := parseAddrs(c.Addrs)
	found := make([][]ma.Multiaddr, len(addrs))
	var lookups sync.WaitGroup
	for i, addr := range addrs {
		lookups.Go(func() { found[i] = resolve(ctx, addr) })
	}
	lookups.Wait()
	for i, resolved := range found {
		if h.isSigned(c.ID, addrs[i]) {
			h.NoteSigned(proof.Contact{ID: c.ID, Addrs: texts(resolved)})
		}
		// A full pool drops the address that expires soonest, and each dial renews them all for TempAddrTTL.
		h.swarm.Peerstore().AddAddrs(peerID(c.ID), resolved, peerstore.TempAddrTTL+dialTimeout)
	}
}

var families = map[int]string{ma.P_DNS: "ip", ma.P_DNS4: "ip4", ma.P_DNS6: "ip6"}

// resolve returns the addresses that one stands for, none of which starts with a host name.
func resolve(ctx context.Context, addr ma.Multiaddr) (addrs []ma.Multiaddr) {
	host, rest := ma.SplitFirst(addr)
	family, named := families[host.Code()]
	switch {
	case host.Code() == ma.P_DNSADDR: // a list of any addresses, which no node announces
		return nil
	case !named:
		return []ma.Multiaddr{addr}
	}
	ips, _ := net.DefaultResolver.LookupIP(ctx, family, host.Value())
	for _, ip := range ips[:min(len(ips), proof.MaxAddrs)] {
		if start, err := manet.FromIP(ip); err == nil {
			addrs = append(addrs, start.Encapsulate(rest))
		}
	}
	return addrs
}
