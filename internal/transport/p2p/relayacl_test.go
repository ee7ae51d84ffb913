package p2p

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/transport"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/proof"
)

func TestThoseWhoHaveMostMakeWay(t *testing.T) {
	// A letter is an account, and a capital one is known.
	for _, c := range []struct{ before, comes, after string }{
		{"aaa", "a", "aaaa"},
		{"aaaa", "a", "aaaa"},
		{"baaa", "c", "baac"},
		{"aaab", "b", "aabb"},
		{"aabc", "b", "aabc"},
		{"abcd", "e", "abcd"},
		{"Abcd", "E", "AcdE"},
		{"ABCD", "E", "ABCD"},
		{"AAAA", "b", "AAAb"},
	} {
		var occupants []occupant
		for i, letter := range []byte(c.before + c.comes) {
			occupants, _, _ = place(occupants, 4, occupant{id: peer.ID(fmt.Sprint(i)), account: proof.Key{letter}, known: letter < 'a'})
		}
		var after []byte
		for _, g := range occupants {
			after = append(after, g.account[0])
		}
		if string(after) != c.after {
			t.Errorf("%s and then %s leaves %s, want %s", c.before, c.comes, after, c.after)
		}
	}
}

func TestStrangersCannotTakeARelay(t *testing.T) {
	start := func(c Config) *Host {
		c.Identity, c.MaxConnections, c.Log = proof.NewSecret(), 1000, slog.New(slog.DiscardHandler)
		c.Relays, c.Bypassed = func() []proof.Contact { return nil }, func(proof.Key) {}
		h, err := New(c)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { h.Close() })
		return h
	}
	neighbour := start(Config{})
	hidden := neighbour.config.Identity.Key()
	relay := start(Config{Listen: []string{"/ip4/127.0.0.1/tcp/0"}, Relay: true, Knows: func(id proof.Key) bool { return id == hidden }})
	contact := proof.Contact{ID: relay.config.Identity.Key(), Addrs: relay.Addrs()}

	for i := range maxPlaces + 1 {
		if err := start(Config{}).reserveAt(contact); (err == nil) != (i < maxPlaces) {
			t.Fatalf("stranger %d asks for a place: %v", i, err)
		}
	}
	if err := neighbour.reserveAt(contact); err != nil {
		t.Fatalf("a neighbour gets no place: %v", err)
	}

	via := ma.StringCast(contact.Addrs[0] + "/p2p/" + peerID(contact.ID).String() + "/p2p-circuit")
	dial := func(from *Host) (transport.CapableConn, error) {
		return from.swarm.TransportForDialing(via).Dial(t.Context(), via, peerID(hidden))
	}
	hog := start(Config{})
	for i := range maxCircuits + 1 {
		if _, err := dial(hog); (err == nil) != (i < maxCircuits) {
			t.Fatalf("a stranger asks for circuit %d: %v", i, err)
		}
	}
	if _, err := dial(start(Config{})); err != nil {
		t.Fatalf("another gets no circuit: %v", err)
	}
}
