package stewardship

import (
	"maps"
	"net/netip"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// sightings are the ranges of addresses from which admitted peers' heartbeats come, where the ledger has yet to be told.
type sightings struct {
	mu     sync.Mutex
	untold map[proof.Key]record.AddrRange
}

func (s *Server) sight(l *ledger.State, peer proof.Key, at netip.Addr) {
	seen := record.Sighting{Peer: peer, Range: record.RangeOf(at)}
	if seen.Range == 0 || !l.WantsSighting(s.ID, seen) {
		return
	}
	s.sightings.mu.Lock()
	defer s.sightings.mu.Unlock()
	if s.sightings.untold == nil {
		s.sightings.untold = make(map[proof.Key]record.AddrRange)
	}
	s.sightings.untold[peer] = seen.Range
}

// TakeSightings returns some of them. All stewards begin with the lowest ids, so that they soon agree on those.
// Any that the ledger does not get are noted again at the peer's next heartbeat.
func (s *Server) TakeSightings() *record.Sightings {
	s.sightings.mu.Lock()
	untold := s.sightings.untold
	s.sightings.untold = nil
	s.sightings.mu.Unlock()
	some, _ := Page(slices.SortedFunc(maps.Keys(untold), proof.Key.Compare), record.MaxSightings)
	b := new(record.Sightings)
	for _, id := range some {
		b.Peers = append(b.Peers, record.Sighting{Peer: id, Range: untold[id]})
	}
	return b
}
