package watch

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Follower records the steps of one peer, which it learns from that peer's calls and handovers. It is safe for concurrent use.
type Follower struct {
	log     *Log
	founder bool
	lacks   func(proof.Prefix) bool
	started Time

	mu     sync.Mutex
	passed map[Event]Time
	seats  map[proof.Prefix]*seat
	placed Time // when it first had a charter, and so neighbours to ask for the directory
	served Time // when it first asked a node that had one
}

// A seat is what the peer has done toward the newest term that it has heard of in one cohort.
type seat struct {
	term                          proof.Term
	heard, asked, fetched, closed Time
	ready                         proof.Term
	members                       []proof.Member // of that term
}

// Follow returns a follower for a peer that has just started. Lacks reports whether that has bytes to fetch in a cohort.
func Follow(log *Log, founder bool, lacks func(proof.Prefix) bool) *Follower {
	return &Follower{log: log, founder: founder, lacks: lacks, started: now(), passed: make(map[Event]Time), seats: make(map[proof.Prefix]*seat)}
}

func now() Time { return At(time.Now()) }

// pass records an event of the founding, the first time that it comes. It needs f.mu.
func (f *Follower) pass(e Event, steps map[string]float64) {
	if f.passed[e] == 0 && f.founder {
		f.passed[e] = now()
		f.log.Add(Record{Event: e, Steps: steps})
	}
}

// Wrap returns a caller through which f sees the peer's calls.
func (f *Follower) Wrap(c rpc.Caller) rpc.Caller { return tap{c, f} }

type tap struct {
	caller   rpc.Caller
	follower *Follower
}

func (t tap) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	switch request.(type) {
	case *wire.Heartbeat, *wire.FetchSeat, *wire.FetchDirectory, *wire.AskClosed:
		sent := t.follower.sent(request)
		t.caller.Go(to, request, timeout, func(reply wire.Message, err error) {
			t.follower.answered(request, sent, reply)
			done(reply, err)
		})
	default:
		t.caller.Go(to, request, timeout, done)
	}
}

func (f *Follower) sent(request wire.Message) Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	at := now()
	switch m := request.(type) {
	case *wire.FetchSeat:
		if s := f.seats[m.Prefix]; s != nil && !m.SkipPast {
			s.asked = cmp.Or(s.asked, at)
		}
	case *wire.AskClosed:
		if s := f.seats[m.Prefix]; s != nil && s.term == m.New {
			s.closed = cmp.Or(s.closed, at)
		}
	}
	return at
}

func (f *Follower) answered(request wire.Message, sent Time, reply wire.Message) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch m := reply.(type) {
	case *wire.Lease:
		f.leased(m)
	case *wire.Seat:
		if s := f.seats[m.Route.Charter.Prefix]; s != nil && s.closed == 0 && s.asked != 0 {
			s.fetched, f.placed = now(), cmp.Or(f.placed, now())
		}
	case *wire.Directory:
		if ask, ok := request.(*wire.FetchDirectory); ok && ask.After == 0 && m.Edition != nil {
			if f.served = cmp.Or(f.served, sent); m.Next == 0 && f.passed[HasDirectory] == 0 {
				placed := min(cmp.Or(f.placed, f.served), f.served)
				f.pass(HasDirectory, map[string]float64{
					"its turn": placed.since(cmp.Or(f.passed[Seated], placed)), "finding a source": f.served.since(placed), "copying": now().since(f.served),
				})
			}
		}
	}
}

func (f *Follower) leased(lease *wire.Lease) {
	if lease.Peer != nil && f.passed[Enrolled] == 0 {
		f.pass(Enrolled, map[string]float64{"since its start": now().since(f.started)})
	}
	for _, listed := range lease.Seats {
		s := f.seats[listed.Prefix]
		if s == nil {
			s = new(seat)
			f.seats[listed.Prefix] = s
		}
		if listed.Term > s.term {
			*s = seat{term: listed.Term, heard: now(), ready: s.ready, members: s.members}
		}
		f.pass(Seated, nil)
	}
}

// Located completes the interface of a peer's watcher.
func (f *Follower) Located(*wire.Route) {}

// TookOver records that the peer is ready in a term.
func (f *Follower) TookOver(ch *proof.Charter, _ bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.seats[ch.Prefix]
	if s == nil || ch.Term <= s.ready {
		return
	}
	before, at := s.members, now()
	s.ready, s.members = ch.Term, slices.Clone(ch.Members)
	if f.openIfReady(s); ch.Previous == (proof.Hash{}) {
		return
	}
	r := Record{At: at, Event: TookOver, Cohort: ch.Prefix.String(), Term: uint64(ch.Term)}
	if s.term == ch.Term && s.fetched != 0 { // or else it has heard of the next already
		closed := cmp.Or(s.closed, at)
		r.Heard, r.Steps = s.heard, map[string]float64{
			"getting the charter": s.fetched.since(s.heard), "saving routes": closed.since(s.fetched), "copying proofs": at.since(closed),
		}
	}
	for _, m := range before {
		if ch.Seat(m.ID) < 0 {
			r.IDs = append(r.IDs, m.ID.Short())
		}
	}
	f.log.Add(r)
	if before == nil {
		go f.awaitBytes(ch.Prefix, Record{Event: Copied, Cohort: r.Cohort, Term: r.Term})
	}
}

// openIfReady is called when the peer has become ready in a seat. It needs f.mu.
func (f *Follower) openIfReady(last *seat) {
	for _, s := range f.seats {
		if s.ready == 0 {
			return
		}
	}
	asked := cmp.Or(last.asked, last.heard)
	f.pass(Opened, map[string]float64{"its turn": asked.since(last.heard), "taking its seats": now().since(asked)})
}

// awaitBytes looks ever more seldom, and is late by a tenth of the wait, or a second at most.
func (f *Follower) awaitBytes(prefix proof.Prefix, copied Record) {
	for began := time.Now(); f.lacks(prefix); {
		time.Sleep(min(max(20*time.Millisecond, time.Since(began)/10), time.Second))
	}
	f.log.Add(copied)
}
