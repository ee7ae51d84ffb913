package p2p

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/libp2p/go-libp2p/core/network"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/proof"
)

func TestOneHostCannotTakeEveryConnection(t *testing.T) {
	g := newGate(400)
	var open []network.ConnManagementScope
	connect := func(format string, n int) bool {
		scope, err := g.OpenConnection(network.DirInbound, false, ma.StringCast(fmt.Sprintf(format, n)))
		if err == nil {
			open = append(open, scope)
		}
		return err == nil
	}
	for i := range 1000 {
		connect("/ip4/8.8.8.8/tcp/%d", 1+i)
		connect("/ip6/2a00:1:2:%x::1/tcp/1", i)
	}
	if len(open) != 300 || !connect("/ip4/9.9.9.9/tcp/%d", 1) {
		t.Fatalf("two hosts have %d connections of 400; want 300, and room for a third", len(open))
	}
	for connect("/ip4/127.0.0.1/tcp/%d", 1) {
	}
	if len(open) != 400 {
		t.Fatalf("%d connections, want the limit", len(open))
	}
	for _, scope := range open {
		scope.Done()
	}
	if g.connections != 0 || len(g.bySite) != 0 {
		t.Fatalf("%d connections and %d sites remembered", g.connections, len(g.bySite))
	}
}

func TestJunkThatComesByARelayIsNotHeldAgainstItsOtherCallers(t *testing.T) {
	for addr, want := range map[string]int{"/ip4/8.8.8.8/tcp/1": 1, "/ip4/8.8.8.8/tcp/1/p2p-circuit": 10} {
		synctest.Test(t, func(t *testing.T) {
			h, admitted := &Host{gate: newGate(400)}, 0
			h.Suspect(ma.StringCast(addr))
			for range 10 {
				if _, err := h.gate.OpenConnection(network.DirInbound, false, ma.StringCast(addr)); err == nil {
					admitted++
				}
			}
			if admitted != want {
				t.Errorf("%s: %d were admitted, want %d", addr, admitted, want)
			}
		})
	}
}

func TestIdentitiesAtOnePublicAddressShareAnAccount(t *testing.T) {
	for addr, shared := range map[string]bool{
		"/ip4/8.8.8.8/tcp/1": true, "/ip6/2a00::1/udp/1/quic-v1": true, "/ip4/127.0.0.1/tcp/1": false, "/ip4/10.0.0.1/tcp/1": false,
	} {
		if got := AccountOf(proof.Key{1}, IP(ma.StringCast(addr))) == AccountOf(proof.Key{2}, IP(ma.StringCast(addr))); got != shared {
			t.Errorf("%s: shared is %v", addr, got)
		}
	}
}
