// Package repair keeps every saved revision with the cohort that should hold it.
//
// It has one rule, in [Repairer.Accept]: a copy is accepted if and only if its
// proof verifies and its bytes match. Nobody counts heads, and nobody asks who
// signed compared with who is seated today. The rest is ways of bringing copies
// to that rule, each a job that does one bounded round over an rpc.Link:
//
//	Reconcile  compare a seat with a neighbour, and pull the proofs we lack
//	Fetch      get the bytes of proofs that came without them
//	Expire     drop the proposals that a later revision has superseded, and nobody has proven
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
	"errors"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// A Repairer does one peer's share of repair. It is safe for concurrent use.
type Repairer struct {
	cfg     Config
	genesis *proof.Genesis

	// Each job's memory between its rounds.
	reconciler  reconciler
	fetcher     fetcher
	releaser    releaser
	auditor     auditor
	scrubber    scrubber
	departed    departed
	filer       filer
	reviewer    reviewer
	certifier   certifier
	expirer     expirer
	closedSeats map[proof.Prefix]proof.Term
	stamper     stamper
	votesNoted  sync.Once

	// What the jobs and handlers tell each other.
	progress   progress
	errands    errands
	takeovers  takeovers
	custody    custody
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

	fetchAlarm, reconcileAlarm, releaseAlarm, bridgeAlarm, expireAlarm, stampAlarm alarm

	randMu sync.Mutex
}

// New returns a Repairer that does nothing until it is called on.
func New(c Config) *Repairer {
	c.fillDefaults()
	r := &Repairer{
		cfg:        c,
		genesis:    c.Verifier.Genesis(),
		releaser:   releaser{silent: make(map[proof.Key]int)},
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
	c.Store.OnLoss(r.noteLost)
	return r
}

// Bytes reads a revision's content from the store. If the disk has damaged it,
// that is reported and another copy is fetched.
func (r *Repairer) Bytes(ref proof.Ref) ([]byte, error) {
	bytes, err := r.cfg.Store.Bytes(ref)
	if errors.Is(err, store.ErrCorrupt) {
		r.noteRotten(ref)
	}
	return bytes, err
}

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
