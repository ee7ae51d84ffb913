// Package hot lets many read one block without all of it going through the cohort's uplinks.
//
// Each piece of the block has its own line of peers, which every peer can work out from the directory. Once the block
// takes a tenth of the members' uplinks, they recruit as much of each line as the demand needs, as holders beside themselves.
// A holder caches just its one piece, and gets that from further up the line when the block is written. So a new revision
// costs the cohort one to three copies, however large the crowd. Heads and guides name the holders to readers.
//
// A small block has no holders. Once its members cannot answer all its readers, they name proxies, each of which reads for many at once.
//
// Heads always come from the cohort, if only by way of a proxy, so nothing here bears on freshness. Pieces prove themselves, so nothing
// here is trusted. A holder fetches a piece only if a member has allowed that and somebody has asked for the block's bytes.
package hot

import (
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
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
	// A peer whose own blocks take loadedShare of its uplink makes a poor holder. What it sends as a holder does not count,
	// or it would lose its place for doing its work.
	loadedShare = 0.5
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
	Verifier   *proof.Verifier
	Counters   *flow.Counters
	// Disabled lets the lab compare a run with caches and one without. No gain from it was established: in one run each of cold
	// readers without caches, large reads had a p99 of 487 ms in town and 9,437 in home (docs/performance.md). It is off because a
	// crowd then has only the cohort's uplinks. Set it only for such a comparison. See journal/hot-blocks.md.
	Disabled bool // serve pieces of the peer's own blocks, but neither recruit nor cache

	// Uplink returns what the peer's shaper knows of its line.
	Uplink func() wire.Uplink
	// Load returns a revision that the peer holds.
	Load func(proof.Ref) (*proof.Proposal, []byte, error)
	// LoadPiece, if set, returns one piece of it at less cost, or else nil.
	LoadPiece func(ref proof.Ref, index int) *wire.Piece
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
	trails *recent.Map[proof.BlockID, *trail]

	swampedAt *recent.Map[proof.BlockID, time.Time] // when each one's cohort was last found so

	mu         sync.Mutex // guards the entries
	cached     *recent.Map[pieceID, *entry]
	waiting    int // requests, in all entries
	duties     *recent.Map[lineID, *duty]
	recruiters *flow.RateLimit

	budgetsMu        sync.Mutex
	recruits, checks flow.Bucket // of the short requests that readers make it send, and of the pieces that it reads from holders
	draws            flow.Bucket // of the rings that it works out for readers

	seed    maphash.Seed
	throngs [maxThrongs]throng

	proxy   func() *quorum.Proxy
	stopsMu sync.Mutex
	stops   map[proof.BlockID]*stop
	boarded int // readers, at the stops and in the reads under way

	ownMu sync.Mutex
	own   flow.DecayingSum // the bytes that it has sent in pieces of its own blocks
}

// New returns a node that does nothing until it is asked.
func New(c Config) *Node {
	n := &Node{
		Config: c, peers: flow.NewPeers(2 * maxCaches),
		cut:        recent.New[proof.Ref, func() []*wire.Piece](maxCut),
		rings:      recent.New[proof.BlockID, *ring](maxRings),
		crowds:     recent.New[target, *crowd](maxCrowds),
		swampedAt:  recent.New[proof.BlockID, time.Time](maxCached),
		cached:     recent.New[pieceID, *entry](maxCached),
		duties:     recent.New[lineID, *duty](maxCached),
		trails:     recent.New[proof.BlockID, *trail](maxTrails),
		recruiters: flow.NewRateLimit(recruitInterval, recruitBurst),
		seed:       maphash.MakeSeed(),
		proxy:      sync.OnceValue(func() *quorum.Proxy { return quorum.NewProxy(c.Verifier, c.Directory.Cohort) }),
		stops:      make(map[proof.BlockID]*stop),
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
	if n.refuses(r, true) { // which also clears the queue of those who came before the block was crowded
		n.Counters.Count(flow.SentToCaches)
		return wire.Fail(wire.ErrBusy)
	}
	if _, cut := n.cut.Get(r.Ref); !cut && n.LoadPiece != nil {
		if p := n.LoadPiece(r.Ref, r.Index); p != nil {
			n.sentOwn(len(p.Bytes))
			return p
		}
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
	n.sentOwn(len(pieces[r.Index].Bytes))
	return pieces[r.Index]
}

func (n *Node) sentOwn(bytes int) {
	n.ownMu.Lock()
	defer n.ownMu.Unlock()
	n.own = n.own.Plus(time.Now(), steadily, float64(bytes), math.Inf(1))
}

// isLoaded returns [wire.Recruited.Loaded], for a peer with some uplink.
func (n *Node) isLoaded(u wire.Uplink) bool {
	n.ownMu.Lock()
	defer n.ownMu.Unlock()
	return n.own.Value(time.Now(), steadily)/steadily.Seconds() > loadedShare*float64(cmp.Or(u.BytesPerSecond, flow.UsualUplink))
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
