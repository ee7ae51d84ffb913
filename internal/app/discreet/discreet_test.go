package discreet

import (
	"testing"

	"lanternpost.org/lanternpost/proof"
)

func TestNoAddressStaysInAnError(t *testing.T) {
	for words, want := range map[string]string{
		"dial tcp 192.0.2.7:8641: refused":            "dial tcp (an address): refused",
		"write udp [2001:db8::7]:8641: no route":      "write udp (an address): no route",
		"tried [/dns4/ann.example/tcp/8641] in vain":  "tried [(an address)] in vain",
		"lookup ann.example: no such host":            "(an address) no such host",
		"revision 12.7 of maps[1:2] is not confirmed": "revision 12.7 of maps[1:2] is not confirmed",
	} {
		if got := Text(words); got != want {
			t.Errorf("%q becomes %q", words, got)
		}
	}
}

func TestOnlySeedsOnLoopbackStayInAGenesis(t *testing.T) {
	g := &proof.Genesis{Seeds: []proof.Contact{
		{ID: proof.Key{1}, Addrs: []string{"/ip4/127.0.0.1/tcp/1", "/ip4/192.0.2.7/tcp/1"}},
		{ID: proof.Key{2}, Addrs: []string{"/dns/localhost.example/tcp/1"}},
		{ID: proof.Key{3}, Addrs: []string{"/ip4/127.0.0.1/tcp/1"}},
	}}
	if got := Genesis(g).Seeds; len(got) != 1 || got[0].ID != (proof.Key{3}) || g.Seeds[0].ID != (proof.Key{1}) {
		t.Errorf("%v are left of %v", got, g.Seeds)
	}
}
