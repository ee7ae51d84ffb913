package comet

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	cmtsync "github.com/cometbft/cometbft/proto/tendermint/blocksync"
)

// A waryFetcher is CometBFT's fetching of old blocks, except that it believes no one steward's word on how many
// there are. A steward does not vote until it has them all, so a liar could keep it out by claiming more.
type waryFetcher struct {
	*blocksync.Reactor
	engine   *Engine
	fetching func() bool  // consensus has yet to begin
	intake   sync.RWMutex // held to keep new blocks out
	fail     func(error)  // ends the run of consensus
	loops    sync.WaitGroup

	mu     sync.Mutex
	exists int64 // a block that is known to have been decided
	claims map[p2p.ID]int64
	ranges map[p2p.ID]cmtsync.StatusResponse // what CometBFT has been told of each present connection
}

// fetchWarily puts a waryFetcher in the place of a node's own.
func (e *Engine) fetchWarily(n *node.Node, fail func(error)) {
	fetcher, _ := n.Switch().Reactor("BLOCKSYNC")
	wary := &waryFetcher{
		Reactor: fetcher.(*blocksync.Reactor), engine: e, fetching: n.ConsensusReactor().WaitSync, fail: fail,
		exists: max(e.shown.Load(), e.Height()), claims: make(map[p2p.ID]int64), ranges: make(map[p2p.ID]cmtsync.StatusResponse),
	}
	log := wary.Logger
	wary.BaseReactor = *p2p.NewBaseReactor("Blocksync", wary) // so that it is our OnStart and OnStop that are called
	wary.SetLogger(log)
	node.CustomReactors(map[string]p2p.Reactor{"BLOCKSYNC": wary})(n)
}

func (f *waryFetcher) Receive(e p2p.Envelope) {
	switch m := e.Message.(type) {
	case *cmtsync.StatusResponse:
		if m.Height = f.believe(e.Src.ID(), m.Height); m.Height < m.Base || f.recants(e.Src.ID(), m) {
			return // it is asked again
		}
	case *cmtsync.NoBlockResponse: // CometBFT would drop that block at once, if it had it from the same steward
		if f.fetching() {
			f.Switch.StopPeerForError(e.Src, errNoBlock)
		}
		return
	case *cmtsync.BlockResponse:
		f.intake.RLock()
		f.intake.RUnlock() // not held any longer, since the call below may lead to RemovePeer
	}
	f.Reactor.Receive(e)
}

var errNoBlock = errors.New("it lacks a block that it said it had")

// drainPause is five of the intervals at which CometBFT looks for a fetched block. Checking one takes less.
const drainPause = 50 * time.Millisecond

// RemovePeer first lets CometBFT apply the blocks that it has. It drops those that came from
// a steward who has gone, and consensus has to start again if it is checking one of them just then.
func (f *waryFetcher) RemovePeer(peer p2p.Peer, reason any) {
	f.intake.Lock()
	defer f.intake.Unlock()
	for height := int64(-1); f.fetching() && height != f.engine.Height(); time.Sleep(drainPause) {
		height = f.engine.Height()
	}
	f.Reactor.RemovePeer(peer, reason)
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.ranges, peer.ID())
}

// recants reports whether a steward takes back what it has said of its blocks, for which CometBFT would drop them at once.
func (f *waryFetcher) recants(from p2p.ID, status *cmtsync.StatusResponse) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if before := f.ranges[from]; status.Base < before.Base || status.Height < before.Height {
		return true
	}
	f.ranges[from] = *status
	return false
}

// believe returns as much of a claimed height as a commit or an honest steward bears out.
func (f *waryFetcher) believe(from p2p.ID, height int64) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.claims[from] = height
	if honest := len(f.claims) - 1 - f.engine.Verifier.Council().Faults(); honest >= 0 {
		f.exists = max(f.exists, slices.Sorted(maps.Values(f.claims))[honest])
	}
	return min(height, f.exists)
}
