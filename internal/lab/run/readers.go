package run

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// maxNewReaders bounds the reads with networks of their own that a machine of callers has in progress. It is eight times what 250 a
// second need. Real readers share no processor, but these do, and once they were late each new one would make all the rest later.
const maxNewReaders = 200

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

// newReader returns the network for one read by a reader that is not warm. It keeps what a client's home
// would from a visit before the run began, except whatever that says of the block's cohort. A cold reader has the route too,
// and a returning one the directory.
func (r *runner) newReader(ctx context.Context, shared *client.Network, block proof.BlockID) (*client.Network, error) {
	memory, err := r.memoryFor(ctx, shared, block)
	if err != nil {
		return nil, err
	}
	var reader reader
	select {
	case reader = <-r.introduced:
	default: // it has a kept pass, or none since the load has outrun the stewards
		if reader.Network, err = r.dialReader(); err != nil {
			return nil, err
		}
	}
	if !reader.hasPass && r.passes == "" {
		r.passless.Add(1)
	}
	reader.Recall(&memory)
	if holder := r.directories[shared]; holder != nil {
		reader.ShareDirectory(holder)
	}
	return reader.Network, nil
}

// A reader is the network of one read.
type reader struct {
	*client.Network
	hasPass bool
}

// holdDirectories returns once returning readers have the directory. It is then kept as fresh as a gateway's, by networks that make no calls.
func (r *runner) holdDirectories(ctx context.Context) error {
	if r.Scenario.Load.Readers != scenario.Returning {
		return nil
	}
	r.directories = make(map[*client.Network]*client.Network)
	for _, shared := range r.driver.Networks {
		holder, err := r.bed.Dial()
		if err != nil {
			return err
		}
		holder.Recall(r.visits[shared])
		holder.HoldDirectory()
		r.directories[shared] = holder
	}
	return awaitDirectories(ctx, slices.Collect(maps.Values(r.directories))...)
}

// openGateway gives the driver this machine's long-lived network, once that has a pass and the directory.
func (r *runner) openGateway(ctx context.Context) error {
	if r.Scenario.Load.ByGateway == 0 || r.Fleet.Workers().I < 0 {
		return nil
	}
	gateway, err := r.bed.Dial()
	if err != nil {
		return err
	}
	gateway.HoldDirectory()
	_ = gateway.Introduce(ctx) // without a pass it is only slower
	r.driver.Gateway, r.driver.ByGateway = gateway, r.Scenario.Load.ByGateway
	return awaitDirectories(ctx, gateway)
}

func awaitDirectories(ctx context.Context, holders ...*client.Network) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, holder := range holders {
		for !holder.HasDirectory() {
			if sleep(ctx, 100*time.Millisecond); ctx.Err() != nil {
				return fmt.Errorf("get the readers' directory: %w", ctx.Err())
			}
		}
	}
	return nil
}

func (r *runner) memoryFor(ctx context.Context, shared *client.Network, block proof.BlockID) (client.Memory, error) {
	memory := *r.visits[shared]
	if memory.Routes = nil; !r.learnsRoutes() {
		return memory, nil
	}
	cohort, err := shared.Route(ctx, block) // which is known, since the shared networks have learned every route
	if err != nil {
		return memory, err
	}
	memory.Guides = slices.DeleteFunc(slices.Clone(memory.Guides), func(g quorum.Guide) bool { return cohort.Charter.Seat(g.ID) >= 0 })
	if r.Scenario.Load.Readers == scenario.Cold {
		memory.Routes = []wire.Route{cohort.Route}
	}
	return memory, nil
}

// learnsRoutes reports whether the lab must know every cohort, to give a reader its route or to hide it. Among
// thousands of peers that would take hours, and the guide that a reader asks is hardly ever a member.
func (r *runner) learnsRoutes() bool {
	return r.Scenario.Load.Readers == scenario.Cold || r.scale.Peers < 1000
}

// visit returns what readers keep of a network. A guide on their own machine would answer at once, so with other machines they keep none.
func (r *runner) visit(ctx context.Context, network *client.Network) (*client.Memory, error) {
	if r.learnsRoutes() {
		if err := learnRoutes(ctx, network); err != nil {
			return nil, err
		}
	}
	memory := network.Memory()
	memory.Guides = slices.DeleteFunc(slices.Clone(memory.Guides), func(g quorum.Guide) bool {
		n := r.bed.Node(g.ID)
		return r.Fleet.N-r.Fleet.Apart > 1 && n != nil && n.Local
	})
	return memory, nil
}

// keptPasses is how many identities one of many machines has for its readers. The stewards could not vouch for a new one
// at each of 60,000 reads a second, and a real reader keeps its pass for hours. Among 40,000 peers, nearly every read still meets strangers.
const keptPasses = 256

// obtainPasses gets those passes, if this is one of many machines. It takes one at a time, since the others are asking too.
func (r *runner) obtainPasses(ctx context.Context) error {
	if r.Fleet.N == 1 || !r.ownReaders() {
		return nil
	}
	r.passes = filepath.Join(r.Dir, "passes")
	if err := os.MkdirAll(r.passes, 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	for range keptPasses {
		reader, err := r.dialReader()
		if err != nil {
			return err
		}
		for err = reader.Introduce(ctx); err != nil && ctx.Err() == nil; err = reader.Introduce(ctx) {
			sleep(ctx, time.Second)
		}
		if reader.Close(); err != nil {
			return fmt.Errorf("get the readers' passes: %w", err)
		}
	}
	return nil
}

// nextPass returns the file of the next kept pass in turn, if there are any.
func (r *runner) nextPass() string {
	if r.passes == "" {
		return ""
	}
	return filepath.Join(r.passes, fmt.Sprint(r.dialled.Add(1)%keptPasses))
}

func (r *runner) dialReader() (*client.Network, error) {
	var routeBytes atomic.Int64
	countRoutes := func(reply wire.Message) {
		if _, ok := reply.(*wire.Located); ok {
			r.routeBytes.raise(routeBytes.Add(int64(len(wire.Append(nil, reply)))))
		}
	}
	return client.Dial(client.Config{Genesis: r.bed.Genesis, PassFile: r.nextPass(), WrapCaller: func(c rpc.Caller) rpc.Caller {
		return tap{r.bed.Impaired(c), countRoutes}
	}})
}

// readersAhead is how many readers are made ready at a time. Each takes a round trip to the stewards, so that is at least a quarter of a second's.
func (r *runner) readersAhead() int { return max(64, int(r.work.mix.Reads)/4) }

// introduceReaders keeps readers ready that have the stewards' pass, as a home has from an earlier visit. They
// cannot be given a kept one, since a pass is for one address, and each socket here has an address of its own.
func (r *runner) introduceReaders(ctx context.Context) (stop func()) {
	if !r.ownReaders() || r.passes != "" {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var makers sync.WaitGroup
	r.introduced = make(chan reader)
	for range r.readersAhead() {
		makers.Go(func() {
			for ctx.Err() == nil {
				network, err := r.dialReader()
				if err != nil {
					sleep(ctx, time.Second) // other readers may give up their sockets
					continue
				}
				reader := reader{network, network.Introduce(ctx) == nil}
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
