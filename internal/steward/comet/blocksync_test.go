package comet

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// The connections break again and again while it checks the blocks that came over them. It would panic.
func TestAStewardThatFetchesBlocksOutlivesItsConnections(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	for q.engines[0].Load().Height() < 120 {
		if err := q.sync(0, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.stop[3]()
	q.start(3, Config{Dir: t.TempDir()})
	e, brokenAt := q.engines[3].Load(), int64(0)
	q.lie(3, func(n *running) {
		if n.ConsensusReactor().WaitSync() && e.Height() > brokenAt {
			for _, s := range e.colleagues() {
				go n.hangUp(s.ID)
			}
			time.Sleep(200 * time.Millisecond)
			brokenAt = e.Height()
		}
	})
	if q.sync(3, time.Minute) != nil {
		t.Errorf("it has not caught up:%v", q)
	}
	if e.Height() < 120 {
		t.Errorf("it is at block %d", e.Height())
	}
}

// A checkHook is called in the last step of each check of a block.
type checkHook struct {
	state.EvidencePool
	call func()
}

func (h checkHook) CheckEvidence(list types.EvidenceList) error {
	h.call()
	return h.EvidencePool.CheckEvidence(list)
}

// This is what a check meets that is kept off the processor while a connection ends, or whose sender is dropped for being slow.
func TestAStewardOutlivesTheDropOfABlockThatItIsChecking(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	for q.engines[0].Load().Height() < 8 {
		if err := q.sync(0, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	var dropped atomic.Bool
	drop := func(e *Engine) {
		e.mu.RLock()
		n := e.node
		e.mu.RUnlock()
		if n == nil || !n.ConsensusReactor().WaitSync() || dropped.Swap(true) {
			return
		}
		reactor, _ := n.Switch().Reactor("BLOCKSYNC")
		for pool := reactor.(*waryFetcher).pool(); pool.IsRunning(); time.Sleep(time.Millisecond) {
			if first, _, _ := pool.PeekTwoBlocks(); first == nil {
				return
			}
			for _, s := range e.colleagues() {
				pool.RemovePeer(e.nodeID(s.ID))
			}
		}
	}
	q.beforeStart = func(e *Engine) {
		pool := privateField[state.EvidencePool](*privateField[*state.BlockExecutor](e.disk.rounds, "blockExec"), "evpool")
		*pool = checkHook{*pool, func() { drop(e) }}
	}
	q.stop[3]()
	q.start(3, Config{Dir: t.TempDir()})
	if q.sync(3, 2*time.Minute) != nil || !dropped.Load() {
		t.Errorf("a block was dropped: %v; the stewards:%v", dropped.Load(), q)
	}
}
