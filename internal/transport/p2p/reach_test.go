package p2p

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/protocol/autonatv2"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

const testConnections = 200

// startPeer starts a host that listens on loopback and relays for others.
func startPeer(t *testing.T, identity proof.Secret, knows ...proof.Key) (*Host, proof.Contact) {
	h, err := New(Config{
		Identity: identity, Listen: []string{"/ip4/127.0.0.1/tcp/0"}, Relay: true, MaxConnections: testConnections,
		Knows:    func(id proof.Key) bool { return len(knows) > 0 && id == knows[0] },
		Bypassed: func(proof.Key) {}, Counters: new(flow.Counters), Log: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	t.Cleanup(func() { h.Close() })
	return h, proof.Contact{ID: identity.Key(), Addrs: h.Addrs()}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it is not true that", what)
		}
	}
}

func portOf(h *Host) int {
	addr, _ := manet.ToNetAddr(ma.StringCast(h.Addrs()[0]))
	return addr.(*net.TCPAddr).Port
}

func TestStrangersCannotTakeTheDialBacksOfKnownNodes(t *testing.T) {
	friend, _ := startPeer(t, proof.NewSecret())
	server, contact := startPeer(t, proof.NewSecret(), friend.config.Identity.Key())
	// Each stranger leaves requests unfinished, more in all than the library would take in a minute.
	for range maxDialBacks + 8 {
		stranger, _ := startPeer(t, proof.NewSecret())
		must(t, stranger.Dial(contact))
		s, err := stranger.libp2p.NewStream(t.Context(), peerID(contact.ID), autonatv2.DialProtocol)
		must(t, err)
		s.Write([]byte{100})
	}
	eventually(t, "strangers are refused", func() bool { return server.config.Counters[flow.NoHandshake].Load() > 0 })
	if r, err := friend.probe(contact, portOf(friend)); err != nil || r.Reachability != network.ReachabilityPublic {
		t.Fatalf("a known node is told %+v, %v", r, err)
	}
}

func TestNobodyCanHaveAnothersAddressDialledBack(t *testing.T) {
	victim, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skip(err)
	}
	defer victim.Close()
	at, _ := manet.FromNetAddr(victim.Addr())
	_, contact := startPeer(t, proof.NewSecret())
	asker, _ := startPeer(t, proof.NewSecret())
	must(t, asker.Dial(contact))
	asker.nominate(peerID(contact.ID))
	eventually(t, "the request is made", func() bool {
		_, err = asker.autoNAT.GetReachability(t.Context(), []autonatv2.Request{{Addr: at, SendDialData: true}})
		return err != autonatv2.ErrNoPeers
	})
	victim.(*net.TCPListener).SetDeadline(time.Now().Add(50 * time.Millisecond))
	if _, undisturbed := victim.Accept(); err == nil || undisturbed == nil {
		t.Fatalf("the asker was told %v, and the other address saw %v", err, undisturbed)
	}
}

func TestConnectionThatAStrangerHasUsDialTakesAStrangersPlace(t *testing.T) {
	hidden, _ := startPeer(t, proof.NewSecret())
	_, stranger := startPeer(t, proof.NewSecret())
	p := puncher{hidden.libp2p, hidden, make(chan struct{}, 1)}
	must(t, p.Connect(context.Background(), peer.AddrInfo{ID: peerID(stranger.ID), Addrs: parseAddrs(stranger.Addrs)}))
	if free := hidden.gate.connections.Free(); free != testConnections-1 {
		t.Fatalf("%d of %d places are free", free, testConnections)
	}
}

// Any other kind of address would be dialled in another form than the gate is told of, or stand for many,
// or have the library send packets there for five seconds.
func TestAStrangerCanHaveUsDialOnlyOnePlainAddress(t *testing.T) {
	hidden, _ := startPeer(t, proof.NewSecret())
	p := puncher{hidden.libp2p, hidden, make(chan struct{}, 1)}
	for _, form := range []string{"/dns4/localhost/tcp/%[1]d", "/ip4/127.0.0.1/tcp/%[1]d/p2p/%[2]s"} {
		host, stranger := startPeer(t, proof.NewSecret())
		id := peerID(stranger.ID)
		p.Connect(t.Context(), peer.AddrInfo{ID: id, Addrs: parseAddrs([]string{fmt.Sprintf(form, portOf(host), id)})})
		if held := testConnections - hidden.gate.connections.Free(); held != hidden.Connections() {
			t.Errorf("%s: %d connections hold %d places", form, hidden.Connections(), held)
		}
	}

	victim, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	defer victim.Close()
	at, _ := manet.FromNetAddr(victim.LocalAddr())
	p.Connect(network.WithSimultaneousConnect(t.Context(), false, "test"),
		peer.AddrInfo{ID: peerID(proof.NewSecret().Key()), Addrs: []ma.Multiaddr{at.Encapsulate(ma.StringCast("/quic-v1"))}})
	victim.SetDeadline(time.Now().Add(50 * time.Millisecond))
	if _, _, err := victim.ReadFrom(make([]byte, 1)); err == nil {
		t.Error("a stranger has had packets sent to another's UDP port")
	}
}

func TestKnownNodeThatComesByLibp2pTakesNoStrangersPlace(t *testing.T) {
	friend, _ := startPeer(t, proof.NewSecret())
	server, contact := startPeer(t, proof.NewSecret(), friend.config.Identity.Key())
	must(t, friend.Dial(contact))
	eventually(t, "every stranger's place is free", func() bool {
		return server.Connections() == 1 && server.gate.connections.Free() == testConnections
	})
}

// A command that has its answer closes its host, often just as a hole is being punched.
func TestHostClosesAtOnceAndSafelyWhileItDials(t *testing.T) {
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer mute.Close()
	at, _ := manet.FromNetAddr(mute.Addr())
	for i := range 200 {
		h, err := New(Config{Identity: proof.NewSecret(), Log: slog.New(slog.DiscardHandler)})
		must(t, err)
		var dials sync.WaitGroup
		for range 8 {
			dials.Go(func() { h.Dial(proof.Contact{ID: proof.NewSecret().Key(), Addrs: []string{at.String()}}) })
		}
		time.Sleep(time.Duration(i) * time.Microsecond)
		began := time.Now()
		must(t, h.Close())
		if dials.Wait(); time.Since(began) > dialTimeout/2 {
			t.Fatal("the dials ran until they timed out")
		}
	}
}

// A stallingTransport claims every address, but only once it has been released.
type stallingTransport struct {
	transport.Transport
	asked    func()
	released chan struct{}
}

func (s *stallingTransport) CanDial(ma.Multiaddr) bool { s.asked(); <-s.released; return true }
func (s *stallingTransport) Protocols() []int          { return []int{ma.P_UDP} }
func (s *stallingTransport) Proxy() bool               { return true }

// On a starved machine, the swarm may still be choosing a dial's addresses after dialTimeout. Closing it then can panic.
func TestHostClosesSafelyWhileADialIsStalled(t *testing.T) {
	t.Parallel()
	h, err := New(Config{Identity: proof.NewSecret(), Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	stalled, asked := context.WithCancel(t.Context())
	stalling := &stallingTransport{asked: asked, released: make(chan struct{})}
	must(t, h.swarm.AddTransport(stalling))
	id := peerID(proof.NewSecret().Key())
	h.swarm.Peerstore().AddAddr(id, ma.StringCast("/ip4/127.0.0.1/udp/1"), time.Hour)
	ended := make(chan error, 1)
	go func() { ended <- h.dialUnrelayed(t.Context(), h.swarm, id) }()
	<-stalled.Done()
	select {
	case err := <-ended:
		t.Errorf("the dial was abandoned, so Close would not have waited for the swarm: %v", err)
	case <-time.After(dialTimeout + time.Second/4):
	}
	close(stalling.released)
	must(t, h.Close())
}
