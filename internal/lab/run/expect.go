package run

import (
	"context"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
)

// watchPresence fails the run, if its scenario says so, for each honest peer that the ledger takes for silent before stop is called.
func (r *runner) watchPresence(ctx context.Context) (stop func()) {
	if !r.Scenario.Expect.SeatsKept || r.Fleet.I != 0 {
		return func() {}
	}
	lapsed, looked := make(map[string]bool), false
	look := func() {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		page, err := testbed.AskStewards[*wire.Peers](ctx, r.bed, new(wire.ListPeers))
		if err != nil {
			return
		}
		looked = true
		for _, p := range page.Peers {
			if p.Peer.Presence != record.Live && r.injector.Honest(p.Peer.ID) {
				lapsed[r.nameOf(p.Peer.ID)] = true
			}
		}
	}
	stopLooking := every(ctx, time.Second, look)
	return func() {
		stopLooking()
		if look(); !looked {
			r.fail("no steward said which peers were live")
		} else if len(lapsed) > 0 {
			r.fail("the ledger took live peers for silent: %v", slices.Sorted(maps.Keys(lapsed)))
		}
	}
}
