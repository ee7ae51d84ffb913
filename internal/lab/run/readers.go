package run

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// ownReaders reports whether this machine makes reads that each have a network of their own.
func (r *runner) ownReaders() bool {
	return r.Scenario.Load.Readers != scenario.Warm && r.Fleet.Workers().I >= 0
}

// learnRoutes has a network find every cohort, including those in which only other machines have stored blocks.
func learnRoutes(ctx context.Context, network *client.Network) error {
	for at, more := (proof.BlockID{}), true; more; {
		cohort, err := network.Route(ctx, at)
		if err != nil {
			return err
		}
		at, more = cohort.Charter.Prefix.Next()
	}
	return nil
}

// newReader returns the network for one read by a cold or routeless reader. It keeps what a client's home
// would from a visit before the run began, except whatever that says of the block's cohort. A cold reader has the route too.
func (r *runner) newReader(ctx context.Context, shared *client.Network, block proof.BlockID) (*client.Network, error) {
	cohort, err := shared.Route(ctx, block) // which is known, since the shared networks have learned every route
	if err != nil {
		return nil, err
	}
	memory := *r.visits[shared]
	memory.Guides = slices.DeleteFunc(slices.Clone(memory.Guides), func(g quorum.Guide) bool { return cohort.Charter.Seat(g.ID) >= 0 })
	if memory.Routes = nil; r.Scenario.Load.Readers == scenario.Cold {
		memory.Routes = []wire.Route{cohort.Route}
	}
	var reader *client.Network
	select {
	case reader = <-r.introduced:
	default: // the load has outrun the stewards, so this one has no pass
		if reader, err = r.dialReader(); err != nil {
			return nil, err
		}
	}
	reader.Recall(&memory)
	return reader, nil
}

func (r *runner) dialReader() (*client.Network, error) {
	var routeBytes atomic.Int64
	countRoutes := func(reply wire.Message) {
		if _, ok := reply.(*wire.Located); ok {
			r.routeBytes.raise(routeBytes.Add(int64(len(wire.Append(nil, reply)))))
		}
	}
	return client.Dial(client.Config{Genesis: r.bed.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller {
		return tap{r.bed.Impaired(c), countRoutes}
	}})
}

// readersAhead is how many readers are made ready at a time. Each takes a round trip to the stewards.
const readersAhead = 64

// introduceReaders keeps readers ready that have the stewards' pass, as a home has from an earlier visit. They
// cannot be given a kept one, since a pass is for one address, and each socket here has an address of its own.
func (r *runner) introduceReaders(ctx context.Context) (stop func()) {
	if !r.ownReaders() {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var makers sync.WaitGroup
	r.introduced = make(chan *client.Network)
	for range readersAhead {
		makers.Go(func() {
			for ctx.Err() == nil {
				reader, err := r.dialReader()
				if err != nil {
					return
				}
				_ = reader.Introduce(ctx)
				select {
				case r.introduced <- reader:
				case <-ctx.Done():
					reader.Close()
				}
			}
		})
	}
	return func() {
		cancel()
		makers.Wait()
	}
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
