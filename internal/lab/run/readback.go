package run

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/lab/figures"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/proof"
)

// readBack reads every saved revision as a new reader, and looks on the disks for those that it does not get.
func (r *runner) readBack(ctx context.Context) {
	r.Log.Info("reading every saved revision")
	network, err := r.bed.Dial()
	if err != nil {
		r.fail("no new reader: %v", err)
		return
	}
	const firstNewReader = 1 << 31 // above the numbers in any trace
	read := r.gaugeRate("read_back_per_s")
	failed := r.driver.ReadBack(ctx, network, firstNewReader+uint32(r.Fleet.I), r.settled, r.checkers/2, time.Now().Add(r.Scenario.Settle))
	read()
	r.Log.Info("the final reads have ended", "failed", len(failed), "setbacks", network.Setbacks())

	peers := slices.DeleteFunc(slices.Clone(r.bed.Peers()), func(n *testbed.Node) bool { return !n.Running() || !r.injector.Honest(n.ID) })
	for _, read := range failed {
		if ctx.Err() == nil {
			r.part.Unread = append(r.part.Unread, r.lookOnDisks(ctx, peers, read))
		}
	}
}

// lookOnDisks counts the peers that have whole what a final read has failed to get. It reaches their stores past the network.
func (r *runner) lookOnDisks(ctx context.Context, peers []*testbed.Node, read *load.Result) figures.Unread {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	revision := proof.Revision{Term: proof.Term(read.Want.Term), Seq: read.Want.Seq}
	var copies atomic.Int64
	var wg sync.WaitGroup
	for _, n := range peers {
		wg.Go(func() {
			if n.HoldsWhole(ctx, r.driver.Verifier, r.bed.Block(read.Name), revision) {
				copies.Add(1)
			}
		})
	}
	wg.Wait()
	return figures.Unread{Name: read.Name, Revision: revision.String(), Error: fmt.Sprint(read.Err), Copies: int(copies.Load()), Disks: len(peers)}
}
