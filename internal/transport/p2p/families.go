package p2p

import (
	"slices"
	"strings"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/proof"
)

// A survey finds out about the family of the connections that it uses. That should be IPv4, which is
// where NAT is, and which is all that many callers have. This file is what nodes with both families need for that.

func isIPv4(addr ma.Multiaddr) bool { return len(addr) > 0 && addr[0].Code() == ma.P_IP4 }
func isIPv6(addr ma.Multiaddr) bool { return len(addr) > 0 && addr[0].Code() == ma.P_IP6 }

// otherFamily returns the first of addrs that is not of the family of first, and can be used from as far away, or nil.
func otherFamily(first ma.Multiaddr, addrs []ma.Multiaddr) ma.Multiaddr {
	for _, addr := range addrs {
		if (isIPv4(first) && isIPv6(addr) || isIPv6(first) && isIPv4(addr)) && reach(addr[:1]) <= reach(first[:1]) {
			return addr
		}
	}
	return nil
}

// withIPv4First returns contacts in their order, except that those which only IPv6 would reach come last.
func withIPv4First(contacts []proof.Contact) []proof.Contact {
	var first, last []proof.Contact
	for _, c := range contacts {
		if lacksIPv4(c) {
			last = append(last, c)
		} else {
			first = append(first, c)
		}
	}
	return append(first, last...)
}

// countIPv4 returns how many of contacts IPv4 would reach.
func countIPv4(contacts []proof.Contact) int {
	return len(slices.DeleteFunc(slices.Clone(contacts), lacksIPv4))
}

func lacksIPv4(c proof.Contact) bool {
	if len(c.Addrs) == 0 || !strings.HasPrefix(c.Addrs[0], "/ip6/") { // a node lists its farthest address first
		return false
	}
	addrs := parseAddrs(c.Addrs)
	return len(addrs) > 0 && isIPv6(addrs[0]) && otherFamily(addrs[0], addrs) == nil
}

// dialIPv4First gives IPv4 the head start that libp2p would give IPv6.
func dialIPv4First(addrs []ma.Multiaddr) []network.AddrDelay {
	unrelayedIPv4 := func(addr ma.Multiaddr) bool { return isIPv4(addr) && !isRelayed(addr) }
	if !slices.ContainsFunc(addrs, unrelayedIPv4) {
		return swarm.DefaultDialRanker(addrs)
	}
	later := swarm.DefaultDialRanker(slices.DeleteFunc(slices.Clone(addrs), func(addr ma.Multiaddr) bool { return !isIPv6(addr) }))
	for i := range later {
		later[i].Delay += swarm.PublicTCPDelay
	}
	return append(swarm.DefaultDialRanker(slices.DeleteFunc(slices.Clone(addrs), isIPv6)), later...)
}

// whileHidden returns what a hidden host announces. Those of its own addresses that are public IPv6 ones may be open all the same.
func whileHidden(circuits, own []ma.Multiaddr) []ma.Multiaddr {
	return slices.Concat(circuits, slices.DeleteFunc(own, func(addr ma.Multiaddr) bool { return !isIPv6(addr) || !manet.IsPublicAddr(addr) }))
}
