// Package pass lets a reader prove its address once, to the stewards, and not to every peer that it asks.
//
// A peer must not send a block to an address that may be forged, or it would be an amplifier for floods. To
// check the address by itself takes a round trip. A pass saves that: it is the word of more stewards than can
// be lying that some identity receives what is sent to some address.
//
// It names the identity because every peer gets to see it, and a liar could otherwise use it against its bearer.
// It bears on speed alone. A reader without one is asked for a cookie, and gets the same bytes a round trip later.
package pass

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// Life is short beside the day for which homes commonly keep an address. If two million
	// readers each renew their passes when half of it is gone, a steward signs 185 a second.
	Life = 6 * time.Hour
	// timeout allows for the longest round trip on earth, and two packets lost.
	timeout = 2 * time.Second
)

// A statement is what a steward signs.
type statement struct {
	network proof.Hash
	bearer  proof.Key
	addr    [16]byte
	expires proof.Time
}

func (s *statement) Code(c *codec.Coder) {
	s.network.Code(c)
	s.bearer.Code(c)
	c.Fixed(s.addr[:])
	codec.Uint(c, &s.expires)
}

func digest(v *proof.Verifier, bearer proof.Key, addr [16]byte, expires proof.Time) proof.Hash {
	return proof.Digest("pass", &statement{v.Genesis().Network, bearer, addr, expires})
}

// Vouch is a steward's answer to a request from bearer.
func Vouch(v *proof.Verifier, steward proof.Secret, bearer proof.Key, request *wire.Vouch, now time.Time) (*wire.Vouched, error) {
	seat := v.Council().Seat(steward.Key())
	if seat < 0 || !request.Addr.IsValid() {
		return nil, fmt.Errorf("%w: only a seated steward vouches, and only by datagram", wire.ErrUnsupported)
	}
	addr, expires := request.Addr.As16(), proof.At(now.Add(Life))
	signature := steward.Sign(digest(v, bearer, addr, expires))
	return &wire.Vouched{Addr: addr, Voucher: wire.Voucher{Seat: uint8(seat), Expires: expires, Signature: signature}}, nil
}

func signed(v *proof.Verifier, bearer proof.Key, addr [16]byte, voucher wire.Voucher) bool {
	stewards := v.Council()
	return int(voucher.Seat) < len(stewards) && stewards[voucher.Seat].ID.Signed(digest(v, bearer, addr, voucher.Expires), voucher.Signature)
}

// Check returns until when an encoded pass vouches for bearer at an address, or the zero time if it never did.
func Check(v *proof.Verifier, bearer proof.Key, at netip.Addr, encoded []byte) time.Time {
	var p wire.Pass
	if codec.Decode(encoded, &p) != nil || len(p) != v.Council().Faults()+1 {
		return time.Time{}
	}
	for i, voucher := range p {
		if i > 0 && voucher.Seat <= p[i-1].Seat || !signed(v, bearer, at.As16(), voucher) {
			return time.Time{}
		}
	}
	return Expires(p)
}

// Expires returns when the first of a pass's vouchers does, or the zero time if it has none.
func Expires(p wire.Pass) (first time.Time) {
	for i, voucher := range p {
		if at := voucher.Expires.Std(); i == 0 || at.Before(first) {
			first = at
		}
	}
	return first
}

// Obtain asks every steward, and returns a pass as soon as enough of them have vouched for the same address.
func Obtain(link rpc.Link, v *proof.Verifier, self proof.Key) (wire.Pass, error) {
	stewards, request := v.Council(), new(wire.Vouch)
	for _, s := range stewards {
		link.Ask(s.Contact, request, timeout)
	}
	byAddr := make(map[[16]byte]wire.Pass)
	for until := link.Now().Add(timeout); link.Waiting() > 0; {
		a, ok := link.Next(until)
		if !ok {
			break
		}
		// A liar could spoil the pass with a voucher that is about to expire.
		reply, err := rpc.As[*wire.Vouched](a)
		if err != nil || int(reply.Seat) != stewards.Seat(a.From.ID) || reply.Expires.Std().Sub(link.Now()) < Life*3/4 || !signed(v, self, reply.Addr, reply.Voucher) {
			continue
		}
		p := append(byAddr[reply.Addr], reply.Voucher)
		if byAddr[reply.Addr] = p; len(p) > stewards.Faults() {
			slices.SortFunc(p, func(a, b wire.Voucher) int { return int(a.Seat) - int(b.Seat) })
			return p, nil
		}
	}
	return nil, fmt.Errorf("%w: fewer than %d stewards vouched for this address", rpc.ErrUnreachable, stewards.Faults()+1)
}
