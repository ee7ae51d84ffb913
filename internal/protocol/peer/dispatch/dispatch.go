// Package dispatch joins the parts of the protocol that make up one peer: a cohort
// member, a repairer and an agent for the stewards. It passes each request to the
// part that it is for, and runs their background work.
//
// The peer's daemon and the simulator both run this. They differ only in the
// clocks, the disk and the network that they give it.
package dispatch

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/upload"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/protocol/peer/membership"
	"lanternpost.org/lanternpost/internal/protocol/peer/quota"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Config is what the protocol needs from the machine that it runs on.
type Config struct {
	Identity      proof.Secret
	VotingKey     proof.Secret  // new at each start
	Invitation    *record.Token // needed only until the peer is admitted
	CapacityBytes func() int64  // see [membership.Config]
	MarkLost      bool          // likewise
	Addrs         func() []string

	Verifier   *proof.Verifier
	Store      *store.Store
	Directory  *directory.Replica // by which Caller, and the task given to Run, should correct addresses
	Findings   *findings.Book
	SaveRoutes func([]wire.Route, *directory.Saved) error // see [membership.Config]
	Caller     rpc.Caller
	Log        *slog.Logger

	Uptime func() time.Duration // goes on counting while the machine sleeps
	Now    func() time.Time     // a clock that is never set
	Date   func() time.Time     // the wall clock

	// The rest is optional.
	Release      string       // the name of this program's
	SaveFindings func() error // see [repair.Config]
	SaveEpochs   func() error // makes what Verifier has witnessed durable
	Pacer        *flow.Pacer
	Rand         *rand.ChaCha8       // see [repair.Config]
	HoldVote     func(*wire.Propose) // see [cohort.Config]
	Watcher      Watcher
	Uplink       func() (float64, int)                // see [upload.StageConfig]
	AsStranger   func(rpc.Link, bool, func(rpc.Link)) // see [repair.Config]
}

// A Watcher is told of steps that leave no trace in any message. The simulator's judge is one.
type Watcher interface {
	// Located is called when repair has looked for a block's cohort, and found this route.
	Located(*wire.Route)
	// TookOver is called when a handover has made the peer ready in a term.
	TookOver(ch *proof.Charter, whole bool)
}

// maxRoutes bounds the routes that a peer keeps to other cohorts than its own. It seldom needs any.
const maxRoutes = 256

// A Peer is safe for concurrent use.
type Peer struct {
	Member   *cohort.Member
	Stage    *upload.Stage
	Repairer *repair.Repairer
	Agent    *membership.Agent
	Jobs     []repair.Job // that Run starts

	config  Config
	finder  *quorum.Client
	weights quota.Tracker
	orders  *orderFinder
}

// New makes the parts, each of which calls on the others.
func New(c Config) *Peer {
	p, id := &Peer{config: c}, c.Identity.Key()
	p.orders = newOrderFinder(c.Store, c.Uptime, func(shown *proof.Proof) (proof.Verified, error) {
		return c.Verifier.Verify(shown, p.Agent.LedgerDate())
	})
	p.weights.Uptime = c.Uptime
	p.weights.Open = func(seat proof.Prefix) bool {
		standing, _ := p.Member.Standing(seat.First())
		return standing.Open
	}
	p.Member = cohort.NewMember(cohort.Config{
		ID: id, VotingKey: c.VotingKey, Store: c.Store, Verifier: c.Verifier, Uptime: c.Uptime,
		MayWrite:     p.mayWrite,
		Reprieve:     p.reprieve,
		WritersSince: func(collection proof.Key) proof.Term { return p.Agent.WritersSince(collection) },
		Guard:        func(collection proof.Key) record.Guard { return p.Agent.Guard(collection) },
		HoldVote:     c.HoldVote,
		Pull:         func(link rpc.Link, prefix proof.Prefix) cohort.Pull { return p.Repairer.Pull(link, prefix) },
		Superseded:   func() { p.Agent.Nudge() },
	})
	p.Stage = upload.NewStage(upload.StageConfig{
		Self: id, Network: c.Verifier.Genesis().Network, Now: c.Now, Route: p.Member.Route, Complete: p.complete, Uplink: c.Uplink,
	})
	p.Member.Stage = p.Stage
	p.Agent = membership.New(membership.Config{
		Identity: c.Identity, Invitation: c.Invitation, Capacity: c.CapacityBytes, Addrs: c.Addrs, Date: c.Date, MarkLost: c.MarkLost,
		Member: p.Member, Directory: c.Directory, Caller: c.Caller, Log: c.Log, SaveRoutes: c.SaveRoutes, Moved: p.moved, Release: c.Release,
	})
	p.Agent.TookOver, p.Member.Horizons = p.tookOver, p.Agent.Horizons
	p.finder = quorum.NewClient(c.Verifier, maxRoutes, p.Agent.Hints)
	p.Repairer = repair.New(repair.Config{
		Self: id, Store: c.Store, Verifier: c.Verifier, Seats: p.Member, Findings: c.Findings,
		Pacer: c.Pacer, Now: c.Now, Date: c.Date, Rand: c.Rand, Log: c.Log,
		Bare: p.Agent.Bare, Arriving: p.Stage.Arriving, Predecessors: p.Member.Predecessors, Acknowledge: p.Member.Acknowledge,
		AsStranger: c.AsStranger, Acquaintances: p.Agent.Known, Directory: c.Directory, Leaving: p.Agent.Leaving,
		Locate: p.locate, Stamp: p.stamp, Accuse: p.Agent.Accuse, ReportFork: p.Agent.ReportFork, File: p.Agent.FileFindings,
		Horizons: p.Agent.Horizons, ReportDated: p.Agent.ReportDated,
		Learn: p.learn, FileFork: p.Agent.FileFork, FiledLosses: p.Agent.FiledLosses, EndLosses: p.Agent.EndLosses, SaveFindings: c.SaveFindings,
	})
	p.Member.Accept, p.Member.Published, p.Member.Bytes = p.Repairer.Accept, p.Repairer.Published, p.Repairer.Bytes
	p.Agent.Filling, p.Agent.Copying = p.Repairer.WakeFetch, p.Repairer.Copying
	p.Jobs = p.Repairer.Jobs()
	return p
}

// Run does the peer's background work until the task should give up.
// It fails only if the ledger will not admit the peer, or the network has outgrown this program.
func (p *Peer) Run(task rpc.Task) error {
	p.Repairer.Start(task, p.Jobs)
	task.Go(p.weigh)
	return p.Agent.Run(task)
}

// StoreUnchecked is the refusal to hand over a term before the stewards have judged the store.
var StoreUnchecked = &wire.Failure{Reason: wire.ErrBusy, Detail: "the stewards have yet to say whether this disk is an old one"}

var noSuchPiece = &wire.Failure{Reason: wire.ErrMissing}

// Handle implements [rpc.Handler]. It returns nil for a request that no part takes.
func (p *Peer) Handle(from proof.Key, request wire.Message) wire.Message {
	switch r := request.(type) {
	case *wire.Close, *wire.AskClosed, *wire.ListPending, *wire.ListFreezes, *wire.Urgent:
		// In reply to these a member vouches for its store, which may
		// have been restored from a backup between any two of them. A move goes by this refusal too.
		if !p.Agent.StoreChecked() {
			return StoreUnchecked
		}
	case *wire.Salvage:
		return p.salvage(from, r)
	case *wire.Guess: // one that is to be served has been aimed on arrival, and comes as a FetchPiece
		return noSuchPiece
	case *wire.Locate:
		return p.Agent.Locate(r)
	case *wire.FetchDirectory:
		return p.Agent.Directory.Answer(r)
	case *wire.Announce:
		if err := p.Agent.Announced(from, r.Address); err != nil {
			return wire.Fail(err)
		}
		return new(wire.Done)
	case *wire.Draft:
		return p.draft(from, r)
	case *wire.Deliver:
		return p.deliver(from, r)
	case *wire.Supply:
		return orFailure(p.Stage.Supply(r))
	case *wire.FetchStaged:
		return orFailure(p.Stage.Piece(from, r))
	case *wire.Weigh:
		if !p.isSteward(from) {
			return wire.Fail(wire.ErrForbidden)
		}
		return p.weights.Answer(r, p.Agent.Quota)
	case *wire.ShowCouncil:
		err := p.config.Verifier.Follow(r.Successions) // they prove themselves, and the sender may be a newcomer
		if !p.hasServed(from) {
			return wire.Fail(wire.ErrForbidden)
		}
		if err == nil {
			err = p.config.Verifier.Witness(r.Witnessed...)
		}
		if err == nil && p.config.SaveEpochs != nil {
			err = p.config.SaveEpochs()
		}
		return orFailure(new(wire.Done), err)
	case *wire.Nudge:
		if p.isSteward(from) {
			p.Agent.Nudge()
		}
		return new(wire.Done)
	}
	if reply := p.Member.Handle(from, request); reply != nil {
		return reply
	}
	reply := p.Repairer.Handle(from, request)
	if status, ok := reply.(*wire.Status); ok {
		status.Runs = wire.ThisProgram(p.config.Release)
	}
	return reply
}

// salvage looks for a freeze first, so that a page which shows one has all that the member has acknowledged.
func (p *Peer) salvage(from proof.Key, r *wire.Salvage) wire.Message {
	freeze, err := p.Member.SyncedFreeze(r.Collection)
	if err != nil {
		return wire.Fail(err)
	}
	reply := p.Repairer.Handle(from, r)
	if page, ok := reply.(*wire.Salvaged); ok && freeze.Serial > 0 {
		page.Freeze = &freeze
	}
	return reply
}

func (p *Peer) isSteward(id proof.Key) bool { return p.config.Verifier.Council().Seat(id) >= 0 }

// hasServed is also true of a steward that has retired.
func (p *Peer) hasServed(id proof.Key) bool {
	v := p.config.Verifier
	return v.Genesis().Stewards.Seat(id) >= 0 || slices.ContainsFunc(v.Successions(), func(s proof.Succession) bool { return s.Stewards.Seat(id) >= 0 })
}

func (p *Peer) moved(ch *proof.Charter) {
	if ch.Incomplete() {
		p.config.Findings.Report(p.config.Date(), findings.Finding{
			Kind:   findings.IncompleteHandover,
			Ref:    proof.Ref{Block: ch.Prefix.First(), Revision: proof.Revision{Term: ch.Gap.To}},
			Detail: fmt.Sprintf("the cohort of %v took over without terms %d to %d", ch.Prefix, ch.Gap.From, ch.Gap.To-1),
		})
	}
	p.Repairer.Wake()
}

// locate returns a block's route, which is no older than the one that the member knows.
func (p *Peer) locate(link rpc.Link, block proof.BlockID) (*wire.Route, error) {
	known := p.Member.Route(block)
	start := known
	if known != nil && p.config.Verifier.CheckCharter(&known.Charter) != nil {
		start = nil // the stewards who signed it have retired since, and nothing bridges it
	}
	route, err := p.finder.Refresh(link, block, start)
	if err != nil {
		return nil, err
	} else if known != nil && route.Charter.Term < known.Charter.Term {
		return nil, fmt.Errorf("nobody shows a charter as new as that of term %d", known.Charter.Term)
	}
	if p.config.Watcher != nil {
		p.config.Watcher.Located(route)
	}
	return route, nil
}

// learn takes a route from other peers only if it is news, since their addresses must not replace the stewards'.
func (p *Peer) learn(route *wire.Route) error {
	if known := p.Member.Route(route.Charter.Prefix.First()); known != nil && known.Charter.Term >= route.Charter.Term {
		return nil
	}
	return p.Member.Learn(route)
}

func (p *Peer) stamp(link rpc.Link, root proof.Hash, blocks []proof.BlockID) (*proof.Stamp, []proof.Horizon, error) {
	return council.Stamp(link, p.config.Verifier, root, blocks)
}

func (p *Peer) tookOver(ch *proof.Charter, whole bool) {
	p.Repairer.TookOver(ch, whole)
	if p.config.Watcher != nil {
		p.config.Watcher.TookOver(ch, whole)
	}
}
