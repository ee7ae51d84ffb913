// Package steward is the daemon that keeps the ledger.
//
// Package ledger decides and package comet agrees on the order. This package is
// what touches the world: it answers peers from memory, watches for silence,
// gathers signatures on epochs, folds stamps, and audits the accused.
//
// Its folder holds the files identity.key, genesis.json, epochs, marks, marks.log, spent and witnessed, and the folders
// consensus and epoch log. While the other stewards have the ledger, only the key is irreplaceable:
// the rest comes from those stewards.
package steward

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/internal/base/mounts"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/base/release"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/protocol/steward/stewardship"
	"lanternpost.org/lanternpost/internal/steward/comet"
	"lanternpost.org/lanternpost/internal/steward/epochlog"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// maxConnections is how many peers a steward keeps a key or a connection for, and how many strangers besides.
const maxConnections = 1 << 18

// Config describes a steward. Dir, Genesis and Listen are required.
type Config struct {
	Dir              string
	Genesis          *proof.Genesis
	Listen, Announce []string    // multiaddrs
	ConsensusListen  string      // host:port; by default the one in the genesis
	Without          []proof.Key // see comet.Config
	WithoutPeers     bool        // see comet.Config
	Log              *slog.Logger
	Metrics          prometheus.Registerer

	// These let tests and the lab interfere. Consensus itself keeps to its own connections.
	Now             func() time.Time // the wall clock, which no wait goes by
	WrapHandler     func(rpc.Handler) rpc.Handler
	WrapCaller      func(rpc.Caller) rpc.Caller
	CheckpointBytes int // see comet.Config
}

func (c *Config) fillDefaults() {
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.WrapHandler == nil {
		c.WrapHandler = func(h rpc.Handler) rpc.Handler { return h }
	}
	if c.WrapCaller == nil {
		c.WrapCaller = func(caller rpc.Caller) rpc.Caller { return caller }
	}
}

type steward struct {
	Config
	ctx      context.Context // of Run; handlers have no other
	identity proof.Secret
	timing   *proof.Timing
	verifier *proof.Verifier
	caller   rpc.Caller
	engine   *comet.Engine
	metrics  *metrics

	replica     replica
	endorser    *endorser
	peerServer  *stewardship.Server
	markKeeping markKeeping
	roomFound   atomic.Pointer[time.Time] // see watchRoom
	witness     *home.Witness
	successions *home.Successions
	testified   *recent.Map[proof.Key, struct{}] // who sent a heartbeat while this steward was catching up
	lodging     lodging
	peerClocks  peerClocks
	stamps      stampBatcher
	audits      auditQueue
	serials     serials
	counters    *flow.Counters
	submitters  *flow.RateLimit
	bridgers    *flow.RateLimit
	markListers *flow.RateLimit
	recalls     sync.WaitGroup // the tasks that fetch other stewards' marks
	epochLog    epochlog.Dir
	spent       atomic.Pointer[wire.Spent]
	spentBefore []wire.Weight // as of the last run
	lastCount   atomic.Pointer[count]
	seated      chan seating // peers to nudge
}

// Run serves as a steward until ctx is done, when it returns nil.
func Run(ctx context.Context, c Config) error {
	if err := ledger.CheckRules(c.Genesis); err != nil {
		return err
	}
	c.fillDefaults()
	identity, err := home.Identity(c.Dir)
	if err != nil {
		return err
	}
	var serving atomic.Pointer[steward]
	node, err := transport.New(transport.Config{
		Network: c.Genesis.Network, Identity: identity, Listen: c.Listen, Announce: c.Announce, MaxConnections: maxConnections, Log: c.Log,
		Knows: func(id proof.Key) bool { s := serving.Load(); return s != nil && s.knows(id) },
		Shed: func(from proof.Key, request wire.Message) { // a peer is not to blame for this steward's load
			if s := serving.Load(); s != nil && rpc.Is[*wire.Heartbeat](request) {
				s.peerServer.Hear(from)
			}
		},
		Landmarks: func() (fellows []proof.Contact) {
			if s := serving.Load(); s != nil {
				for _, fellow := range s.verifier.Council() {
					fellows = append(fellows, fellow.Contact)
				}
			}
			return fellows
		},
	})
	if err != nil {
		return err
	}
	defer node.Close()

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	caller := c.WrapCaller(node)
	s, err := open(ctx, c, identity, caller)
	for ; comet.DiskFull(err); s, err = open(ctx, c, identity, caller) {
		node.Serve(rpc.HandlerFunc(refuseForWantOfRoom))
		if comet.AwaitRoom(ctx, c.Dir, c.Log); ctx.Err() != nil {
			return nil
		}
	}
	if err != nil {
		return err
	}
	defer s.endorser.close()
	s.counters = node.Counters()
	serving.Store(s)
	s.metrics.addShed(s.counters)
	if c.Metrics != nil {
		if err := c.Metrics.Register(s.metrics); err != nil {
			return err
		}
		defer c.Metrics.Unregister(s.metrics)
	}
	s.tryRoom() // or its first answers would say that its disk is full
	node.Serve(c.WrapHandler(s))
	c.Log.Info("steward started", "id", identity.Key().Short(), "addrs", node.Addrs(), "consensus", s.ConsensusListen)

	var tasks sync.WaitGroup
	for _, task := range []func(){s.keepLedger, s.endorse, s.keepPulse, s.observe, s.foldStamps, s.nudgeSeated, s.runAudits, s.watchQuotas, s.keepEpochLog, s.keepMarks, s.keepWitness, s.keepClock, s.watchRoom, s.showCouncil, s.keepLodged} {
		tasks.Go(task)
	}
	err = s.engine.Run(ctx)
	stop()
	tasks.Wait()
	s.recalls.Wait()
	s.markKeeping.files.close()
	if outgrown := ledger.Query(s.read, (*ledger.State).Outgrown); outgrown != nil && err != nil {
		return outgrown // in its own words, which consensus does not always pass on
	}
	return err
}

func open(ctx context.Context, c Config, identity proof.Secret, caller rpc.Caller) (*steward, error) {
	timing := &c.Genesis.Timing
	s := &steward{
		Config: c, ctx: ctx, identity: identity, timing: timing, caller: caller,
		replica:     replica{state: ledger.New(c.Genesis)},
		verifier:    proof.NewVerifier(c.Genesis, 1024),
		testified:   recent.New[proof.Key, struct{}](maxConnections),
		peerClocks:  peerClocks{shown: recent.New[proof.Key, proof.Time](maxConnections)},
		stamps:      newStampBatcher(timing),
		audits:      newAuditQueue(timing),
		counters:    new(flow.Counters),
		submitters:  flow.NewRateLimit(timing.Heartbeat.Std()/16, 256),
		bridgers:    flow.NewRateLimit(timing.Stamp.Std()/2, 4),
		markListers: flow.NewRateLimit(timing.Heartbeat.Std()/16, 256), // a burst is enough for all the pages twice
		epochLog:    epochlog.Dir(filepath.Join(c.Dir, "annals")),
		markKeeping: markKeeping{files: markFiles{dir: c.Dir, disks: mounts.Of(c.Dir)}, wake: make(chan struct{}, 1)},
		seated:      make(chan seating, 64),
	}
	s.successions = home.OpenSuccessions(c.Dir, s.verifier)
	s.spent.Store(new(wire.Spent))
	s.loadSpent()
	s.peerServer = stewardship.New(stewardship.Config{
		ID: identity.Key(), Verifier: s.verifier, Marks: loadMarks(c.Dir), Read: s.read, CaughtUp: s.replica.caughtUp.Load,
		SignedEpoch: s.signedEpoch, Spent: s.spent.Load, Now: time.Now, LastBlock: func() time.Time { return s.replica.appliedAt },
		MarksUnsaved: s.markKeeping.hasFailed, Release: release.Name(),
	})
	if s.ConsensusListen == "" {
		seat := s.seat()
		if seat < 0 {
			return nil, fmt.Errorf("the genesis lists no serving steward %v; a newcomer must be told where to listen for consensus", identity.Key())
		}
		s.ConsensusListen = s.verifier.Council()[seat].Consensus
	}
	if err := s.checkWithout(); err != nil {
		return nil, err
	}
	var err error
	if s.endorser, err = openEndorser(filepath.Join(c.Dir, "epochs"), identity, s.verifier, c.Log); err != nil {
		return nil, err
	}
	if s.witness, err = home.OpenWitness(c.Dir, s.verifier); err != nil {
		return nil, err
	}
	if err := checkMarks(c.Dir); err != nil {
		return nil, err
	}
	consensus := comet.Config{
		Dir: consensusDir(c.Dir), Identity: identity, Listen: s.ConsensusListen,
		Checked:  machine{s}.signIssued,
		Verifier: s.verifier, Caller: caller, Log: c.Log, Now: c.Now, Without: c.Without, WithoutPeers: c.WithoutPeers, CheckpointBytes: c.CheckpointBytes,
	}
	if home.Unused(c.Dir) {
		consensus.Found = func() error { return home.MarkUsed(c.Dir) }
	}
	s.engine = comet.New(consensus, machine{s})
	s.metrics = newMetrics(s)
	return s, nil
}

func consensusDir(dir string) string { return filepath.Join(dir, "consensus") }

// LastVoted returns the block on which a steward last voted, by the record in its home. It is zero if that is lost or damaged.
func LastVoted(dir string, id proof.Key) (block int64, err error) {
	return comet.LastVoted(consensusDir(dir), id)
}

// ErrWithout is wrapped by Run's error if Config.Without names an id that is no other steward's.
var ErrWithout = errors.New("--without must name another steward")

// checkWithout refuses a mistyped id. It lets one pass that has been voted out since, so that the steward still starts.
func (s *steward) checkWithout() error {
	for _, id := range s.Without {
		served := s.Genesis.Stewards.Seat(id) >= 0 || slices.ContainsFunc(s.verifier.Successions(), func(c proof.Succession) bool { return c.Stewards.Seat(id) >= 0 })
		if id == s.identity.Key() {
			return fmt.Errorf("%w, and %v is this one", ErrWithout, id)
		} else if !served {
			return fmt.Errorf("%w, and the genesis file has none with the id %v", ErrWithout, id)
		}
		s.Log.Warn("this steward will not wait for another, as --without says; that is safe only while the other is off", "steward", id)
	}
	return nil
}

// seat returns this steward's place in the council, or -1.
func (s *steward) seat() int { return s.verifier.Council().Seat(s.identity.Key()) }

// sleep waits for d, and reports whether the steward is still running.
func (s *steward) sleep(d time.Duration) bool { return s.await(nil, d) }

// await is sleep, cut short by wake.
func (s *steward) await(wake <-chan struct{}, d time.Duration) bool {
	select {
	case <-s.ctx.Done():
	case <-wake:
	case <-time.After(d):
	}
	return s.ctx.Err() == nil
}

// forever is a wait that only a wake ends.
const forever = 1000 * time.Hour

// A signal wakes all who wait for the next change of something.
type signal struct {
	mu sync.Mutex
	ch chan struct{}
}

// next returns a channel that the next raise closes. Take it before looking at the thing.
func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch == nil {
		s.ch = make(chan struct{})
	}
	return s.ch
}

func (s *signal) raise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch != nil {
		close(s.ch)
		s.ch = nil
	}
}
