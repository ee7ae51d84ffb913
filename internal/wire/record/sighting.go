package record

import (
	"encoding/binary"
	"net/netip"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// An AddrRange is a /16 of IPv4 or a /32 of IPv6, which is about what one ISP is given at a time. Zero is none.
type AddrRange uint64

const rangeOfIPv4, rangeOfIPv6 AddrRange = 4 << 32, 6 << 32

// unrouted are shared by carriers' NATs or set aside for tests and examples, and are as private as the private ranges.
var unrouted = []netip.Prefix{
	netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("2001:db8::/32"),
	netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("198.51.100.0/24"), netip.MustParsePrefix("203.0.113.0/24"),
}

// RangeOf returns the range of a public address. Any other has none: it may be a proxy's, or a whole lab's.
func RangeOf(ip netip.Addr) AddrRange {
	if ip = ip.Unmap(); !ip.IsGlobalUnicast() || ip.IsPrivate() {
		return 0
	}
	for _, prefix := range unrouted {
		if prefix.Contains(ip) {
			return 0
		}
	}
	start := AddrRange(binary.BigEndian.Uint32(ip.AsSlice()))
	if ip.Is4() {
		return rangeOfIPv4 | start&^0xffff
	}
	return rangeOfIPv6 | start
}

// String returns r as a prefix, or nothing if it is none.
func (r AddrRange) String() string {
	var start [16]byte
	binary.BigEndian.PutUint32(start[:], uint32(r))
	switch r >> 32 << 32 {
	case rangeOfIPv4:
		return netip.PrefixFrom(netip.AddrFrom4([4]byte(start[:])), 16).String()
	case rangeOfIPv6:
		return netip.PrefixFrom(netip.AddrFrom16(start), 32).String()
	}
	return ""
}

// KindSightings is for stewards.
const KindSightings Kind = 91

// MaxSightings keeps a steward that sends one list in each heartbeat to 4 KB a second, in the public timing.
const MaxSightings = 512

// Sightings says from where one steward gets some peers' heartbeats.
type Sightings struct{ Peers []Sighting }

func (*Sightings) Kind() Kind            { return KindSightings }
func (b *Sightings) Code(c *codec.Coder) { codec.List(c, &b.Peers, MaxSightings) }

// A Sighting is one peer's.
type Sighting struct {
	Peer  proof.Key
	Range AddrRange
}

func (s *Sighting) Code(c *codec.Coder) {
	s.Peer.Code(c)
	codec.Uint(c, &s.Range)
}
