package comet

import (
	"fmt"
	"runtime"
	"time"
	_ "unsafe" // for go:linkname

	"github.com/cometbft/cometbft/blocksync"
)

// CometBFT checks fetched blocks on a goroutine that panics if the block is dropped meanwhile, as when its sender hangs up
// or is too slow. No pause can rule that out. So the steward runs CometBFT's two private loops on goroutines of its own,
// where a panic ends only that run of consensus. Their arguments link unchecked, so private_test.go pins them.

//go:linkname checkBlocks github.com/cometbft/cometbft/blocksync.(*Reactor).poolRoutine
func checkBlocks(r *blocksync.Reactor, stateSynced bool)

//go:linkname requestBlocks github.com/cometbft/cometbft/blocksync.(*Reactor).poolEventsRoutine
func requestBlocks(r *blocksync.Reactor, askForRanges *time.Ticker)

// rangePause is CometBFT's own between two requests for the others' ranges of blocks.
const rangePause = 10 * time.Second

func (f *waryFetcher) pool() *blocksync.BlockPool {
	return *privateField[*blocksync.BlockPool](f.Reactor, "pool")
}

// OnStart takes the place of CometBFT's.
func (f *waryFetcher) OnStart() error {
	if !f.fetching() { // a council of one
		return nil
	}
	if err := f.pool().Start(); err != nil {
		return err
	}
	f.loops.Go(func() {
		ticker := time.NewTicker(rangePause)
		defer ticker.Stop()
		requestBlocks(f.Reactor, ticker)
	})
	f.loops.Go(func() {
		defer func() {
			switch cause := recover().(type) {
			case nil:
			case runtime.Error:
				f.fail(fmt.Errorf("%w: %v", errDropped, cause))
			default:
				f.fail(fmt.Errorf("%w: %v", errHalted, cause))
			}
		}()
		checkBlocks(f.Reactor, false)
	})
	return nil
}

func (f *waryFetcher) OnStop() {
	f.Reactor.OnStop()
	f.loops.Wait()
}
