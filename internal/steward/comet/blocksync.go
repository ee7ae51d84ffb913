package comet

import (
	"maps"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	cmtsync "github.com/cometbft/cometbft/proto/tendermint/blocksync"
)

// A waryFetcher is CometBFT's fetching of old blocks, except that it believes no one steward's word on how many
// there are. A steward does not vote until it has them all, so a liar could keep it out by claiming more.
type waryFetcher struct {
	*blocksync.Reactor
	engine *Engine

	mu     sync.Mutex
	exists int64 // a block that is known to have been decided
	claims map[p2p.ID]int64
}

// fetchWarily is a node.Option.
func (e *Engine) fetchWarily(n *node.Node) {
	fetcher, _ := n.Switch().Reactor("BLOCKSYNC")
	wary := &waryFetcher{Reactor: fetcher.(*blocksync.Reactor), engine: e, exists: max(e.shown, e.Height()), claims: make(map[p2p.ID]int64)}
	node.CustomReactors(map[string]p2p.Reactor{"BLOCKSYNC": wary})(n)
}

func (f *waryFetcher) Receive(e p2p.Envelope) {
	if status, ok := e.Message.(*cmtsync.StatusResponse); ok {
		if status.Height = f.believe(e.Src.ID(), status.Height); status.Height < status.Base {
			return // it is asked again
		}
	}
	f.Reactor.Receive(e)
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
