package pass_test

import (
	"net/netip"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/common/pass"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

var (
	reader       = proof.Key{1}
	home, victim = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
)

func vouch(t *testing.T, net *prooftest.Network, seat int, at netip.Addr, now time.Time) *wire.Vouched {
	reply, err := pass.Vouch(net.Verifier(), net.Stewards[seat], reader, &wire.Vouch{Addr: at}, now)
	if err != nil {
		t.Fatal(err)
	}
	return reply
}

func TestAPassIsGoodForOneBearerAtOneAddressAndNoOneStewardCanMakeIt(t *testing.T) {
	net := prooftest.New(5, 7)
	now := net.Now.Std()
	first, second := vouch(t, net, 0, home, now).Voucher, vouch(t, net, 1, home, now.Add(time.Hour)).Voucher
	if until := pass.Check(net.Verifier(), reader, home, codec.Encode(&wire.Pass{first, second})); !until.Equal(now.Add(pass.Life)) {
		t.Errorf("a good pass holds until %v", until)
	}
	prolonged, reseated := first, first
	prolonged.Expires++
	reseated.Seat = 200
	for name, c := range map[string]struct {
		bearer proof.Key
		at     netip.Addr
		pass   wire.Pass
	}{
		"another bearer":    {proof.Key{2}, home, wire.Pass{first, second}},
		"another address":   {reader, victim, wire.Pass{first, second}},
		"one steward":       {reader, home, wire.Pass{first}},
		"one steward twice": {reader, home, wire.Pass{first, first}},
		"prolonged":         {reader, home, wire.Pass{prolonged, second}},
		"no such seat":      {reader, home, wire.Pass{second, reseated}},
	} {
		if !pass.Check(net.Verifier(), c.bearer, c.at, codec.Encode(&c.pass)).IsZero() {
			t.Errorf("accepted: %s", name)
		}
	}
}

func TestALyingStewardCannotSpoilAPass(t *testing.T) {
	net := prooftest.New(5, 7)
	now := net.Now.Std()
	forged := vouch(t, net, 0, home, now)
	forged.Signature[0] ^= 1
	for name, lie := range map[string]*wire.Vouched{
		"a bad signature":   forged,
		"another address":   vouch(t, net, 0, victim, now),
		"about to expire":   vouch(t, net, 0, home, now.Add(time.Second-pass.Life)),
		"another's voucher": vouch(t, net, 1, home, now),
	} {
		link := rpctest.NewLink(now, time.Minute, func(to proof.Contact, _ wire.Message) (wire.Message, time.Duration) {
			if seat := net.Verifier().Council().Seat(to.ID); seat > 0 {
				return vouch(t, net, seat, home, now), time.Duration(seat) * time.Millisecond
			}
			return lie, 0
		})
		p, err := pass.Obtain(link, net.Verifier(), reader)
		if until := pass.Check(net.Verifier(), reader, home, codec.Encode(&p)); err != nil || !until.Equal(now.Add(pass.Life)) {
			t.Errorf("%s: the pass holds until %v: %v", name, until, err)
		}
	}
}
