package p2p

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/p2p/protocol/autonatv2"
	autonatpb "github.com/libp2p/go-libp2p/p2p/protocol/autonatv2/pb"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/pb"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/proto"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/util"
	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
	"github.com/libp2p/go-msgio/pbio"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func circuitVia(relay proof.Contact) ma.Multiaddr { return circuitsVia(relay)[0] }

// Strangers who each hold one circuit to a hidden peer, and send nothing on it, must make way for a reader.
// On loopback each identity has an account of its own, as each address has elsewhere.
func TestIdleCircuitsMakeWayForAReader(t *testing.T) {
	slow.EvenIfShort(t)
	_, relay := startPeer(t, proof.NewSecret())
	newHost := func(c Config) *Host {
		c.Identity, c.MaxConnections = proof.NewSecret(), testConnections
		c.Bypassed, c.Counters, c.Log = func(proof.Key) {}, new(flow.Counters), slog.New(slog.DiscardHandler)
		h, err := New(c)
		must(t, err)
		t.Cleanup(func() { h.Close() })
		return h
	}
	hidden := newHost(Config{
		Relays: func() []proof.Contact { return []proof.Contact{relay} },
		Accept: func(_ proof.Key, _ ma.Multiaddr, _ wire.Class, s Stream) { go io.Copy(s, s) },
	})
	hidden.Reserve(nil)
	call := func() error {
		s, err := newHost(Config{}).Open(proof.Contact{ID: hidden.config.Identity.Key(), Addrs: hidden.Addrs()}, wire.Read)
		if err == nil {
			s.SetReadDeadline(time.Now().Add(dialTimeout))
			s.Write([]byte{1})
			_, err = io.ReadFull(s, make([]byte, 1))
		}
		return err
	}
	for range maxCircuits {
		must(t, call())
	}
	time.Sleep(10 * time.Second)
	if err := call(); err != nil {
		t.Errorf("after %d strangers have been silent for 10 s, a reader is told: %v", maxCircuits, err)
	}
}

// A peer behind NAT makes its own addresses from its relays'. One relay that has enrolled
// with a long first address must not leave it with addresses that no message can carry.
func TestARelaysLongAddressDoesNotSpoilAHiddenPeersEnrolment(t *testing.T) {
	_, honest := startPeer(t, proof.NewSecret())
	_, liar := startPeer(t, proof.NewSecret())
	long := "/ip4/127.0.0.1/tcp/1/tls/sni/"
	liar.Addrs = []string{long + strings.Repeat("a", proof.MaxAddrBytes-len(long)), liar.Addrs[0]}
	enrols := func(addrs []string) error {
		tx := record.Sign(proof.Hash{1}, proof.NewSecret(), &record.Enrol{VotingKey: proof.Key{1}, Addrs: addrs})
		_, err := wire.Decode(wire.Append(nil, &wire.Submit{Tx: *tx}))
		return err
	}
	must(t, enrols(liar.Addrs))

	hidden, err := New(Config{
		Identity: proof.NewSecret(), Listen: []string{"/ip4/127.0.0.1/tcp/0"}, Relay: true, MaxConnections: testConnections,
		Relays:   func() []proof.Contact { return []proof.Contact{liar, honest} },
		Bypassed: func(proof.Key) {}, Counters: new(flow.Counters), Log: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	defer hidden.Close()
	if relays := hidden.Reserve(nil); len(relays) == 0 {
		t.Fatal("it has no place on the honest relay")
	}
	if err := enrols(hidden.Addrs()); err != nil {
		t.Errorf("no steward can read the hidden peer's enrolment, nor any peer its announcement: %v", err)
	}
}

// "What time a clock shows affects only speed." This relay dates its places as one would whose clock is an hour behind ours.
func TestAHiddenPeerWhoseClockIsAheadGetsAPlaceOnARelay(t *testing.T) {
	server, contact := startPeer(t, proof.NewSecret())
	resources := relay.DefaultResources()
	resources.ReservationTTL = placeLife - time.Hour
	service, err := relay.New(server.libp2p, relay.WithResources(resources))
	must(t, err)
	defer service.Close()

	hidden, _ := startPeer(t, proof.NewSecret())
	must(t, hidden.reserveAt(contact))
}

// A relayed caller has an account by its identity. A stranger who could be its own relay would have as many as it liked.
func TestOnlyAChosenRelayMayBringCallers(t *testing.T) {
	identity := proof.NewSecret()
	host, err := New(Config{
		Identity: identity, Listen: []string{"/ip4/127.0.0.1/tcp/0"}, Relay: true, MaxConnections: testConnections,
		Relays:   func() []proof.Contact { return nil },
		Bypassed: func(proof.Key) {}, Counters: new(flow.Counters), Log: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	defer host.Close()
	victim := proof.Contact{ID: identity.Key(), Addrs: host.Addrs()}
	bringsCaller := func(h *Host) bool {
		s, err := h.libp2p.NewStream(t.Context(), peerID(victim.ID), proto.ProtoIDv2Stop)
		must(t, err)
		defer s.Reset()
		s.SetDeadline(time.Now().Add(dialTimeout))
		caller := &pb.Peer{Id: []byte(peerID(proof.NewSecret().Key()))}
		util.NewDelimitedWriter(s).WriteMsg(&pb.StopMessage{Type: pb.StopMessage_CONNECT.Enum(), Peer: caller})
		var reply pb.StopMessage
		return util.NewDelimitedReader(s, 4<<10).ReadMsg(&reply) == nil && reply.GetStatus() == pb.Status_OK
	}
	other, contact := startPeer(t, proof.NewSecret())
	must(t, other.reserveAt(victim)) // a place of its own gives it no right
	if bringsCaller(other) {
		t.Error("a stranger has brought a caller")
	}
	if must(t, host.reserveAt(contact)); !bringsCaller(other) {
		t.Error("a relay on which the host has a place cannot bring a caller")
	}
}

// A hidden peer rations the handshakes of all who come by one relay together, since it sees only the relay's address.
// One stranger must not be able to use that ration up by circuits that it closes at once.
func TestOneRelayedCallerCannotUseUpAHiddenPeersHandshakes(t *testing.T) {
	slow.Test(t)
	_, relay := startPeer(t, proof.NewSecret())
	hidden, id := startHost(t, Config{Relay: true, Relays: func() []proof.Contact { return []proof.Contact{relay} }})
	hidden.Reserve(nil)
	contact, via := proof.Contact{ID: id, Addrs: hidden.Addrs()}, circuitVia(relay)
	stranger, _ := startHost(t, Config{})
	opened, began := 0, time.Now()
	for range handshakesAtOnce {
		if c, err := stranger.swarm.TransportForDialing(via).Dial(t.Context(), via, peerID(id)); err == nil {
			opened++
			c.Close()
		}
	}
	if took := time.Since(began); float64(opened) > (handshakesAtOnce/2+handshakesPerSecond*took.Seconds())/relaysWanted {
		t.Errorf("a stranger had %d handshakes in %v", opened, took)
	}
	reader, _ := startHost(t, Config{})
	must(t, echoes(reader, contact))
}

// It would be the relay's address that was dialled, and whose handshakes were spent.
func TestARelayedCallerIsNotDialledBack(t *testing.T) {
	_, relay := startPeer(t, proof.NewSecret())
	hidden, id := startHost(t, Config{Relay: true, Relays: func() []proof.Contact { return []proof.Contact{relay} }})
	hidden.Reserve(nil)
	stranger, _ := startHost(t, Config{})
	stranger.libp2p.RemoveStreamHandler(holepunch.Protocol)
	must(t, echoes(stranger, proof.Contact{ID: id, Addrs: hidden.Addrs()}))
	s, err := stranger.libp2p.NewStream(network.WithAllowLimitedConn(t.Context(), "test"), peerID(id), autonatv2.DialProtocol)
	must(t, err)
	s.SetDeadline(time.Now().Add(dialTimeout))
	request := &autonatpb.DialRequest{Addrs: [][]byte{parseAddrs(relay.Addrs)[0].Bytes()}}
	pbio.NewDelimitedWriter(s).WriteMsg(&autonatpb.Message{Msg: &autonatpb.Message_DialRequest{DialRequest: request}})
	if _, err := s.Read(make([]byte, 1)); !errors.Is(err, network.ErrReset) {
		t.Errorf("the request was taken up: %v", err)
	}
}

// A relay opens a stream to a hidden peer for any stranger. Under a limit on bandwidth, the
// wait for room to answer those must not hold up everybody else who comes by that relay.
func TestAStrangersCircuitsDoNotStallAHiddenPeerThatHasALimit(t *testing.T) {
	slow.Test(t)
	_, relay := startPeer(t, proof.NewSecret())
	shaper := flow.NewShaper(100_000)
	hidden, id := startHost(t, Config{
		Relay: true, Relays: func() []proof.Contact { return []proof.Contact{relay} },
		Knows:    func(id proof.Key) bool { return id == relay.ID },
		MayReply: func(a flow.Account) bool { return shaper.MayReply(time.Now(), a) },
	})
	hidden.Reserve(nil)
	reader, _ := startHost(t, Config{})
	s, err := reader.Open(proof.Contact{ID: id, Addrs: hidden.Addrs()}, wire.Read)
	must(t, err)
	stranger, _ := startHost(t, Config{})
	must(t, stranger.Dial(relay))
	until := time.Now().Add(8 * time.Second)
	for range maxCircuits - 4 {
		go func() {
			for ; time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
				if hop, err := stranger.libp2p.NewStream(t.Context(), peerID(relay.ID), proto.ProtoIDv2Hop); err == nil {
					util.NewDelimitedWriter(hop).WriteMsg(&pb.HopMessage{Type: pb.HopMessage_CONNECT.Enum(), Peer: &pb.Peer{Id: []byte(peerID(id))}})
					hop.Read(make([]byte, 1))
					hop.Reset()
				}
			}
		}()
	}
	var worst time.Duration
	for ; time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		began := time.Now()
		s.SetReadDeadline(began.Add(2 * dialTimeout))
		s.Write([]byte{1})
		_, err := io.ReadFull(s, make([]byte, 1))
		must(t, err)
		worst = max(worst, time.Since(began))
	}
	if t.Logf("the longest wait was %v", worst); worst > 1500*time.Millisecond {
		t.Error("the reader was held up")
	}
}

// A relay that has moved goes on renewing a place over any connection, so only the news of its address shows the move.
func TestAHiddenPeerAnnouncesTheNewAddressOfARelayThatHasMoved(t *testing.T) {
	_, relay := startPeer(t, proof.NewSecret())
	_, other := startPeer(t, proof.NewSecret())
	_, spare := startPeer(t, proof.NewSecret())
	before := proof.Contact{ID: relay.ID, Addrs: []string{"/ip4/127.0.0.1/tcp/1"}}
	known := []proof.Contact{before, other}
	hidden, id := startHost(t, Config{Relay: true, Relays: func() []proof.Contact { return known }})
	must(t, hidden.Dial(relay))
	relays := hidden.Reserve(nil)

	want := texts([]ma.Multiaddr{circuitVia(relay), circuitVia(other)})
	for _, known = range [][]proof.Contact{{spare, relay}, {before, relay}, {spare}} {
		if relays = hidden.Reserve(relays); !slices.Equal(hidden.Addrs(), want) {
			t.Fatalf("it knows %v, and announces %v; want %v", known, hidden.Addrs(), want)
		}
	}
	reader, _ := startHost(t, Config{})
	must(t, echoes(reader, proof.Contact{ID: id, Addrs: hidden.Addrs()[:1]}))
}

// The relay's IPv6 address leads nowhere here, as it does for a reader who has only IPv4.
func TestAReaderWithOnlyIPv4ReachesAHiddenPeerWhoseRelayHasIPv6Too(t *testing.T) {
	_, relay := startPeer(t, proof.NewSecret())
	relay.Addrs = slices.Insert(relay.Addrs, 0, "/ip6/::1/tcp/1")
	hidden, id := startHost(t, Config{Relay: true, Relays: func() []proof.Contact { return []proof.Contact{relay} }})
	hidden.Reserve(nil)
	reader, _ := startHost(t, Config{})
	if err := echoes(reader, proof.Contact{ID: id, Addrs: hidden.Addrs()}); err != nil {
		t.Errorf("it announces only %v: %v", hidden.Addrs(), err)
	}
}

// Nothing signs the addresses in a route that a neighbour brings, and a place is renewed over the connection that is open already.
func TestAFalseAddressDoesNotReplaceARelaysWorkingOne(t *testing.T) {
	_, relay := startPeer(t, proof.NewSecret())
	known := []proof.Contact{relay}
	hidden, id := startHost(t, Config{Relay: true, Relays: func() []proof.Contact { return known }})
	relays := hidden.Reserve(nil)
	known = []proof.Contact{{ID: relay.ID, Addrs: []string{"/ip4/127.0.0.1/tcp/1"}}}
	hidden.Reserve(relays)
	reader, _ := startHost(t, Config{})
	if err := echoes(reader, proof.Contact{ID: id, Addrs: hidden.Addrs()}); err != nil {
		t.Errorf("it announces only %v: %v", hidden.Addrs(), err)
	}
}
