package wire

import (
	"net/netip"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Vouch](216, Read, small)
	define[Vouched](217, Read, small)
}

// Vouch asks a steward to sign that the sender receives what is sent to its address. The reply is Vouched.
// It goes to that address, sealed to the sender's key, so a sender who has forged the address never sees it.
type Vouch struct {
	// Addr is not sent. The receiver's transport sets it to where the datagram came from.
	Addr netip.Addr
}

func (m *Vouch) Code(*codec.Coder) {}

// Vouched is a voucher, and the address that it is for.
type Vouched struct {
	Addr [16]byte
	Voucher
}

func (m *Vouched) Code(c *codec.Coder) {
	c.Fixed(m.Addr[:])
	m.Voucher.Code(c)
}

// A Voucher is one steward's signature on a caller's identity and address.
type Voucher struct {
	Seat      uint8 // in the council
	Expires   proof.Time
	Signature proof.Signature
}

func (v *Voucher) Code(c *codec.Coder) {
	codec.Uint(c, &v.Seat)
	codec.Uint(c, &v.Expires)
	c.Fixed(v.Signature[:])
}

// A Pass is the vouchers of more stewards than can be lying, in the order of their seats.
type Pass []Voucher

func (p *Pass) Code(c *codec.Coder) { codec.List(c, (*[]Voucher)(p), proof.MaxSigners) }
