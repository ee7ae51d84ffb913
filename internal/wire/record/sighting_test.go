package record

import (
	"net/netip"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
)

func TestOnlyAPublicAddressHasARange(t *testing.T) {
	for addr, want := range map[string]string{
		"11.22.33.44": "11.22.0.0/16", "::ffff:11.22.1.1": "11.22.0.0/16", "2a01:4f8:1::1": "2a01:4f8::/32",
		"127.0.0.1": "", "127.9.0.1": "", "::1": "", "10.1.2.3": "", "192.168.1.1": "", "100.64.0.1": "", "198.19.0.1": "", "fe80::1%eth0": "", "fd00::1": "", "": "",
	} {
		ip, _ := netip.ParseAddr(addr)
		if r := RangeOf(ip); r.String() != want || (r == 0) != (want == "") {
			t.Errorf("%q is in %q, want %q", addr, r, want)
		}
	}
}

func TestAnOffersRegionIsSignedAndHasOneEncoding(t *testing.T) {
	plain := Offer{For: ForPeers, Uses: 1}
	north, got := plain, Offer{}
	north.Region = "north"
	if err := codec.Decode(codec.Encode(&north), &got); err != nil || got != north {
		t.Errorf("%+v, %v", got, err)
	}
	moved := token.Invitation
	if moved.Region = "north"; moved.Check(net.Genesis, ForPeers) == nil {
		t.Error("a region can be added to an invitation")
	}
	empty := append(codec.Encode(&plain), 0)
	if empty[0] |= byte(withRegion); codec.Decode(empty, &got) == nil {
		t.Error("an empty region has a second encoding")
	}
}
