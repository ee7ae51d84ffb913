package quorum

import (
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// regionPeers holds, for each of the smallest regions that the directory can have, the peer
// last seen in a route whose own id lies there. A peer knows the cohorts of its own region,
// so asking one saves a search its first hop, and nothing has to be fetched to know of it.
type regionPeers [1 << record.MaxRegionBits]atomic.Pointer[proof.Contact]

func regionOf(id proof.BlockID) int {
	return int(id.Prefix(record.MaxRegionBits).Bits >> (64 - record.MaxRegionBits))
}

func (g *regionPeers) add(r *Route) {
	for _, member := range r.Contacts() {
		g[regionOf(proof.BlockID(member.ID))].Store(&member)
	}
}

// take returns up to n peers, those whose ids share the longest prefix with the block. It forgets
// them, so that one who has gone is tried only once; the route that they lead to names others.
func (g *regionPeers) take(block proof.BlockID, n int) (peers []proof.Contact) {
	region := regionOf(block)
	for distance := 0; distance < len(g) && len(peers) < n; distance++ {
		peer := g[region^distance].Swap(nil)
		if peer != nil {
			peers = append(peers, *peer)
		}
	}
	return peers
}
