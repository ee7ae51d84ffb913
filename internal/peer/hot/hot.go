// Package hot lets a crowd read one block without all of it going through the cohort's uplinks.
//
// Each piece of the block has its own line of caches, which every peer can work out from the directory.
// A member whose uplink has a queue because of the block recruits as much of each line as the demand
// needs, and its heads name those caches in place of the bytes. A cache holds just its one piece, and gets
// that from a cache further up the line. So a new revision costs the cohort three copies, however large the crowd.
//
// Heads always come from the cohort, so nothing here bears on freshness. Pieces prove themselves, so nothing
// here is trusted. A cache fetches a piece only if a member has allowed that and somebody has asked for one.
package hot

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// These bound memory: 8 MiB of the peer's own revisions in pieces, 16 MiB of pieces that it caches, and about 150 KB for each ring and crowd.
	maxCut    = 8
	maxCached = 256
	maxRings  = 32
	maxCrowds = 64
	// Once no piece has been asked for in idleAfter, which is longer than any read should take, that memory is freed.
	idleAfter = 3 * time.Second
)

// A Directory lists the network's cohorts and peers. All peers have the same one, but for a short lag.
type Directory interface {
	Cohort(proof.BlockID) ([]proof.Contact, proof.Term)
	Peers(n int, salt uint64) []proof.Contact
}

// Config connects a Node to its peer.
type Config struct {
	Self       proof.Key
	CohortSize int
	Caller     rpc.Caller
	Directory  Directory
	Counters   *flow.Counters
	// Disabled lets the lab compare a run with caches and one without. No gain from it was established: in one run each of cold
	// readers without caches, large reads had a p99 of 487 ms in town and 9,437 in home (docs/performance.md). It is off because a
	// crowd then has only the cohort's uplinks. Set it only for such a comparison. See journal/hot-blocks.md.
	Disabled bool // serve pieces of the peer's own blocks, but neither recruit nor cache

	// Uplink returns what the peer's shaper knows of its line.
	Uplink func() wire.Uplink
	// Load returns a revision that the peer holds.
	Load func(proof.Ref) (*proof.Proposal, []byte, error)
}

// A Node is one peer's part in serving pieces: as a holder, as the member of a
// crowded cohort, and as a cache. It is safe for concurrent use.
type Node struct {
	Config
	ctx   context.Context
	stop  context.CancelFunc
	fills sync.WaitGroup
	peers *flow.Peers // the caches that it has recruited or filled from

	usedAt atomic.Pointer[time.Time]
	cut    *recent.Map[proof.Ref, func() []*wire.Piece]
	rings  *recent.Map[proof.BlockID, *ring]
	crowds *recent.Map[target, *crowd]

	failedAt *recent.Map[proof.BlockID, time.Time] // when a piece of each could last not be had

	mu         sync.Mutex // guards the entries
	cached     *recent.Map[pieceID, *entry]
	waiting    int                       // requests, in all entries
	wanted     *recent.Map[lineID, bool] // a piece has been asked for since one was last fetched ahead
	recruiters *flow.RateLimit

	recruitsMu sync.Mutex
	recruits   flow.Bucket // of the requests that it sends to caches
}

// New returns a node that does nothing until it is asked.
func New(c Config) *Node {
	n := &Node{
		Config: c, peers: flow.NewPeers(2 * maxCaches),
		cut:        recent.New[proof.Ref, func() []*wire.Piece](maxCut),
		rings:      recent.New[proof.BlockID, *ring](maxRings),
		crowds:     recent.New[target, *crowd](maxCrowds),
		failedAt:   recent.New[proof.BlockID, time.Time](maxCached),
		cached:     recent.New[pieceID, *entry](maxCached),
		wanted:     recent.New[lineID, bool](maxCached),
		recruiters: flow.NewRateLimit(recruitInterval, recruitBurst),
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	return n
}

// FetchPiece serves a piece that the peer caches or holds.
func (n *Node) FetchPiece(r *wire.FetchPiece) wire.Message {
	n.usedAt.Store(new(time.Now()))
	if e, ok := n.cached.Get(pieceID{r.Ref, r.Index}); ok && e.piece.Load() != nil {
		return e.piece.Load()
	}
	if cache := n.redirect(r, true); cache != nil { // which also clears the queue of those who came before the block was hot
		n.Counters.Count(flow.SentToCaches)
		return cache
	}
	pieces := n.cut.Memo(r.Ref, func() func() []*wire.Piece {
		return sync.OnceValue(func() []*wire.Piece { // since a read asks for several pieces together
			proposal, content, err := n.Load(r.Ref)
			if err != nil {
				n.cut.Delete(r.Ref)
				return nil
			}
			return piece.Cut(proposal, content)
		})
	})()
	if r.Index >= len(pieces) {
		return wire.Fail(wire.ErrMissing)
	}
	return pieces[r.Index]
}

// noteKept has Sweep free what has just been put in memory, even if no piece is ever asked for.
func (n *Node) noteKept() { n.usedAt.CompareAndSwap(nil, new(time.Now())) }

// Sweep frees the pieces if none is being read. Call it about once a second.
func (n *Node) Sweep() {
	if at := n.usedAt.Load(); at != nil && time.Since(*at) > idleAfter {
		n.usedAt.Store(nil)
		n.cut.Clear()
		n.cached.Clear()
		n.rings.Clear()
	}
}

// Close ends the node's work. No other method may be running.
func (n *Node) Close() {
	n.stop()
	n.fills.Wait()
}
