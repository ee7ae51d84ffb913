// Package repair keeps every saved revision with the cohort that should hold it.
//
// It has one rule, in [Repairer.Accept]: a copy is accepted if and only if its
// proof verifies and its bytes match. Nobody counts heads, and nobody asks who
// signed compared with who is seated today. The rest is ways of bringing copies
// to that rule, each a job that does one bounded round over an rpc.Link:
//
//	Reconcile  compare a seat with a neighbour, and pull the proofs we lack
//	Fetch      get the bytes of proofs that came without them
//	Inherit    get the proposals of earlier terms, whose proofs may yet be shown
//	Release    offer what lies outside our seats, and drop it against receipts
//	Follow     find out without the stewards that a seat has passed to others
//	Audit      read from a neighbour as a stranger would, and pursue its failures
//	Witness    do that for an auditor whose neighbour knows its address
//	Scrub      check our own disk
//	Stamp      have new proofs dated before their terms are closed, and let those terms close
//	Certify    get certificates for the revisions that lack one, to show that they were saved
//	Bridge     keep proofs anchored when their stewards have retired
//	File       have the ledger keep the findings that must outlive this peer
//	Review     find again in the store what the book of findings has lost
//	Resolve    tell the ledger of its losses that have ended
//
// A job returns how long to wait before its next round. Different jobs may run
// at once, but no job alongside itself. All that they must not forget is in the
// store, so a restart costs only time. Any copy may turn out to be the last, so
// whoever completes one syncs it before waiting for anything else.
package repair

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/horizon"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Seats is what a peer knows of its cohorts.
type Seats interface {
	// Routes returns the newest charters that seat the peer, sorted by prefix.
	Routes() []*wire.Route
	// Standing reports false if the newest charter that the peer knows for a
	// block does not seat it.
	Standing(proof.BlockID) (wire.Standing, bool)
}

// Config connects a Repairer to its peer.
type Config struct {
	Self     proof.Key
	Store    *store.Store
	Verifier *proof.Verifier
	Seats    Seats
	Now      func() time.Time // for pacing, which a clock that is set back must not stall

	// Locate returns the newest route known for a block, verified. Release needs it.
	Locate func(rpc.Link, proof.BlockID) (*wire.Route, error)
	// Stamp has the stewards date root. It returns a stamp with that as its leaf, and
	// the horizons of all the blocks, checked against the stamp's epoch. The Stamp job needs it.
	Stamp func(link rpc.Link, root proof.Hash, blocks []proof.BlockID) (*proof.Stamp, []proof.Horizon, error)

	// The rest is optional.

	// Acknowledge returns the peer's standing for a revision, and if that is open, its signature as in a wire.Ack.
	Acknowledge func(proof.Ref) (wire.Standing, proof.Signature)
	// Learn tells Seats of a route that Locate has found.
	Learn func(*wire.Route) error
	// Horizons returns what the stewards have said of the horizons in the peer's seats.
	Horizons func() horizon.Table
	// ReportDated tells the ledger of seats in which the peer has had all that it took over stamped.
	ReportDated func(rpc.Link, []record.DatedSeat) error
	// Predecessors returns the verified routes of the terms that a seat has taken over from.
	Predecessors func(*wire.Route) []*wire.Route
	// Bare reports whether a member stands in for one that is expected back, and so fetches no bytes for a seat.
	Bare func(prefix proof.Prefix, member proof.Key) bool
	// Leaving reports whether the peer has been told to leave.
	Leaving func() bool
	// AsStranger calls f with a link on which this peer has a new identity, and perhaps a reader's pass.
	AsStranger func(link rpc.Link, withPass bool, f func(rpc.Link))
	// Acquaintances returns, in a new slice, some peers that may be witnesses of audits.
	Acquaintances func() []proof.Contact
	// Listed returns the members of a block's cohort, as the directory has them.
	Listed func(proof.BlockID) []proof.Contact
	// Accuse asks the stewards to audit a peer for a revision. It must not block.
	Accuse func(peer proof.Key, p *proof.Proof)
	// ReportFork shows the stewards both sides of a fork. It must not block.
	ReportFork func(a, b *proof.Proof)
	// FileFork does that and waits, and reports whether the ledger had nothing to learn from them.
	FileFork func(link rpc.Link, a, b *proof.Proof) (known bool, err error)
	// File hands findings to the ledger, and reports whether it had them all already.
	File func(rpc.Link, []findings.Finding) (known bool, err error)
	// FiledLosses returns the confirmed losses that are not resolved, and this peer's open allegations, as some steward lists them.
	FiledLosses func(rpc.Link) ([]record.Filed, error)
	// EndLosses tells the ledger that this member lacks nothing in a cohort, but for the losses in a list from FiledLosses.
	EndLosses func(rpc.Link, proof.Prefix, []record.Filed) error
	// SaveFindings makes the book durable.
	SaveFindings func() error

	Findings *findings.Book
	Pacer    *flow.Pacer
	Date     func() time.Time // for judging and reporting; by default, Now
	Rand     *rand.ChaCha8    // for the Repairer alone; audits and receipts rely on its secrecy
	Log      *slog.Logger

	// Arriving, if set, reports whether a revision's bytes are still on their way from its write.
	Arriving func(proof.Ref) bool
}

func (c *Config) fillDefaults() {
	if c.Acknowledge == nil {
		c.Acknowledge = func(proof.Ref) (closed wire.Standing, none proof.Signature) { return closed, none }
	}
	if c.Learn == nil {
		c.Learn = func(*wire.Route) error { return nil }
	}
	if c.Horizons == nil {
		c.Horizons = func() horizon.Table { return horizon.Table{} }
	}
	if c.ReportDated == nil {
		c.ReportDated = func(rpc.Link, []record.DatedSeat) error { return nil }
	}
	if c.Predecessors == nil {
		c.Predecessors = func(*wire.Route) []*wire.Route { return nil }
	}
	if c.Bare == nil {
		c.Bare = func(proof.Prefix, proof.Key) bool { return false }
	}
	if c.Leaving == nil {
		c.Leaving = func() bool { return false }
	}
	if c.AsStranger == nil {
		c.AsStranger = func(link rpc.Link, _ bool, f func(rpc.Link)) { f(link) }
	}
	if c.Acquaintances == nil {
		c.Acquaintances = func() []proof.Contact { return nil }
	}
	if c.Listed == nil {
		c.Listed = func(proof.BlockID) []proof.Contact { return nil }
	}
	if c.Accuse == nil {
		c.Accuse = func(proof.Key, *proof.Proof) {}
	}
	if c.ReportFork == nil {
		c.ReportFork = func(_, _ *proof.Proof) {}
	}
	if c.FileFork == nil {
		c.FileFork = func(rpc.Link, *proof.Proof, *proof.Proof) (bool, error) { return true, nil }
	}
	if c.File == nil {
		c.File = func(rpc.Link, []findings.Finding) (bool, error) { return true, nil }
	}
	if c.FiledLosses == nil {
		c.FiledLosses = func(rpc.Link) ([]record.Filed, error) { return nil, nil }
	}
	if c.EndLosses == nil {
		c.EndLosses = func(rpc.Link, proof.Prefix, []record.Filed) error { return nil }
	}
	if c.SaveFindings == nil {
		c.SaveFindings = func() error { return nil }
	}
	if c.Findings == nil {
		c.Findings = new(findings.Book)
	}
	if c.Pacer == nil {
		c.Pacer = flow.NewPacer(0)
	}
	if c.Date == nil {
		c.Date = c.Now
	}
	if c.Rand == nil {
		var seed [32]byte
		cryptorand.Read(seed[:])
		c.Rand = rand.NewChaCha8(seed)
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
}

// A Repairer does one peer's share of repair. It is safe for concurrent use.
type Repairer struct {
	cfg     Config
	genesis *proof.Genesis

	// Each job's memory between its rounds.
	reconciler   reconciler
	fetcher      fetcher
	releaser     releaser
	auditor      auditor
	scrubber     scrubber
	departed     departed
	filer        filer
	reviewer     reviewer
	certifier    certifier
	inheritances map[proof.Prefix]*inheritance
	closedSeats  map[proof.Prefix]proof.Term
	stamper      stamper
	votesNoted   sync.Once

	// What the jobs and handlers tell each other.
	progress   progress
	errands    errands
	takeovers  takeovers
	custody    custody
	undropped  undropped
	former     formerHolders
	unfinished unfinished
	health     *flow.Peers                               // who has let a download down lately
	missed     *recent.Map[proof.Ref, struct{}]          // the wanted revisions that nobody has served lately
	arrivals   *recent.Map[proof.Ref, time.Time]         // when the latest proofs came
	handIns    *recent.Map[handIn, *proof.Certificate]   // nil where the proof has come, and awaits its certificate
	ahead      *recent.Map[hint, struct{}]               // that reconcile has yet to look at
	seated     *recent.Map[proof.Prefix, *wire.Route]    // the seats that the peer has had since release last looked
	takingOver *recent.Map[proof.Prefix, time.Time]      // when a relaxed handover last got on there
	serving    *recent.Map[proof.Ref, []*wire.Piece]     // what other peers are fetching in pieces
	damaged    *recent.Map[proof.BlockID, proof.BlockID] // blocks that have lost a record since reconcile last looked

	fetchAlarm, reconcileAlarm, releaseAlarm, bridgeAlarm, inheritAlarm, stampAlarm alarm

	randMu sync.Mutex
}

// New returns a Repairer that does nothing until it is called on.
func New(c Config) *Repairer {
	c.fillDefaults()
	r := &Repairer{
		cfg:        c,
		genesis:    c.Verifier.Genesis(),
		releaser:   releaser{silent: make(map[proof.Key]bool)},
		auditor:    auditor{met: recent.New[proof.Key, uint64](maxMet)},
		unfinished: unfinished{kept: make(map[proof.Ref]keptPieces)},
		health:     flow.NewPeers(maxMet),
		missed:     recent.New[proof.Ref, struct{}](maxArrivals),
		arrivals:   recent.New[proof.Ref, time.Time](maxArrivals),
		handIns:    recent.New[handIn, *proof.Certificate](maxHandIns),
		ahead:      recent.New[hint, struct{}](wire.MaxSeats),
		seated:     recent.New[proof.Prefix, *wire.Route](2 * wire.MaxSeats),
		takingOver: recent.New[proof.Prefix, time.Time](wire.MaxSeats),
		serving:    recent.New[proof.Ref, []*wire.Piece](maxServing),
		damaged:    recent.New[proof.BlockID, proof.BlockID](wire.MaxSeats),
	}
	r.former.load(c.Store)
	c.Store.OnLoss(r.noteLost)
	c.Store.OnRot(r.noteRotten)
	c.Store.KeepProposals(everywhere)
	return r
}

// Accept is the one rule of repair. It stores p if it verifies, along with
// bytes if there are any and they match. Without them, the bytes become wanted.
// What it stored is durable after the store's next Sync.
//
// A copy that fails the rule gets an error that wraps wire.ErrInvalid. Since anyone may
// have sent it, a proof that is [Repairer.belated] is not kept, and its entry is not Held.
func (r *Repairer) Accept(p *proof.Proof, bytes []byte) (store.Entry, error) {
	if r.belated(p, bytes) {
		v, err := r.verify(p, nil)
		if err != nil {
			return store.Entry{}, err
		}
		return store.Entry{Ref: v.Ref(), Size: p.Proposal.Size}, nil
	}
	added, err := r.accept(p, bytes, false)
	return added.Entry, err
}

// verify is the rule itself.
func (r *Repairer) verify(p *proof.Proof, bytes []byte) (proof.Verified, error) {
	// The store keeps the verdict, so it goes by the stewards' epochs and not by this peer's clock.
	v, err := r.cfg.Verifier.Verify(p, 0)
	if err == nil && len(bytes) > 0 {
		err = p.Proposal.CheckContent(bytes)
	}
	if err != nil {
		return v, fmt.Errorf("%w: %w", wire.ErrInvalid, err)
	}
	return v, nil
}

func (r *Repairer) accept(p *proof.Proof, bytes []byte, handover bool) (store.Added, error) {
	v, err := r.verify(p, bytes)
	if err != nil {
		return store.Added{}, err
	}
	if len(bytes) == 0 {
		bytes = nil
	}
	add := r.cfg.Store.AddProof
	if handover {
		add = r.cfg.Store.CarryProof
	}
	added, err := add(v, bytes)
	if err != nil {
		return added, fmt.Errorf("accept %v: %w", v.Ref(), err)
	}
	r.noteAdded(v, added)
	return added, nil
}

// acceptDurably is accept for a caller that has no sync of its own. Even a bare proof can complete a copy, whose bytes were here.
func (r *Repairer) acceptDurably(p *proof.Proof, bytes []byte, handover bool) error {
	added, err := r.accept(p, bytes, handover)
	if added.GainedBytes {
		_ = r.cfg.Store.Sync() // our own disk is no fault of the sender's
	}
	return err
}

// noteAdded makes the reports that a newly stored proof calls for.
func (r *Repairer) noteAdded(v proof.Verified, added store.Added) {
	if added.New {
		r.arrivals.Put(v.Ref(), r.cfg.Now())
		r.wantCertificate(wish{Ref: v.Ref()})
		r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Corruption, Ref: v.Ref()})
	}
	switch {
	case added.New && !added.Held:
		r.fetchAlarm.ring()
	case !added.New && added.GainedBytes:
		r.noteRestored(v.Ref())
	case added.New:
		r.wakeForTwin(v.Ref().Block)
	}
	switch {
	case added.New && v.Verdict() == proof.Unanchored && !r.reanchor(v.Ref()): // the store may have the bridge that it came without
		r.report(findings.Finding{Kind: findings.Unanchored, Ref: v.Ref(),
			Detail: "accepted after its term had ended, with no timely stamp"})
	case added.New && v.Under(r.cfg.Horizons().Of(v.Ref().Block)).Verdict() == proof.Unanchored:
		r.stampAlarm.ring() // to find out soon whether anybody has a stamp for it
	case !added.New && v.Stamped():
		r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Unanchored, Ref: v.Ref()})
	}
	if added.New && added.Rival != nil {
		r.reportFork(v, added.Rival.Ref)
	}
	if added.New {
		r.reportClash(v)
	}
}

func (r *Repairer) noteRestored(ref proof.Ref) {
	r.progress.repaired(r.cfg.Now())
	r.missed.Delete(ref)
	r.endMissing(ref)
	r.wantCertificate(wish{Ref: ref})
	r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Corruption, Ref: ref})
}

func (r *Repairer) reportFork(a proof.Verified, rival proof.Ref) {
	b, err := r.verified(rival)
	if err != nil {
		r.report(findings.Finding{Kind: findings.Fork, Ref: a.Ref(), Detail: "the other proof is unreadable: " + err.Error()})
		return
	}
	if b.Ref().Hash.Compare(a.Ref().Hash) < 0 {
		a, b = b, a // so that every peer makes the same report
	}
	for _, f := range forkFindings(a, b) {
		r.report(f)
	}
	r.cfg.ReportFork(a.Proof(), b.Proof())
}

// forkFindings names those who voted for both sides of a fork, of which a has the lower hash.
func forkFindings(a, b proof.Verified) (list []findings.Finding) {
	detail := fmt.Sprintf("voted for both %.12s and %.12s", a.Ref().Hash, b.Ref().Hash)
	for _, signer := range proof.DoubleSigners(a, b) {
		list = append(list, findings.Finding{Kind: findings.Fork, Peer: signer, Ref: a.Ref(), Detail: detail})
	}
	return list
}

func (r *Repairer) verified(ref proof.Ref) (proof.Verified, error) {
	p, err := r.cfg.Store.Proof(ref)
	if err != nil {
		return proof.Verified{}, err
	}
	return r.cfg.Verifier.Verify(p, proof.At(r.cfg.Date()))
}

// Bytes reads a revision's content from the store. If the disk has damaged it,
// that is reported and another copy is fetched.
func (r *Repairer) Bytes(ref proof.Ref) ([]byte, error) { return r.cfg.Store.Bytes(ref) }

// serves reports whether the peer may tell others that it holds a revision.
func (r *Repairer) serves(e store.Entry) bool { return e.Held && !r.cfg.Store.CannotRead(e.Ref) }

func (r *Repairer) noteRotten(ref proof.Ref) {
	r.report(findings.Finding{Kind: findings.Corruption, Ref: ref, Detail: "the bytes on disk do not match their proof"})
	r.fetchAlarm.ring()
}

// wants reports whether the store has a revision's proof without its bytes.
func (r *Repairer) wants(ref proof.Ref) bool {
	e, err := r.cfg.Store.Entry(ref)
	return !e.Held && !gone(err)
}

// copyOf returns the proof of e, with the bytes if they are held.
func (r *Repairer) copyOf(e store.Entry) (wire.Copy, error) {
	p, err := r.cfg.Store.Proof(e.Ref)
	if err != nil {
		return wire.Copy{}, err
	}
	c := wire.Copy{Proof: *p}
	if e.Held {
		c.Bytes, err = r.Bytes(e.Ref)
	}
	return c, err
}

// Blame reports the sender of a copy, if err says that the copy was forged, and
// reports whether it does. Only neighbours are named: other names cost nothing.
func (r *Repairer) Blame(sender proof.Key, ref proof.Ref, err error) bool {
	if forged(err) {
		r.report(findings.Finding{Kind: findings.BadProof, Peer: r.account(sender), Ref: ref, Detail: err.Error()})
	}
	return forged(err)
}

// forged reports whether err rejects a copy as false. An unknown council may mean only that this peer is behind.
func forged(err error) bool {
	return errors.Is(err, proof.ErrContent) || errors.Is(err, proof.ErrInvalid) && !errors.Is(err, proof.ErrUnknownCouncil)
}

// labelled returns f with its block's name, if its kind takes one and the store can tell.
func (r *Repairer) labelled(f findings.Finding) findings.Finding {
	if f.Kind.Labelled() {
		if p, err := r.cfg.Store.Proof(f.Ref); err == nil {
			f.Label = findings.Label{Collection: p.Proposal.Collection, Name: p.Proposal.Name}
		}
	}
	return f
}

func (r *Repairer) report(f findings.Finding) {
	if r.cfg.Findings.Report(r.cfg.Date(), r.labelled(f)) {
		r.filer.bell.Raise()
		r.cfg.Log.Warn("finding", "kind", f.Kind, "peer", f.Subject().Blamed().Short(), "revision", f.Ref, "detail", f.Detail)
	}
}

// Neighbour reports whether id shares a cohort with this peer.
func (r *Repairer) Neighbour(id proof.Key) bool {
	return slices.ContainsFunc(r.cfg.Seats.Routes(), func(route *wire.Route) bool { return route.Charter.Seat(id) >= 0 })
}

// account returns id for a neighbour, and the zero key for every stranger.
func (r *Repairer) account(id proof.Key) proof.Key {
	if r.Neighbour(id) {
		return id
	}
	return proof.Key{}
}

// others returns the members of a cohort but for this peer.
func (r *Repairer) others(route *wire.Route) []proof.Contact {
	var others []proof.Contact
	for i, m := range route.Charter.Members {
		if m.ID != r.cfg.Self {
			others = append(others, route.Contact(i))
		}
	}
	return others
}

// A seat is another peer's place in one of our cohorts.
type seat struct {
	prefix proof.Prefix
	member proof.Contact
}

func (r *Repairer) randomHash() (h proof.Hash) {
	r.randMu.Lock()
	defer r.randMu.Unlock()
	r.cfg.Rand.Read(h[:])
	return h
}

func (r *Repairer) randomBelow(n int) int {
	r.randMu.Lock()
	defer r.randMu.Unlock()
	return int(r.cfg.Rand.Uint64() % uint64(n))
}

func (r *Repairer) shuffle(n int, swap func(i, j int)) {
	r.randMu.Lock()
	defer r.randMu.Unlock()
	rand.New(r.cfg.Rand).Shuffle(n, swap)
}

// jitter spreads waits around d, so that peers started together drift apart.
func (r *Repairer) jitter(d time.Duration) time.Duration {
	return d * time.Duration(75+r.randomBelow(51)) / 100
}
