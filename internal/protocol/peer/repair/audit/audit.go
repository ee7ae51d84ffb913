package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// An audit reads a random piece of a random revision from a neighbour, under a made-up identity. If that fails, it asks
// under the peer's own whether the neighbour has the revision. How long a failure is excused depends on the answers:
//
//	it sends what is false, or withholds what it says it has   not at all
//	it is silent or busy                                       until the stewards would have unseated the dead, or maxStalls times for one revision
//	it says that it lacks the revision                         until it has had time to fill its seat, unless it is full
//
// A neighbour knows this peer's address, so some audits are left to a witness, whose address it does not know.

const (
	// maxStrikes is how many unexcused failures make an omission, and how many passes in a row
	// clear a suspect. Fewer failures may be a restart, or a disk that has just been found damaged.
	maxStrikes = 3
	// A member that serves other revisions may be silent or busy for the same one maxStalls times in a row, which takes four hours
	// with the public timers. An honest one that turns away every third read gets that far once in half a million tries.
	maxStalls = 12
	// A witness is asked in one audit of witnessEvery, since that takes a new connection.
	witnessEvery = 4
	// fullPeerBytes is the most that others' word counts for, however many of them lie. It takes 15 hours at SlowestFill, as P5 allows.
	fullPeerBytes = 26e9
	maxMet        = 1024
)

type state struct {
	suspects  []*suspect // in the order of their turns
	lastRound time.Time
	saved     []byte // the suspects as the store has them; nil until read

	// Left to chance, a liar can go unasked for any length of time. So neighbours
	// take turns, and those that have never had one come first, and sooner.
	turns uint64
	met   *recent.Map[proof.Key, uint64] // the number of each one's last turn
}

// A suspect is a neighbour that has failed an audit in one of its seats, and has yet to be cleared.
type suspect struct {
	core.Seat
	ref     proof.Ref // the revision to ask for again, before any other
	accused bool      // this peer has reported its omission, and resolves that if it is cleared
	given   bool      // it has accepted ref from us
	heard   bool      // it has answered this peer after a silence, and has been given time for its address to become known
	due     time.Time // when to look again
	failure error     // the latest

	lackingSince, silentSince time.Time
	away                      time.Duration // for how long it has not had the seat, or has had it bare
	strikes, passes           int
	stalls                    int         // follow-ups in a row in which it has not served ref, and has given no other reason
	witnesses                 []proof.Key // who in a row have not been served
}

// Audit follows up one suspect, and audits the neighbour whose turn it is.
func (r *Auditor) Audit(link rpc.Link) (wait time.Duration, err error) {
	a := &r.state
	if err := r.loadSuspects(); err != nil {
		return r.Genesis.Timing.Audit.Std(), err
	}
	r.stopClocks()
	r.recallAccused()
	due := func(s *suspect) bool { return s.away == 0 && !s.due.After(r.Now()) }
	if i := slices.IndexFunc(a.suspects, due); i >= 0 {
		err = r.followUp(link, a.suspects[i])
	}
	wait = r.Jitter(r.Genesis.Timing.Audit.Std())
	firstMeeting := false
	for _, next := range r.inTurn() {
		e, found, pickErr := r.randomEntry(next.Prefix)
		if err = errors.Join(err, pickErr); !found {
			continue
		}
		firstMeeting = a.lastTurn(next.Member.ID) == 0
		a.turns++
		a.met.Put(next.Member.ID, a.turns)
		if s := a.suspect(next); !r.examine(link, s, e) || r.RandomBelow(witnessEvery) == 0 && !r.crossExamine(link, s) {
			err = errors.Join(err, r.pursue(link, s))
		}
		break
	}
	if firstMeeting || slices.ContainsFunc(a.suspects, due) {
		wait /= 4
	}
	return wait, errors.Join(err, r.saveSuspects())
}

// stopClocks gives a suspect back the time for which it is away from its seat. It is not
// forgotten meanwhile, or a member that slept every night would never run out of time to fill.
func (r *Auditor) stopClocks() {
	a, now := &r.state, r.Now()
	elapsed := max(now.Sub(a.lastRound), 1)
	a.lastRound = now
	a.suspects = slices.DeleteFunc(a.suspects, func(s *suspect) bool {
		if r.routeOf(&s.Seat) != nil && !r.Bare(s.Prefix, s.Member.ID) {
			s.away = 0
			return false
		}
		forget := s.lackingSince.IsZero() || s.away > r.Genesis.Timing.Release.Std()
		s.away, s.lackingSince, s.silentSince = s.away+elapsed, s.lackingSince.Add(elapsed), time.Time{}
		return forget
	})
}

// followUp asks a suspect for what it failed on, and then for something new: it may have fetched only that one.
func (r *Auditor) followUp(link rpc.Link, s *suspect) error {
	fresh, found, err := r.randomEntry(s.Prefix)
	old, _ := r.Store.Entry(s.ref)
	served := !old.Held || r.examine(link, s, old)
	if s.stalls++; served || s.silentSince.IsZero() {
		s.stalls = 0
	} else if s.stalls >= maxStalls {
		s.strikes++ // what it serves in between keeps ending its silence
	}
	passed := served && (!found || r.examine(link, s, fresh)) &&
		(len(s.witnesses) == 0 || r.crossExamine(link, s))
	if passed {
		s.passes++
	}
	return errors.Join(err, r.pursue(link, s))
}

// examine reports whether s serves a revision, and otherwise notes how it has failed.
func (r *Auditor) examine(link rpc.Link, s *suspect, e store.Entry) (passed bool) {
	failure := r.readAsStranger(link, s.Member, e.Ref, e.Size, false, r.CheckServed)
	if failure == nil || link.Err() != nil {
		s.silentSince = time.Time{}
		return true
	}
	now, excusedUntil := r.Now(), time.Time{}
	switch {
	case errors.Is(failure, wire.ErrMissing):
		s.silentSince, excusedUntil = time.Time{}, r.excuseLack(link, s, e)
	case !errors.Is(failure, errFalse):
		s.silentSince = cmp.Or(s.silentSince, now)
		excusedUntil = s.silentSince.Add(2 * r.Genesis.Timing.Silence.Std())
	}
	s.passes, s.due, s.failure = 0, excusedUntil, failure
	if excusedUntil.IsZero() || s.ref.IsZero() {
		s.given, s.ref = s.given && s.ref == e.Ref, e.Ref
	}
	if !excusedUntil.After(now) {
		s.strikes++
	}
	if s.given && s.ref == e.Ref {
		s.due = now // it has no excuse for losing that one
	}
	return false
}

// excuseLack asks s whether it has a revision that it did not serve, and returns until when that is excused, if at all.
func (r *Auditor) excuseLack(link rpc.Link, s *suspect, e store.Entry) time.Time {
	survey := &wire.Survey{Block: e.Block, Holdings: []wire.Holding{{Ref: e.Ref, Bytes: true}}}
	if m, err := rpc.Call[*wire.Surveyed](link, s.Member, survey, core.CallTimeout); err == nil && len(m.Custody) == 1 {
		switch said := m.Custody[0]; {
		case said == wire.Has, said != wire.Pruned && s.given && s.ref == e.Ref:
			return time.Time{}
		case said == wire.Lacks && m.Open && r.releaser.OfferOne(link, s.Member, e):
			s.ref, s.given = e.Ref, true
		}
	}
	if status, err := rpc.Call[*wire.Status](link, s.Member, new(wire.AskStatus), core.CallTimeout); err == nil && status.Full {
		return time.Time{} // it is not filling its seat
	}
	s.lackingSince = cmp.Or(s.lackingSince, r.Now())
	// Peers hold about as much as each other, and it may be filling all of its seats. But so may this peer.
	own := uint64(r.Store.Usage().Bytes)
	if until := s.lackingSince.Add(r.timeToFill(own)); until.After(r.Now()) {
		return until
	}
	return s.lackingSince.Add(r.timeToFill(max(own, r.bytesOfOthers(link, s))))
}

// timeToFill returns how long a newcomer may take to get so many bytes.
func (r *Auditor) timeToFill(bytes uint64) time.Duration {
	return r.Genesis.Timing.Handover.Std() + r.Genesis.Timing.Reconcile.Std() + time.Duration(float64(bytes)/core.SlowestFill*float64(time.Second))
}

// bytesOfOthers returns the most that over f of a suspect's fellow members say that they hold, so some honest one holds as much.
// It is zero if too few answer, or liars could put off a report by their silence.
func (r *Auditor) bytesOfOthers(link rpc.Link, s *suspect) uint64 {
	route := r.routeOf(&s.Seat)
	if route == nil {
		return 0
	}
	others := slices.DeleteFunc(r.Others(route), func(m proof.Contact) bool { return m.ID == s.Member.ID })
	var held []uint64
	for a := range core.Poll(rpc.Bound(link), others, new(wire.AskStatus), len(others), core.CallTimeout) {
		if status, err := rpc.As[*wire.Status](a); err == nil {
			held = append(held, status.Bytes)
		}
	}
	if f := r.Genesis.Faults(); len(held) > f {
		slices.Sort(held)
		return min(held[len(held)-1-f], fullPeerBytes)
	}
	return 0
}

// crossExamine has a witness ask s for a revision, and reports false if that counts against s.
// A witness may lie, so it takes t of them in a row to make an omission.
func (r *Auditor) crossExamine(link rpc.Link, s *suspect) (passed bool) {
	e, found, _ := r.randomEntry(s.Prefix)
	if !found || r.routeOf(&s.Seat) == nil {
		return true
	}
	witness, served := r.sendErrand(link, &wire.Errand{Member: s.Member.ID, Ref: e.Ref, Size: e.Size}, s.witnesses)
	switch {
	case witness == proof.Key{}:
		return true
	case served:
		s.witnesses = nil
		return true
	case !r.examine(link, s, e): // then it does not matter who asks
		return false
	}
	s.passes, s.due, s.ref, s.given, s.witnesses = 0, time.Time{}, e.Ref, false, append(s.witnesses, witness)
	s.failure = errors.New("it serves this peer, but not those whose addresses it does not know")
	return false
}

// pursue puts s at the back of the suspects, unless it has been cleared or there is enough to accuse it.
func (r *Auditor) pursue(link rpc.Link, s *suspect) error {
	a := &r.state
	a.suspects = slices.DeleteFunc(a.suspects, func(other *suspect) bool { return other == s })
	switch {
	case s.strikes >= maxStrikes || len(s.witnesses) >= r.Genesis.Threshold:
		return r.accuse(link, s)
	case s.passes < maxStrikes:
		a.suspects = append(a.suspects, s)
	case s.accused:
		r.Findings.Resolve(findings.Finding{Kind: findings.Omission, Peer: s.Member.ID})
	}
	return nil
}

// recallAccused makes a suspect again of each neighbour whose omission has stood for a while. An open
// report bears on the network's verdict, so it must be either renewed or resolved.
func (r *Auditor) recallAccused() {
	a := &r.state
	for _, f := range r.Findings.Open(findings.Omission) {
		pursued := slices.ContainsFunc(a.suspects, func(s *suspect) bool { return s.Member.ID == f.Peer })
		if pursued || r.Date().Sub(f.Last.Std()).Abs() < r.Genesis.Timing.Reconcile.Std() {
			continue
		}
		var recalled *suspect
		for _, route := range r.Seats.Routes() {
			if i := route.Charter.Seat(f.Peer); i >= 0 {
				recalled = &suspect{Seat: core.Seat{Prefix: route.Charter.Prefix, Member: route.Contact(i)}, accused: true}
				if recalled.Prefix.Contains(f.Ref.Block) {
					recalled.ref = f.Ref
					break
				}
			}
		}
		if recalled != nil {
			a.suspects = append(a.suspects, recalled)
		}
	}
}

// accuse first asks s whether it has an order to prune that we lack.
// That also tells a member that withholds from one that is out of reach: the
// stewards hear of both, but silence alone is no omission.
func (r *Auditor) accuse(link rpc.Link, s *suspect) error {
	route := r.routeOf(&s.Seat)
	closed := route != nil && !r.IsOpen(route)
	if closed {
		// It may be this peer that has slept through the end of the term.
		if r.releaser.FollowRoute(link, route); r.routeOf(&s.Seat) == nil {
			return nil
		}
	}
	asked := r.FetchOrders(link, s.Member, []proof.BlockID{s.ref.Block}, nil)
	p, err := r.Store.Proof(s.ref)
	if core.Gone(err) {
		return nil
	} else if err != nil {
		return err
	}
	// Without an open term the audits may have dialled an old address, while our own question finds a connection that s has made.
	unreached := errors.Is(s.failure, rpc.ErrUnreachable)
	silent := unreached && (closed || errors.Is(asked, rpc.ErrUnreachable))
	if unreached && !silent && !s.heard {
		// In an open term too, if s has only just come back. Its silence counts only if it lasts for two more leases.
		timing := &r.Genesis.Timing
		s.heard, s.strikes, s.stalls, s.witnesses, s.due = true, maxStrikes-1, 0, nil, r.Now().Add(2*timing.Lease.Std())
		s.silentSince = s.due.Add(-2 * timing.Silence.Std())
		r.state.suspects = append(r.state.suspects, s)
		return nil
	}
	if !silent {
		r.Report(findings.Finding{Kind: findings.Omission, Peer: s.Member.ID, Ref: s.ref,
			Detail: fmt.Sprintf("failed %d audits: %v", s.strikes+len(s.witnesses), s.failure)})
	}
	r.Accuse(s.Member.ID, p)
	return nil
}

// CheckServed applies the one rule to what an audit brought, and so keeps anything new.
func (r *Auditor) CheckServed(c *wire.Copy) error {
	return r.AcceptDurably(&c.Proof, c.Bytes, false)
}

// suspect returns what is held against a seat, which may be nothing yet.
func (a *state) suspect(s core.Seat) *suspect {
	for _, known := range a.suspects {
		if known.Prefix == s.Prefix && known.Member.ID == s.Member.ID {
			return known
		}
	}
	return &suspect{Seat: s}
}

func (a *state) lastTurn(id proof.Key) uint64 {
	turn, _ := a.met.Get(id)
	return turn
}

// inTurn returns the neighbours' seats, first those of whoever has gone unasked the longest.
// It leaves out those that are bare, where a stand-in need not have the bytes.
func (r *Auditor) inTurn() (seats []core.Seat) {
	for _, route := range r.Seats.Routes() {
		for _, member := range r.Others(route) {
			if !r.Bare(route.Charter.Prefix, member.ID) {
				seats = append(seats, core.Seat{Prefix: route.Charter.Prefix, Member: member})
			}
		}
	}
	core.Shuffle(r.Core, seats)
	slices.SortStableFunc(seats, func(a, b core.Seat) int {
		return cmp.Compare(r.state.lastTurn(a.Member.ID), r.state.lastTurn(b.Member.ID))
	})
	return seats
}

// routeOf returns the route in which a neighbour has its seat, or nil if it has lost it. It brings the seat's addresses up to date.
func (r *Auditor) routeOf(s *core.Seat) *wire.Route {
	for _, route := range r.Seats.Routes() {
		if i := route.Charter.Seat(s.Member.ID); i >= 0 && route.Charter.Prefix == s.Prefix {
			s.Member = route.Contact(i)
			return route
		}
	}
	return nil
}
