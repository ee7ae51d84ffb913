// Package fetch gets the bytes of proofs that came without them, serves bytes to
// peers that do the same, and decides when bytes that nobody serves are to be reported.
//
// # Losses at a full member
//
// A member that has no room still searches for what no member claims, and reports that. It fetches, and throws away,
// what it has missed before, and once a day what at most f members claim. It believes the claim of more than f, so that
// many liars can hide a loss from it until it has room.
package fetch

import (
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/reports"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/scrub"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// maxSuppliers is how many peers' failures are remembered.
const maxSuppliers = 1024

// A Fetcher is one peer's part in that.
type Fetcher struct {
	*core.Core
	reporter *reports.Reporter
	scrubber *scrub.Scrubber

	state      state
	departed   departed
	unfinished unfinished
	health     *flow.Peers                           // who has let a download down lately
	sampled    *recent.Map[proof.Key, time.Time]     // when each holder last showed that it has bytes that have not come
	serving    *recent.Map[proof.Ref, []*wire.Piece] // what other peers are fetching in pieces
}

// New returns a Fetcher.
func New(c *core.Core, reporter *reports.Reporter, scrubber *scrub.Scrubber) *Fetcher {
	return &Fetcher{
		Core: c, reporter: reporter, scrubber: scrubber,
		unfinished: unfinished{kept: make(map[proof.Ref]keptPieces)},
		health:     flow.NewPeers(maxSuppliers),
		sampled:    recent.New[proof.Key, time.Time](maxSuppliers),
		serving:    recent.New[proof.Ref, []*wire.Piece](maxServing),
	}
}
