package datagram

import (
	"net/netip"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

func TestAnAdmittedCallersKeyIsDerivedOnceHoweverManyStrangersCall(t *testing.T) {
	const peers = 32
	self, admitted := proof.NewSecret(), make(map[proof.Key]bool)
	askOfANewCaller := func(isAdmitted bool) []byte {
		keys := NewKeyring(proof.Hash{}, proof.NewSecret(), 1)
		pair, _ := keys.derive(self.Key())
		admitted[keys.self] = isAdmitted
		return keys.appendAsk(nil, pair, ask{call: 1, request: []byte("heartbeat")}, false)
	}
	s := &Server{
		keys: NewKeyring(proof.Hash{}, self, peers), host: Host{Knows: func(id proof.Key) bool { return admitted[id] }, Counters: new(flow.Counters)},
		strangers: flow.NewFairBucket(derivationsPerSecond, derivationsAtOnce), known: flow.NewFairBucket(derivationsPerSecond, derivationsAtOnce),
	}
	var heartbeats [][]byte
	for range peers {
		heartbeats = append(heartbeats, askOfANewCaller(true))
	}
	first := make(map[proof.Key]any)
	for range 3 {
		for i, packet := range heartbeats {
			s.open(netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), askOfANewCaller(false))
			from, pair, _, ok := s.open(netip.IPv6Loopback(), slices.Clone(packet))
			if first[from] == nil {
				first[from] = pair
			}
			if !ok || first[from] != any(pair) {
				t.Fatalf("peer %d was refused, or its key was derived again", i)
			}
		}
	}
}
