package repair

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/protocol/fetch"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// maxStrikes is how many failures on one revision make an omission. Fewer may be
	// a restart, or a disk that has just been found damaged.
	maxStrikes  = 3
	maxSuspects = 16
	maxMet      = 1024
)

// errWithheld is a failure that a member has no excuse for, unlike silence.
var errWithheld = errors.New("does not serve a revision")

type auditor struct {
	suspects []*suspect // in the order of their turns

	// Left to chance, a liar can go unasked for any length of time. So neighbours
	// take turns, and those that have never had one come first, and sooner.
	turns uint64
	met   *recent.Map[proof.Key, uint64] // the number of each one's last turn
}

// A suspect is a neighbour that has failed an audit and has yet to be cleared.
type suspect struct {
	seat
	ref     proof.Ref
	since   time.Time // of its first failure in a row
	strikes int
	given   bool      // it has accepted ref from us
	parole  time.Time // it served ref after that, and must do so again at this time
}

// Audit reads a random revision from the next neighbour, and follows up one suspect.
// It uses the messages that clients do, so a member cannot pass by serving repair alone.
func (r *Repairer) Audit(link rpc.Link) (wait time.Duration, err error) {
	a := &r.auditor
	due := func(s *suspect) bool { return !s.parole.After(r.cfg.Now()) }
	if i := slices.IndexFunc(a.suspects, due); i >= 0 {
		s := a.suspects[i]
		a.suspects = slices.Delete(a.suspects, i, i+1)
		err = r.pursue(link, s)
	}
	next, pickErr := r.pick(r.inTurn())
	firstMeeting := next != nil && a.lastTurn(next.member.ID) == 0
	err = errors.Join(err, pickErr)
	if next != nil {
		a.turns++
		a.met.Put(next.member.ID, a.turns)
		err = errors.Join(err, r.pursue(link, next))
	}
	err = errors.Join(err, r.auditBehind(link))
	wait = r.jitter(r.genesis.Timing.Audit.Std())
	if firstMeeting || slices.ContainsFunc(a.suspects, due) {
		wait /= 4
	}
	return wait, err
}

// auditBehind sometimes audits, out of turn, a neighbour whose fingerprint fell short of ours.
func (r *Repairer) auditBehind(link rpc.Link) error {
	if r.randomBelow(2) == 0 {
		return nil
	}
	behind := r.behind.Swap(nil)
	if behind == nil {
		return nil
	}
	s, err := r.pick([]seat{*behind})
	if s == nil {
		return err
	}
	return r.pursue(link, s)
}

func (a *auditor) lastTurn(id proof.Key) uint64 {
	turn, _ := a.met.Get(id)
	return turn
}

// inTurn returns the neighbours' seats, first those of whoever has gone unasked the longest.
func (r *Repairer) inTurn() (seats []seat) {
	for _, route := range r.cfg.Seats.Routes() {
		for _, member := range r.others(route) {
			seats = append(seats, seat{route.Charter.Prefix, member})
		}
	}
	r.shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	slices.SortStableFunc(seats, func(a, b seat) int {
		return cmp.Compare(r.auditor.lastTurn(a.member.ID), r.auditor.lastTurn(b.member.ID))
	})
	return seats
}

// pick returns an audit of the first of seats that is not yet a suspect's, and has anything to ask for.
func (r *Repairer) pick(seats []seat) (*suspect, error) {
	suspects := r.auditor.suspects
	if len(suspects) >= maxSuspects {
		return nil, nil
	}
	for _, s := range seats {
		if slices.ContainsFunc(suspects, func(o *suspect) bool { return o.member.ID == s.member.ID }) {
			continue
		}
		if e, found, err := r.randomEntry(s.prefix); err != nil {
			return nil, err
		} else if found {
			return &suspect{seat: s, ref: e.Ref, since: r.cfg.Now()}, nil
		}
	}
	return nil, nil
}

// randomEntry returns a held revision under prefix that nobody could have predicted.
func (r *Repairer) randomEntry(prefix proof.Prefix) (e store.Entry, found bool, err error) {
	const sample = 16
	random := proof.BlockID(r.randomHash()).Prefix(64).Bits
	start := proof.Prefix{Bits: prefix.Bits | random>>prefix.Len, Len: 64}
	entries, err := r.cfg.Store.Scan(prefix, before(start), sample)
	if err == nil && len(entries) < sample {
		var wrapped []store.Entry
		wrapped, err = r.cfg.Store.Scan(prefix, before(prefix), sample-len(entries))
		entries = append(entries, wrapped...)
	}
	entries = slices.DeleteFunc(entries, func(e store.Entry) bool { return !e.Held })
	if err != nil || len(entries) == 0 {
		return e, false, err
	}
	return entries[r.randomBelow(len(entries))], true, nil
}

// pursue audits s once, and queues it again unless it is cleared or accused.
//
// Lacking a copy is no fault: the member may be new. It is handed the copy, and
// only failing after that counts against it.
func (r *Repairer) pursue(link rpc.Link, s *suspect) error {
	e, err := r.cfg.Store.Entry(s.ref)
	if gone(err) || err == nil && (!e.Held || !r.stillSeated(s.seat)) {
		return nil
	} else if err != nil {
		return err
	}
	failure := r.read(link, s.member, e)
	if link.Err() != nil || failure == nil && (!s.given || !s.parole.IsZero()) {
		return nil
	}
	if failure == nil {
		// It may be keeping the copy only until it has been asked.
		s.parole = r.cfg.Now().Add(r.genesis.Timing.Reconcile.Std())
		r.auditor.suspects = append(r.auditor.suspects, s)
		return nil
	}
	if !s.parole.IsZero() {
		s.parole, s.since = time.Time{}, r.cfg.Now()
	}
	// The dead are silent too, and the stewards unseat those by themselves.
	excused := !errors.Is(failure, errWithheld) || !s.given
	if !excused || r.cfg.Now().Sub(s.since) > 2*r.genesis.Timing.Silence.Std() {
		s.strikes++
	}
	if s.strikes >= maxStrikes {
		return r.accuse(link, s, failure)
	}
	if errors.Is(failure, errWithheld) {
		s.given = r.offer(link, s.member, []store.Entry{e}) || s.given
	}
	r.auditor.suspects = append(r.auditor.suspects, s)
	return nil
}

func (r *Repairer) stillSeated(s seat) bool {
	return slices.ContainsFunc(r.cfg.Seats.Routes(), func(route *wire.Route) bool {
		return route.Charter.Prefix == s.prefix && route.Charter.Seat(s.member.ID) >= 0
	})
}

// accuse first pulls from s, which may have an order to prune that we lack.
// That also tells a member that withholds from one that is out of reach: the
// stewards hear of both, but silence alone is no omission.
func (r *Repairer) accuse(link rpc.Link, s *suspect, failure error) error {
	pull := r.newPull(link, s.prefix)
	pull.Add(s.member)
	drive(link, pull)

	p, err := r.cfg.Store.Proof(s.ref)
	if gone(err) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = pull.Done(s.member.ID)
	if silent := errors.Is(failure, rpc.ErrUnreachable) && errors.Is(err, rpc.ErrUnreachable); !silent {
		r.report(findings.Finding{Kind: findings.Omission, Peer: s.member.ID, Ref: s.ref,
			Detail: fmt.Sprintf("failed %d audits: %v", s.strikes, failure)})
	}
	r.cfg.Accuse(s.member.ID, p)
	return nil
}

// read returns nil if member serves e as it should to a client.
func (r *Repairer) read(link rpc.Link, member proof.Contact, e store.Entry) error {
	// First, what is the newest revision? A denier or a stale server fails here.
	query := &wire.Query{Block: e.Block, WithProof: true, MaxBytes: r.atOnce(member, e)}
	head, err := rpc.Call[*wire.Head](link, member, query, callTimeout)
	if err != nil {
		return withheldIfMissing(err)
	}
	if e.Revision.After(head.Revision) {
		return fmt.Errorf("%w: it says that the newest is %v", errWithheld, head.Revision)
	}
	if head.Copy == nil || head.Copy.Proof.Proposal.Ref() != (proof.Ref{Block: e.Block, Revision: head.Revision, Hash: head.Hash}) {
		return fmt.Errorf("%w: it claims %v without its proof", errWithheld, head.Revision)
	}
	served := head.Copy
	if head.Hash != e.Hash || !served.HasBytes() {
		if err := r.checkServed(member, served); err != nil {
			return err
		}
		served, err = r.fetchAsReader(link, member, e)
		if err != nil {
			return withheldIfMissing(err)
		}
	}
	if served.Proof.Proposal.Ref() != e.Ref || !served.HasBytes() {
		return fmt.Errorf("%w: it sends no bytes", errWithheld)
	}
	return r.checkServed(member, served)
}

// atOnce returns how many of e's bytes to ask for in one call.
func (r *Repairer) atOnce(member proof.Contact, e store.Entry) uint32 {
	return min(e.Size, wire.PieceBytes)
}

// fetchAsReader takes a large block in pieces, as the member's readers do, but
// one at a time, so that they do not have to queue behind it.
func (r *Repairer) fetchAsReader(link rpc.Link, member proof.Contact, e store.Entry) (*wire.Copy, error) {
	request := &wire.Fetch{Ref: e.Ref, MaxBytes: r.atOnce(member, e)}
	served, err := rpc.Call[*wire.Copy](link, member, request, callTimeout)
	if err != nil || request.MaxBytes == e.Size {
		return served, err
	}
	pieces := piece.NewSet(link, r.health, e.Ref, e.Size, nil)
	pieces.Relay, pieces.Gentle = true, true
	pieces.Add(fetch.Source{Contact: member, Trip: r.health.Get(member.ID).Least})
	switch {
	case pieces.Run(link.Now().Add(7 * callTimeout)):
		return &wire.Copy{Proof: served.Proof, Bytes: pieces.Bytes()}, nil
	case errors.Is(pieces.Err, proof.ErrContent):
		r.Blame(member.ID, e.Ref, proof.ErrContent)
		fallthrough
	case errors.Is(pieces.Err, piece.ErrEmpty):
		return nil, fmt.Errorf("%w: %w", errWithheld, pieces.Err)
	case pieces.Err == nil || pieces.Waiting():
		return nil, fmt.Errorf("%w in time", rpc.ErrUnreachable)
	}
	return nil, pieces.Err
}

// checkServed applies the one rule to what an audit brought, and so keeps anything new.
func (r *Repairer) checkServed(member proof.Contact, c *wire.Copy) error {
	added, err := r.accept(&c.Proof, c.Bytes, false)
	if added.GainedBytes {
		_ = r.cfg.Store.Sync() // our own disk is no fault of the member's
	}
	if err != nil && r.Blame(member.ID, c.Proof.Proposal.Ref(), err) {
		return fmt.Errorf("%w: %w", errWithheld, err)
	}
	return nil
}

func withheldIfMissing(err error) error {
	if errors.Is(err, wire.ErrMissing) {
		return fmt.Errorf("%w: %w", errWithheld, err)
	}
	return err
}
