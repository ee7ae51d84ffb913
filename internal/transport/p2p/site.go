package p2p

import (
	"net/netip"

	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// IP returns the IP address in addr, or the zero address if it has none.
func IP(addr ma.Multiaddr) netip.Addr {
	raw, _ := manet.ToIP(addr)
	ip, _ := netip.AddrFromSlice(raw)
	return ip
}

// CallerIP is like IP, but returns no address for a caller that has come through a relay, since it shows only the relay's.
func CallerIP(addr ma.Multiaddr) netip.Addr {
	if isRelayed(addr) {
		return netip.Addr{}
	}
	return IP(addr)
}
