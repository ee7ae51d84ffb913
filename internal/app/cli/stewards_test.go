package cli

import (
	"errors"
	"fmt"
	"net"
	"reflect"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

func TestAStewardsAddressesAreChecked(t *testing.T) {
	id := proof.NewSecret().Key()
	parse := func(forPeers, forStewards string) (proof.Council, error) {
		return councilFlag{[]string{fmt.Sprintf("%v,%s,%s", id, forPeers, forStewards)}}.council()
	}
	clean, err := parse("a.example:4640", "a.example:4641")
	if spaced, _ := parse(" a.example:4640 ", " a.example:4641\r"); err != nil || !reflect.DeepEqual(spaced, clean) {
		t.Errorf("with spaces it is %v, and without %v (%v)", spaced, clean, err)
	}
	for addr, sound := range map[string]bool{
		"192.0.2.1:1": true, "[2001:db8::1]:65535": true, "localhost:1": true, "node_1.example.:1": true, "1.xn--p1ai:1": true,
		"a.example": false, "a.example:": false, "a.example:0": false, "a.example:65536": false, "a.example:http": false, "a.example: 1": false,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "2001:db8::1:1": false, "192.0.2:1": false, "192.0.2.256:1": false,
		"a example:1": false, "a..example:1": false, "tcp://a.example:1": false, "me@a.example:1": false, "bücher.example:1": false,
	} {
		for _, pair := range [][2]string{{addr, "b.example:2"}, {"b.example:2", addr}} {
			if _, err := parse(pair[0], pair[1]); sound && err != nil || !sound && !errors.Is(err, client.ErrBadInput) {
				t.Errorf("%q: %v", pair, err)
			}
		}
	}
}

func TestAStewardListensOnBothFamiliesByDefault(t *testing.T) {
	want := []string{"0.0.0.0:4640"}
	if l, err := net.Listen("tcp6", "[::1]:0"); err == nil {
		l.Close()
		want = append(want, "[::]:4640")
	}
	for _, addr := range want {
		if !slices.Contains(stewardListen(), addr) {
			t.Errorf("it listens on %v, without %s", stewardListen(), addr)
		}
	}
}
