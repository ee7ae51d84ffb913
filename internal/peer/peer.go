// Package peer is the daemon that holds blocks. It gives the protocol, which is
// package dispatch, a store on disk and a transport, and limits the load on it.
package peer

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/mounts"
	"lanternpost.org/lanternpost/internal/base/release"
	"lanternpost.org/lanternpost/internal/base/uptime"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/peer/hot"
	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/protocol/common/pass"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/protocol/peer/dispatch"
	"lanternpost.org/lanternpost/internal/protocol/peer/membership"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/storage/findingsfile"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Config describes a peer.
type Config struct {
	Dir              string // its identity is here, and its block data in Dir/store
	Genesis          *proof.Genesis
	Listen, Announce []string // multiaddrs
	// MapPort is on in the shipped peer, unless it is given --no-port-mapping. [transport.Config] says what it gains. See
	// journal/nat.md.
	MapPort    bool   // if nobody can dial it, it asks its router to forward a port
	Invitation string // needed only until it is admitted

	// These are the flags --max-disk and --max-bandwidth, whose comments in internal/app/cli say what they gain and when to set
	// them. See journal/recovery.md and journal/volunteers.md.
	MaxDiskBytes      int64 // zero for no limit
	MaxBytesPerSecond int64 // zero for no limit

	Damage []string // that the caller has found in the home, and got over; the peer reports it

	Log     *slog.Logger
	Metrics prometheus.Registerer

	// The rest lets the lab turn the shipped peer into a liar, or put it behind a bad link.
	NewVotingKey func() proof.Secret // called at each start
	Now          func() time.Time
	// NoCaches sets [hot.Config.Disabled], which says what that is for.
	NoCaches    bool
	WrapHandler func(rpc.Handler) rpc.Handler
	WrapCaller  func(rpc.Caller) rpc.Caller
	Watcher     dispatch.Watcher
}

// provenMemory is how many proofs a peer remembers having checked. It needs
// few, since nearly all its dealings are with its own cohorts.
const provenMemory = 2048

// A Peer holds blocks for the cohorts that it is seated in.
type Peer struct {
	config     Config
	identity   proof.Secret
	verifier   *proof.Verifier
	store      *store.Store
	disks      mounts.Points // on the way to the store
	rest       time.Duration // for which it only reads the store, if it does
	leaving    atomic.Bool
	markLost   bool // the home cannot tell whether the store was opened from a backup
	findings   *findingsfile.File
	node       *transport.Node
	directory  *directory.Replica
	caller     rpc.Caller
	pacer      *flow.Pacer
	contention *flow.Contention
	protocol   *dispatch.Peer
	member     *cohort.Member // this and the next two are parts of protocol
	repairer   *repair.Repairer
	agent      *membership.Agent
	hot        *hot.Node
	known      atomic.Pointer[map[proof.Key]bool]
	metrics    *metrics
	witnessing sync.Mutex // held while witness and councils are saved
	witness    *home.Witness
	councils   *home.Successions
	line       lineMeter
	running    context.Context // ends when Run is to return
}

// Open opens a peer's folder and sockets. Run must follow, and closes them.
func Open(c Config) (*Peer, error) { return new(lineage).open(c, 0) }

// open opens the next peer of a lineage. Given a rest, it only reads its store, and ends after that long.
func (l *lineage) open(c Config, rest time.Duration) (_ *Peer, err error) {
	c.fillDefaults()
	p := &Peer{
		rest:       rest,
		config:     c,
		verifier:   proof.NewVerifier(c.Genesis, provenMemory),
		pacer:      flow.NewPacer(c.MaxBytesPerSecond),
		contention: flow.NewContention(),
	}
	var invitation *record.Token
	if c.Invitation != "" {
		if invitation, err = record.ParseToken(c.Invitation); err != nil {
			return nil, err
		}
	}
	if l.identity.IsZero() { // a home that has gone must not make another peer of it
		if l.identity, err = home.Identity(c.Dir); err != nil {
			return nil, err
		}
	}
	p.identity = l.identity
	p.councils = home.OpenSuccessions(c.Dir, p.verifier)
	if p.witness, err = home.OpenWitness(c.Dir, p.verifier); err != nil {
		return nil, err
	}
	noted := readMark(c.Dir)
	if p.store, err = openStore(&c, store.Options{Reached: noted.least, After: l.trail, ReadOnly: rest > 0}); err != nil {
		return nil, err
	}
	l.follow(p)
	p.disks = mounts.Of(home.StorePath(c.Dir))
	p.markLost = p.store.OpenedAt() < noted.most && noted.least < noted.most
	assembled := make(chan struct{})
	defer close(assembled)
	network := transport.Config{
		Network: c.Genesis.Network, Identity: p.identity, Listen: c.Listen, Announce: c.Announce, MapPort: c.MapPort, Log: c.Log,
		MaxBytesPerSecond: c.MaxBytesPerSecond, Waited: p.pacer.Waited,
		Relays:    func() []proof.Contact { <-assembled; return p.acquaintances() },
		Landmarks: p.landmarks, Callers: p.callers,
		Knows: p.knows, Redundant: p.redundant,
		Aim: p.aim, Await: func(r *wire.FetchPiece, resume func()) bool { return p.hot.Await(r, resume) },
		Crowded: func(m wire.Message) bool { return p.hot.Withholds(m) },
		Honours: func(from proof.Key, at netip.Addr, encoded []byte) time.Time {
			return pass.Check(p.verifier, from, at, encoded)
		},
	}
	if p.findings, err = findingsfile.Open(home.FindingsPath(c.Dir)); err == nil {
		p.node, err = transport.New(network)
	}
	if err != nil {
		return nil, errors.Join(err, p.store.Close())
	}
	p.pacer.Counters = p.node.Counters()
	p.directory = directory.NewReplica(p.verifier)
	p.caller = p.directory.Caller(c.WrapCaller(p.node))
	p.assemble(invitation)
	p.metrics = newMetrics(p)
	if p.markLost {
		p.reportDisk("its note of how far its store had got was damaged")
	}
	for _, detail := range c.Damage {
		p.reportDisk(detail)
	}
	return p, nil
}

func (c *Config) fillDefaults() {
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	if c.Metrics == nil {
		c.Metrics = prometheus.NewRegistry()
	}
	if c.NewVotingKey == nil {
		c.NewVotingKey = proof.NewSecret
	}
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.WrapHandler == nil {
		c.WrapHandler = func(h rpc.Handler) rpc.Handler { return h }
	}
	if c.WrapCaller == nil {
		c.WrapCaller = func(c rpc.Caller) rpc.Caller { return c }
	}
}

// assemble gives the protocol this machine's clocks, disk and network.
func (p *Peer) assemble(invitation *record.Token) {
	c := &p.config
	p.protocol = dispatch.New(dispatch.Config{
		Identity: p.identity, VotingKey: c.NewVotingKey(), Invitation: invitation, CapacityBytes: p.claim, Addrs: p.node.Addrs,
		Verifier: p.verifier, Store: p.store, Directory: p.directory, Findings: p.findings.Book, Caller: p.caller, Log: c.Log,
		Uptime: uptime.Now, Now: time.Now, Date: c.Now, Pacer: p.pacer, HoldVote: p.holdVote, Uplink: p.node.Uplink,
		AsStranger: p.asStranger, SaveFindings: p.syncFindings, SaveEpochs: p.saveWitness, Release: release.Name(), MarkLost: p.markLost,
		Watcher: c.Watcher, SaveRoutes: p.keepRoutes,
	})
	p.member, p.repairer, p.agent = p.protocol.Member, p.protocol.Repairer, p.protocol.Agent
	p.agent.Restore(loadRoutes(c.Dir, p.verifier))
	p.hot = p.newHot()
}

// asStranger lets an audit call from a new socket and under a new identity, as a reader does.
// If there is no socket to be had, the audit is made under the peer's own.
func (p *Peer) asStranger(own rpc.Link, withPass bool, audit func(rpc.Link)) {
	identity := proof.NewSecret()
	stranger, err := transport.New(transport.Config{Network: p.config.Genesis.Network, Identity: identity})
	if err != nil {
		p.config.Log.Warn("an audit cannot pass for a reader", "err", err)
		audit(own)
		return
	}
	defer stranger.Close()
	link := rpc.NewLink(p.running, p.directory.Caller(p.config.WrapCaller(stranger)))
	if withPass {
		if vouchers, err := pass.Obtain(link, p.verifier, identity.Key()); err == nil {
			stranger.Present(codec.Encode(&vouchers))
		}
	}
	audit(link)
}

// ID returns the peer's lasting identity.
func (p *Peer) ID() proof.Key { return p.identity.Key() }

// Admitted reports whether the peer is known to need no invitation any more.
func (p *Peer) Admitted() bool { return p.agent.Admitted() }

// LimitUplink changes the bytes a second that the peer may send. Zero lifts the limit.
func (p *Peer) LimitUplink(bytesPerSecond int64) { p.node.LimitUplink(bytesPerSecond) }

// Store returns the peer's store.
func (p *Peer) Store() *store.Store { return p.store }

// Run serves until ctx is done, and its cohorts can do without the peer, then stops cleanly. It returns sooner only if
// the ledger will not admit the peer, or the network has outgrown this program, or with [ErrStartAnew].
func (p *Peer) Run(ctx context.Context) error {
	p.config.Log.Info("peer started", "id", p.ID(), "addrs", p.node.Addrs(), "revisions", p.store.Usage().Revisions)
	running, cancel := context.WithCancel(context.WithoutCancel(ctx))
	p.running = running
	p.node.Serve(p.config.WrapHandler(rpc.HandlerFunc(p.handle)))

	var tasks sync.WaitGroup
	tasks.Go(func() { p.maintain(running) })
	tasks.Go(func() { p.watchHealth(running) })
	var anew bool
	tasks.Go(func() {
		anew = p.awaitEnd(ctx, running)
		cancel()
	})
	var err error
	rpc.Run(running, p.caller, func(task rpc.Task) { err = p.protocol.Run(task) })
	cancel()
	tasks.Wait()
	defer p.hot.Close() // once no handler is running
	defer p.metrics.unregister()
	err = errors.Join(err, p.member.Stop(), p.node.Close(), p.findings.Sync(), p.store.Close())
	if anew {
		return ErrStartAnew // whatever else has failed, the next start will meet again
	}
	return err
}

// depart waits until the peer's cohorts can do without it. The whole stop may take two heartbeats, and closing needs a part of that.
func (p *Peer) depart(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, p.config.Genesis.Timing.Heartbeat.Std()*19/10)
	defer cancel()
	rpc.Run(ctx, p.caller, p.agent.Depart)
}

func (p *Peer) maintain(ctx context.Context) {
	watch := p.watchDisk()
	defer p.keepWitness()
	defer watch.look()
	// Writes count on how long the store keeps a proposal, so its upkeep goes by a clock that does not step.
	date, began := p.config.Now(), time.Now()
	for failing := false; ; {
		p.listKnown()
		watch.look()
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		p.hot.Sweep()
		p.meterLine()
		p.protocol.Stage.Sweep()
		p.keepWitness()
		err := p.store.Maintain(date.Add(time.Since(began)))
		if err != nil && !failing && p.rest == 0 && p.store.Fault() == nil {
			p.config.Log.Error("store upkeep fails", "err", err)
		}
		failing = err != nil
	}
}

// knows reports whether id was a neighbour or a steward a second ago. It is asked for every packet of a flood.
func (p *Peer) knows(id proof.Key) bool {
	known := p.known.Load()
	return known != nil && (*known)[id]
}

func (p *Peer) listKnown() {
	known := make(map[proof.Key]bool)
	for _, steward := range p.verifier.Council() {
		known[steward.ID] = true
	}
	for _, route := range p.member.Routes() {
		for _, member := range route.Charter.Members {
			known[member.ID] = true
		}
	}
	p.known.Store(&known)
}

// landmarks returns the nodes that the peer may ping to sound its uplink. It has none until it runs.
func (p *Peer) landmarks() []proof.Contact {
	if p.known.Load() == nil {
		return nil
	}
	return p.agent.Landmarks()
}

// callers estimates how many peers the network has, from how finely its blocks are divided among cohorts.
func (p *Peer) callers() int {
	g := p.verifier.Genesis()
	if p.known.Load() == nil {
		return g.FoundingPeers
	}
	depth := min(p.agent.Directory.Table().Prefix(proof.BlockID(p.identity.Key())).Len, 24) // which is far more than any network has
	return max(g.FoundingPeers, g.CohortSize<<depth/g.SeatsPerPeer)
}

// acquaintances returns the peers in this one's routes and directory, in a random order.
func (p *Peer) acquaintances() []proof.Contact {
	some := p.agent.Known()
	rand.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	return some
}
