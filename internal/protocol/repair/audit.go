package repair

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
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
	// SlowestFill, in bytes a second, is what a member must manage while it fills its seats. It is half of 8 Mbit/s.
	SlowestFill = 0.5e6
	// fullPeerBytes is the most that others' word counts for, however many of them lie. It takes 15 hours at SlowestFill, as P5 allows.
	fullPeerBytes = 26e9
	maxMet        = 1024
)

type auditor struct {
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
	seat
	ref     proof.Ref // the revision to ask for again, before any other
	accused bool      // this peer has reported its omission, and resolves that if it is cleared
	given   bool      // it has accepted ref from us
	due     time.Time // when to look again
	failure error     // the latest

	lackingSince, silentSince time.Time
	away                      time.Duration // for how long it has not had the seat, or has had it bare
	strikes, passes           int
	stalls                    int         // follow-ups in a row in which it has not served ref, and has given no other reason
	witnesses                 []proof.Key // who in a row have not been served
}

// Audit follows up one suspect, and audits the neighbour whose turn it is.
func (r *Repairer) Audit(link rpc.Link) (wait time.Duration, err error) {
	a := &r.auditor
	if err := r.loadSuspects(); err != nil {
		return r.genesis.Timing.Audit.Std(), err
	}
	r.stopClocks()
	r.recallAccused()
	due := func(s *suspect) bool { return s.away == 0 && !s.due.After(r.cfg.Now()) }
	if i := slices.IndexFunc(a.suspects, due); i >= 0 {
		err = r.followUp(link, a.suspects[i])
	}
	wait = r.jitter(r.genesis.Timing.Audit.Std())
	firstMeeting := false
	for _, next := range r.inTurn() {
		e, found, pickErr := r.randomEntry(next.prefix)
		if err = errors.Join(err, pickErr); !found {
			continue
		}
		firstMeeting = a.lastTurn(next.member.ID) == 0
		a.turns++
		a.met.Put(next.member.ID, a.turns)
		if s := a.suspect(next); !r.examine(link, s, e) || r.randomBelow(witnessEvery) == 0 && !r.crossExamine(link, s) {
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
func (r *Repairer) stopClocks() {
	a, now := &r.auditor, r.cfg.Now()
	elapsed := max(now.Sub(a.lastRound), 1)
	a.lastRound = now
	a.suspects = slices.DeleteFunc(a.suspects, func(s *suspect) bool {
		if r.routeOf(&s.seat) != nil && !r.cfg.Bare(s.prefix, s.member.ID) {
			s.away = 0
			return false
		}
		forget := s.lackingSince.IsZero() || s.away > r.genesis.Timing.Release.Std()
		s.away, s.lackingSince, s.silentSince = s.away+elapsed, s.lackingSince.Add(elapsed), time.Time{}
		return forget
	})
}

// followUp asks a suspect for what it failed on, and then for something new: it may have fetched only that one.
func (r *Repairer) followUp(link rpc.Link, s *suspect) error {
	fresh, found, err := r.randomEntry(s.prefix)
	old, _ := r.cfg.Store.Entry(s.ref)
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
func (r *Repairer) examine(link rpc.Link, s *suspect, e store.Entry) (passed bool) {
	failure := r.readAsStranger(link, s.member, e.Ref, e.Size, false, r.checkServed)
	if failure == nil || link.Err() != nil {
		s.silentSince = time.Time{}
		return true
	}
	now, excusedUntil := r.cfg.Now(), time.Time{}
	switch {
	case errors.Is(failure, wire.ErrMissing):
		s.silentSince, excusedUntil = time.Time{}, r.excuseLack(link, s, e)
	case !errors.Is(failure, errFalse):
		s.silentSince = cmp.Or(s.silentSince, now)
		excusedUntil = s.silentSince.Add(2 * r.genesis.Timing.Silence.Std())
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
func (r *Repairer) excuseLack(link rpc.Link, s *suspect, e store.Entry) time.Time {
	survey := &wire.Survey{Block: e.Block, Holdings: []wire.Holding{{Ref: e.Ref, Bytes: true}}}
	if m, err := rpc.Call[*wire.Surveyed](link, s.member, survey, callTimeout); err == nil && len(m.Custody) == 1 {
		switch said := m.Custody[0]; {
		case said == wire.Has, said != wire.Pruned && s.given && s.ref == e.Ref:
			return time.Time{}
		case said == wire.Lacks && m.Open && r.offerBatch(link, &taker{Contact: s.member, left: []store.Entry{e}}):
			s.ref, s.given = e.Ref, true
		}
	}
	if status, err := rpc.Call[*wire.Status](link, s.member, new(wire.AskStatus), callTimeout); err == nil && status.Full {
		return time.Time{} // it is not filling its seat
	}
	s.lackingSince = cmp.Or(s.lackingSince, r.cfg.Now())
	// Peers hold about as much as each other, and it may be filling all of its seats. But so may this peer.
	own := uint64(r.cfg.Store.Usage().Bytes)
	if until := s.lackingSince.Add(r.timeToFill(own)); until.After(r.cfg.Now()) {
		return until
	}
	return s.lackingSince.Add(r.timeToFill(max(own, r.bytesOfOthers(link, s))))
}

// timeToFill returns how long a newcomer may take to get so many bytes.
func (r *Repairer) timeToFill(bytes uint64) time.Duration {
	return r.genesis.Timing.Handover.Std() + r.genesis.Timing.Reconcile.Std() + time.Duration(float64(bytes)/SlowestFill*float64(time.Second))
}

// bytesOfOthers returns the most that over f of a suspect's fellow members say that they hold, so some honest one holds as much.
// It is zero if too few answer, or liars could put off a report by their silence.
func (r *Repairer) bytesOfOthers(link rpc.Link, s *suspect) uint64 {
	route := r.routeOf(&s.seat)
	if route == nil {
		return 0
	}
	others := slices.DeleteFunc(r.others(route), func(m proof.Contact) bool { return m.ID == s.member.ID })
	var held []uint64
	for a := range poll(rpc.Bound(link), others, new(wire.AskStatus), len(others), callTimeout) {
		if status, err := rpc.As[*wire.Status](a); err == nil {
			held = append(held, status.Bytes)
		}
	}
	if f := r.genesis.Faults(); len(held) > f {
		slices.Sort(held)
		return min(held[len(held)-1-f], fullPeerBytes)
	}
	return 0
}

// crossExamine has a witness ask s for a revision, and reports false if that counts against s.
// A witness may lie, so it takes t of them in a row to make an omission.
func (r *Repairer) crossExamine(link rpc.Link, s *suspect) (passed bool) {
	e, found, _ := r.randomEntry(s.prefix)
	if !found || r.routeOf(&s.seat) == nil {
		return true
	}
	witness, served := r.sendErrand(link, &wire.Errand{Member: s.member.ID, Ref: e.Ref, Size: e.Size}, s.witnesses)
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
func (r *Repairer) pursue(link rpc.Link, s *suspect) error {
	a := &r.auditor
	a.suspects = slices.DeleteFunc(a.suspects, func(other *suspect) bool { return other == s })
	switch {
	case s.strikes >= maxStrikes || len(s.witnesses) >= r.genesis.Threshold:
		return r.accuse(link, s)
	case s.passes < maxStrikes:
		a.suspects = append(a.suspects, s)
	case s.accused:
		r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Omission, Peer: s.member.ID})
	}
	return nil
}

// recallAccused makes a suspect again of each neighbour whose omission has stood for a while. An open
// report bears on the network's verdict, so it must be either renewed or resolved.
func (r *Repairer) recallAccused() {
	a := &r.auditor
	for _, f := range r.cfg.Findings.Open(findings.Omission) {
		pursued := slices.ContainsFunc(a.suspects, func(s *suspect) bool { return s.member.ID == f.Peer })
		if pursued || r.cfg.Date().Sub(f.Last.Std()).Abs() < r.genesis.Timing.Reconcile.Std() {
			continue
		}
		var recalled *suspect
		for _, route := range r.cfg.Seats.Routes() {
			if i := route.Charter.Seat(f.Peer); i >= 0 {
				recalled = &suspect{seat: seat{route.Charter.Prefix, route.Contact(i)}, accused: true}
				if recalled.prefix.Contains(f.Ref.Block) {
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
func (r *Repairer) accuse(link rpc.Link, s *suspect) error {
	route := r.routeOf(&s.seat)
	closed := route != nil && !r.isOpen(route)
	if closed {
		// It may be this peer that has slept through the end of the term.
		if r.follow(link, route); r.routeOf(&s.seat) == nil {
			return nil
		}
	}
	asked := r.fetchOrders(link, s.member, []proof.BlockID{s.ref.Block}, nil)
	p, err := r.cfg.Store.Proof(s.ref)
	if gone(err) {
		return nil
	} else if err != nil {
		return err
	}
	// Without an open term the audits may have dialled an old address, while our own question finds a connection that s has made.
	if silent := errors.Is(s.failure, rpc.ErrUnreachable) && (closed || errors.Is(asked, rpc.ErrUnreachable)); !silent {
		r.report(findings.Finding{Kind: findings.Omission, Peer: s.member.ID, Ref: s.ref,
			Detail: fmt.Sprintf("failed %d audits: %v", s.strikes+len(s.witnesses), s.failure)})
	}
	r.cfg.Accuse(s.member.ID, p)
	return nil
}

// checkServed applies the one rule to what an audit brought, and so keeps anything new.
func (r *Repairer) checkServed(c *wire.Copy) error {
	return r.acceptDurably(&c.Proof, c.Bytes, false)
}

// suspect returns what is held against a seat, which may be nothing yet.
func (a *auditor) suspect(s seat) *suspect {
	for _, known := range a.suspects {
		if known.prefix == s.prefix && known.member.ID == s.member.ID {
			return known
		}
	}
	return &suspect{seat: s}
}

func (a *auditor) lastTurn(id proof.Key) uint64 {
	turn, _ := a.met.Get(id)
	return turn
}

// inTurn returns the neighbours' seats, first those of whoever has gone unasked the longest.
// It leaves out those that are bare, where a stand-in need not have the bytes.
func (r *Repairer) inTurn() (seats []seat) {
	for _, route := range r.cfg.Seats.Routes() {
		for _, member := range r.others(route) {
			if !r.cfg.Bare(route.Charter.Prefix, member.ID) {
				seats = append(seats, seat{route.Charter.Prefix, member})
			}
		}
	}
	r.shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	slices.SortStableFunc(seats, func(a, b seat) int {
		return cmp.Compare(r.auditor.lastTurn(a.member.ID), r.auditor.lastTurn(b.member.ID))
	})
	return seats
}

// routeOf returns the route in which a neighbour has its seat, or nil if it has lost it. It brings the seat's addresses up to date.
func (r *Repairer) routeOf(s *seat) *wire.Route {
	for _, route := range r.cfg.Seats.Routes() {
		if i := route.Charter.Seat(s.member.ID); i >= 0 && route.Charter.Prefix == s.prefix {
			s.member = route.Contact(i)
			return route
		}
	}
	return nil
}
