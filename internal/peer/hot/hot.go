// Package hot lets a crowd read one block without all of it going through the
// cohort's uplinks.
//
// Heads always come from the cohort, so nothing here bears on freshness; and
// pieces prove themselves, so nothing here is trusted. A member that is sending
// too much of one block recruits other peers as caches, and from then on names
// some of them in each head in place of the bytes. It tells them of each new
// revision, and they fetch it from each other, piece by piece, while it holds
// back its vote. A member that knows its uplink to be thin sends large blocks only
// in pieces, so that a crowd's first readers do not block the way to the caches.
//
// Only a member of a block's cohort can make a cache fetch or keep anything.
// A reader gets what is there, or waits for what is coming.
package hot

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Bounds on memory, in revisions of at most 1 MiB.
const (
	maxBorrowed = 32 // cached for other cohorts
	maxCut      = 8  // the peer's own, kept while their pieces are being fetched
)

// leastUplink is the bytes a second of the slowest line that we serve, 1 Mbit/s. It stands in for a speed that is not yet known.
const leastUplink = 1e6 / 8

// Config connects a Node to its peer.
type Config struct {
	Self     proof.Key
	Caller   rpc.Caller
	Verifier *proof.Verifier
	Disabled bool // serve pieces of the peer's own blocks, but neither recruit nor cache

	// Limit returns the bytes a second that the peer may send, or zero if nobody has said.
	Limit func() int64
	// Measured, if set, returns the bytes a second that the uplink has been seen to carry, or zero, and the bytes that are waiting for it.
	Measured func() (bytesPerSecond float64, waiting int)
	// Unsent returns the bytes of the replies that readers have yet to get.
	Unsent func() int
	// Load returns a revision that the peer holds.
	Load func(proof.Ref) (*proof.Proposal, []byte, error)
	// Route returns the newest route that the peer has for a block, or nil.
	Route func(proof.BlockID) *wire.Route
	// Acquaintances returns the peers that this one knows how to reach, with any repeats.
	Acquaintances func() []proof.Contact
}

// A Node is one peer's part in serving pieces: as a holder, as the member of a
// crowded cohort, and as a cache. It is safe for concurrent use.
type Node struct {
	Config
	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup

	uplink, intake meter
	spare          meter // the part of the uplink on which a crowded member serves readers pieces
	cut, borrowed  lru
	waiters        atomic.Int32
	peers          *flow.Peers                      // that it has filled from
	sponsors       *recent.Map[sponsor, proof.Time] // until when each may recruit us
	barred         *recent.Map[sponsor, time.Time]  // and until when each may start no fill

	mu     sync.Mutex // guards each heat, and changes to crowds
	heats  *recent.Map[proof.BlockID, *blockHeat]
	crowds atomic.Pointer[[]*crowd]
}

// New returns a node that does nothing until it is asked.
func New(c Config) *Node {
	if c.Measured == nil {
		c.Measured = func() (float64, int) { return 0, 0 }
	}
	n := &Node{
		Config: c, cut: lru{limit: maxCut}, borrowed: lru{limit: maxBorrowed, keep: idleAfter},
		peers:    flow.NewPeers(256),
		sponsors: recent.New[sponsor, proof.Time](1024),
		barred:   recent.New[sponsor, time.Time](1024), heats: recent.New[proof.BlockID, *blockHeat](256),
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.crowds.Store(new([]*crowd))
	return n
}

// Sweep frees what has not been used lately. Call it about once a second.
func (n *Node) Sweep() {
	n.cut.sweep(time.Now())
	n.borrowed.sweep(time.Now())
}

// Close ends the node's work. No other method may be running.
func (n *Node) Close() {
	n.stop()
	n.tasks.Wait()
}

// rate returns the bytes a second to plan for: a declared limit less room for
// heads, votes and headers, or else what has been measured.
func (n *Node) rate() (rate float64, declared bool) {
	if limit := n.Limit(); limit > 0 {
		return 0.85 * float64(limit), true
	}
	measured, _ := n.Measured()
	return max(measured, leastUplink), false
}
