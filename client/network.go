package client

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/storage/routefile"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	maxRoutes    = 1 << 17 // every cohort of 40,000 peers, for a gateway that meets them all
	maxPeers     = 1 << 17 // and all of those peers
	provenMemory = 1 << 15
	maxLingering = 1024
	// parting is how long Close lets the slower members finish. They are not needed.
	parting = 150 * time.Millisecond
)

// Config says how to reach a network.
type Config struct {
	Genesis *proof.Genesis
	// RouteCache, if set, is a file that keeps the network's [Memory] between runs.
	// Others beside it keep the pass (see [Network.Introduce]), and the finding that UDP does not get through.
	// It spares a later run the search for cohorts that it has met. The file's gain was not measured by itself. It is off because
	// it needs a path; [Open] gives it one in the home. Set it in a program that dials for itself and is run again and again. See
	// journal/routes.md, which covers the search and not this field.
	RouteCache string
	// PassFile, if set, keeps the pass there instead, with or without a RouteCache. The lab sets it for readers that must keep no routes.
	PassFile string
	// CacheBytes, if set, is memory for blocks read lately. Reading one again then
	// takes only the cohort's word that it is still the newest. It is for gateways.
	// Readers then share a block's Data and Proof, and must not change them.
	// That and the memory are why it is off. Set it when the same blocks are read often. Its gain was not measured by itself: with
	// this and a gateway's other caches, a cached file took 53 ms and an uncached one five folders deep 161 to 178, at a round trip
	// of 50 ms. See journal/gateway.md.
	CacheBytes int
	// OutlastStalls has a read wait up to 1.5 s for members without whom it would be unconfirmed, where it otherwise waits a few
	// round trips. That confirms reads through a stall of the members' machines. It is off because the first read of a cohort with
	// too many dead members then takes that long. Set it where a caveat stops the work, as [Open] does. See journal/late-heads.md.
	OutlastStalls bool
	// WrapCaller, if set, is applied anew for each call, and sees its requests. It is for the lab.
	WrapCaller func(rpc.Caller) rpc.Caller
}

// A Network holds connections, routes and the memory of checked signatures.
// Any number of clients can share one. It is safe for concurrent use.
type Network struct {
	config   Config
	verifier *proof.Verifier
	node     *transport.Node
	quorum   *quorum.Client
	bearer   *bearer
	memory   memory
	probes   probes
	seeds    seeds
	level    levelMemory

	line          flow.Line
	reads, writes *flow.Limit
	setbacks      *flow.Counters
	unsavedUntil  atomic.Pointer[time.Time] // how long the verdict tells of the last write, if that failed

	// What calls leave running after they return.
	background context.Context
	stop       context.CancelFunc
	lingering  chan struct{}
	tasks      sync.WaitGroup
	renewing   sync.WaitGroup
	holding    sync.Once
	directory  atomic.Pointer[directory.Replica] // nil unless it holds or shares one
}

// Dial prepares to use a network. It connects to nobody until a call needs it.
// If it meets a node of another version, it warns through the default logger.
func Dial(c Config) (*Network, error) {
	if c.Genesis == nil {
		return nil, fmt.Errorf("%w: the Config has no Genesis", ErrBadInput)
	}
	n := &Network{
		config:    c,
		verifier:  proof.NewVerifier(c.Genesis, provenMemory),
		bearer:    loadBearer(c),
		memory:    newMemory(c.CacheBytes, c.Genesis.Timing.Stamp.Std()),
		probes:    probes{recent: make(map[proof.Hash]*probe)},
		reads:     flow.NewLimit(flow.ReadLimit),
		writes:    flow.NewLimit(flow.WriteLimit),
		lingering: make(chan struct{}, maxLingering),
	}
	n.quorum = quorum.NewClient(n.verifier, maxRoutes, nil)
	n.setbacks = &n.quorum.Peers().Setbacks
	if m := new(Memory); routefile.Load(c.RouteCache, n.verifier, m) {
		n.quorum.Recall(m)
	}
	n.recallNoDatagrams()
	var err error
	n.node, err = transport.New(transport.Config{
		Network: c.Genesis.Network, Identity: n.bearer.identity, Peers: n.quorum.Peers(), MaxConnections: maxPeers, Log: slog.Default(),
	})
	if err != nil {
		return nil, fmt.Errorf("dial: %w", err)
	}
	if n.bearer.pass != nil {
		n.node.Present(codec.Encode(&n.bearer.pass))
	}
	n.background, n.stop = context.WithCancel(context.Background())
	return n, nil
}

// Genesis returns the network's genesis, with every change of stewards seen so far.
func (n *Network) Genesis() *proof.Genesis {
	g := *n.config.Genesis
	g.Successions = n.verifier.Successions()
	return &g
}

// A Cohort is the peers seated for a block.
type Cohort struct {
	Charter proof.Charter
	// Route has the members' addresses too, and is in the form that goes into a [Memory].
	Route wire.Route
}

// Route returns the cohort to which a call for the block would go first.
// It asks the way only if none is known.
func (n *Network) Route(ctx context.Context, block proof.BlockID) (*Cohort, error) {
	link, cancel := n.link(ctx)
	defer cancel()
	route, err := n.quorum.Route(link, block)
	if err != nil {
		return nil, err
	}
	return &Cohort{Charter: route.Charter.Charter, Route: route.Route}, nil
}

// Close gives read-repair a moment to finish, saves routes and drops all
// connections. No call may be in progress.
func (n *Network) Close() error {
	timer := time.AfterFunc(parting, n.stop)
	n.tasks.Wait()
	timer.Stop()
	n.stop()
	n.renewing.Wait()
	n.bearer.save()
	n.saveRoutes()
	n.saveNoDatagrams()
	return n.node.Close()
}

func (n *Network) saveRoutes() {
	if n.config.RouteCache != "" {
		_ = routefile.Save(n.config.RouteCache, n.verifier, n.Memory())
	}
}

// linger runs the tail of a call after the caller has its answer. When too many
// are running it does not: background repair will get there.
func (n *Network) linger(link *rpc.Line, tail func()) (started bool) {
	select {
	case n.lingering <- struct{}{}:
		link.Outlive(n.background)
		n.tasks.Go(func() {
			tail()
			<-n.lingering
		})
		return true
	default:
		return false
	}
}

// A Memory is what a network keeps between visits, in at most 100 KB: some peers to ask the way,
// with their round trips, and the routes that it used last. None of it is trusted.
type Memory = quorum.Memory

// Memory returns what [Config.RouteCache] would keep if the network were closed now.
func (n *Network) Memory() *Memory { return n.quorum.Remember() }

// Recall takes up what another Network remembered. Call it before the first read or write.
func (n *Network) Recall(m *Memory) { n.quorum.Recall(m) }
