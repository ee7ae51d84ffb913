package run

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// newReader returns the network for one read by a cold or routeless reader. It keeps what a client's home
// would from a visit before the run began, except whatever that says of the block's cohort. A cold reader has the route too.
func (r *runner) newReader(ctx context.Context, shared *client.Network, block proof.BlockID) (*client.Network, error) {
	cohort, err := shared.Route(ctx, block) // which is known, since the shared networks have been warmed
	if err != nil {
		return nil, err
	}
	memory := *r.visits[shared]
	memory.Guides = slices.DeleteFunc(slices.Clone(memory.Guides), func(g quorum.Guide) bool { return cohort.Charter.Seat(g.ID) >= 0 })
	if memory.Routes = nil; r.Scenario.Load.Readers == scenario.Cold {
		memory.Routes = []wire.Route{cohort.Route}
	}
	var routeBytes atomic.Int64
	countRoutes := func(reply wire.Message) {
		if _, ok := reply.(*wire.Located); ok {
			r.routeBytes.raise(routeBytes.Add(int64(len(wire.Append(nil, reply)))))
		}
	}
	config := client.Config{Genesis: r.bed.Genesis, Memory: &memory, WrapCaller: func(c rpc.Caller) rpc.Caller {
		return tap{r.bed.Impaired(c), countRoutes}
	}}
	return client.Dial(config)
}

// A tap is a caller that shows each reply to a function before passing it on.
type tap struct {
	caller rpc.Caller
	see    func(reply wire.Message)
}

func (t tap) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	t.caller.Go(to, request, timeout, func(reply wire.Message, err error) {
		if reply != nil {
			t.see(reply)
		}
		done(reply, err)
	})
}

// A highWater is the greatest number that it was ever raised to.
type highWater struct{ atomic.Int64 }

func (h *highWater) raise(to int64) {
	for old := h.Load(); old < to && !h.CompareAndSwap(old, to); old = h.Load() {
	}
}
