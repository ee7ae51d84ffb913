package p2p

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/proof"
)

// connect returns a connection's place at the gate, or nil.
func connect(g *gate, format string, n int) *admission {
	scope, _ := g.OpenConnection(network.DirInbound, false, ma.StringCast(fmt.Sprintf(format, n)))
	a, _ := scope.(*admission)
	return a
}

func TestOneHostCannotTakeEveryConnection(t *testing.T) {
	g := newGate(400, nil, new(flow.Counters))
	var open []*admission
	opens := func(format string, n int) bool {
		a := connect(g, format, n)
		if a != nil {
			open = append(open, a)
		}
		return a != nil
	}
	for i := range 1000 {
		opens("/ip4/8.8.8.8/tcp/%d", 1+i)
		opens("/ip6/2a00:1:2:%x::1/tcp/1", i)
	}
	if len(open) != 267 || !opens("/ip4/9.9.9.9/tcp/%d", 1) {
		t.Fatalf("two hosts have %d connections of 400; want a third each, and room for a third", len(open))
	}
	for opens("/ip4/127.0.0.1/tcp/%d", 1) {
	}
	if len(open) != 400 {
		t.Fatalf("%d connections, want the limit", len(open))
	}
	for _, a := range open {
		a.Done()
	}
	if free := g.connections.Free(); free != 400 {
		t.Fatalf("%d connections are free", free)
	}
}

type closer chan<- int

func (c closer) Close() error { c <- 1; return nil }

func TestIdleStrangersMakeWayAndKnownNodesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		friend := proof.Key{1}
		g := newGate(100, func(id proof.Key) bool { return id == friend }, new(flow.Counters))
		idleClosed, othersClosed := make(chan int, 1000), make(chan int, 1000)
		known, busy := connect(g, "/ip4/9.9.9.%d/tcp/1", 1), connect(g, "/ip4/9.9.9.%d/tcp/1", 2)
		known.makesWay(closer(othersClosed))
		busy.makesWay(closer(othersClosed))
		known.identify(friend)
		for i := range 500 {
			a := connect(g, "/ip6/2a00:1:%x::1/tcp/1", i)
			if a == nil {
				t.Fatalf("newcomer %d was refused", i)
			}
			a.makesWay(closer(idleClosed))
			busy.moved(1000)
			time.Sleep(time.Second / 10)
		}
		if len(idleClosed) != 401 || len(othersClosed) > 0 {
			t.Errorf("%d idle connections were closed, and %d others", len(idleClosed), len(othersClosed))
		}
	})
}

func TestJunkThatComesByARelayIsNotHeldAgainstItsOtherCallers(t *testing.T) {
	for addr, want := range map[string]int{"/ip4/8.8.8.8/tcp/%d": 0, "/ip4/8.8.8.8/tcp/%d/p2p-circuit": 10} {
		synctest.Test(t, func(t *testing.T) {
			h, admitted := &Host{gate: newGate(400, nil, new(flow.Counters))}, 0
			for range 100 {
				h.Suspect(ma.StringCast(fmt.Sprintf(addr, 1)))
			}
			for range 10 {
				if connect(h.gate, addr, 1) != nil {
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
		ip := IP(ma.StringCast(addr))
		if got := site.AccountOf(proof.Key{1}, false, ip) == site.AccountOf(proof.Key{2}, false, ip); got != shared {
			t.Errorf("%s: shared is %v", addr, got)
		}
	}
}
