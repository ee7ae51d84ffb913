package record

import (
	"cmp"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// A Breadth is a part of the id space, counted in the longest prefixes that there can be.
type Breadth int

// Fraction returns the part of all blocks that lies in b.
func (b Breadth) Fraction() float64 { return float64(b) / (1 << proof.MaxPrefixBits) }

// A PeerShare is what the ledger has placed on one peer.
type PeerShare struct {
	VouchedBytes  int64   // by its invitation
	Seats, Behind int     // all of them, and those that it says it is still copying
	Held, Due     Breadth // what its seats cover, and what they should by its capacity

	// These, with its operator, bear on which seats it gets.
	Region string
	Range  AddrRange
}

func (s *PeerShare) Code(c *codec.Coder) {
	codec.Uint(c, &s.VouchedBytes)
	codec.Uint(c, &s.Seats)
	codec.Uint(c, &s.Behind)
	codec.Uint(c, &s.Held)
	codec.Uint(c, &s.Due)
	c.String(&s.Region, MaxRegionBytes)
	codec.Uint(c, &s.Range)
}

// CountedCapacity is what p's inviter has vouched for, or less if p says that it has less.
func (p *Peer) CountedCapacity(vouchedBytes int64) int64 {
	return min(vouchedBytes, cmp.Or(p.Capacity, vouchedBytes))
}
