package membership

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

type seatID struct {
	prefix proof.Prefix
	term   proof.Term
}

// inOrder returns the keys of a map in order, so that a simulated run can be replayed.
func inOrder[V any](m map[seatID]V) []seatID {
	return slices.SortedFunc(maps.Keys(m), func(x, y seatID) int {
		return cmp.Or(x.prefix.Compare(y.prefix), cmp.Compare(x.term, y.term))
	})
}

// A seat is the peer's place in one term, from when the stewards first list it
// until they stop. Agent.mu guards its fields.
type seat struct {
	cancel   func()
	leaseEnd time.Duration
	progress record.Progress // the member's
	reported bool            // the ledger knows as much

	registries map[proof.Key]uint64 // the lowest version of its registry that each steward has given with the seat
}

// A tally counts the stewards who say each thing of a seat.
type tally struct {
	listed, leased int
	reached        [record.Whole + 1]int // at least that progress
}

func (b *beat) tallies() map[seatID]tally {
	tallies := make(map[seatID]tally)
	for _, lease := range b.leases {
		for i, s := range lease.Seats {
			if i > 0 && s.Prefix.Compare(lease.Seats[i-1].Prefix) <= 0 {
				break // or one steward could count many times
			}
			id := seatID{s.Prefix, s.Term}
			t := tallies[id]
			t.listed, t.leased = t.listed+1, t.leased+count(s.Leased)
			for progress := range s.Progress + 1 {
				t.reached[progress]++
			}
			tallies[id] = t
		}
	}
	return tallies
}

// otherAddrs counts the stewards who have other addresses for a route's members.
func (b *beat) otherAddrs(route *wire.Route) (stewards int) {
	ours := route.Addrs.Digest()
	for _, lease := range b.leases {
		i, listed := slices.BinarySearchFunc(lease.Seats, route.Charter.Prefix, func(s wire.SeatLease, p proof.Prefix) int { return s.Prefix.Compare(p) })
		stewards += count(listed && lease.Seats[i].Term == route.Charter.Term && lease.Seats[i].Addrs != ours)
	}
	return stewards
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// heedSeats renews leases, takes up new seats and gives up old ones.
// It reports whether the stewards were of one mind.
func (a *Agent) heedSeats(task rpc.Task, b *beat) (settled bool) {
	faults := b.council.Faults()
	// Otherwise we could refuse a registered collection, or obey a revoked writer.
	informed := a.registry.current(b, a.genesis.Timing.Lease.Std()) > faults
	settled = informed && b.unanimous()
	quorate := settled && len(b.leases) >= b.council.Quorum()
	if quorate && a.renew(b) {
		return true
	}

	tallies, done := b.tallies(), quorate
	a.mu.Lock()
	a.steady = nil
	a.stirred.Store(false)
	for _, id := range inOrder(tallies) {
		t := tallies[id]
		if t.listed <= faults {
			continue
		}
		s := a.seats[id]
		if s == nil {
			s = a.takeUp(task, id)
		}
		s.noteRegistries(b, id)
		if t.leased >= b.council.Quorum() && informed {
			s.leaseEnd = b.sent + a.genesis.Timing.Lease.Std()
			a.Member.Lease(id.prefix, id.term, s.leaseEnd)
		}
		if s.reported = t.reached[s.progress] > faults; !s.reported {
			a.readied.Raise()
			done = false
		}
	}
	gone := func(id seatID) bool {
		listed := tallies[id].listed
		return listed <= faults && len(b.leases)-listed > faults
	}
	for _, id := range inOrder(a.seats) {
		if gone(id) {
			a.seats[id].cancel()
			delete(a.seats, id)
		}
	}
	a.mu.Unlock()

	for _, route := range a.Member.Routes() {
		if ch := &route.Charter; gone(seatID{ch.Prefix, ch.Term}) {
			a.background(task, "successors/"+ch.Prefix.String(), func(link rpc.Link) {
				a.refresh(link, ch.Prefix)
				a.Moved(&ch.Charter)
			})
			done = false
		} else if b.otherAddrs(route) > faults {
			a.background(task, "addresses/"+ch.Prefix.String(), func(link rpc.Link) { a.refresh(link, ch.Prefix) })
			done = false
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if done {
		a.steady = b.leases[0].Seats
	}
	return settled
}

func (s *seat) noteRegistries(b *beat, id seatID) {
	for i, lease := range b.leases {
		version, noted := s.registries[b.from[i].ID]
		if (!noted || lease.Registry < version) && slices.ContainsFunc(lease.Seats, func(l wire.SeatLease) bool { return id == seatID{l.Prefix, l.Term} }) {
			s.registries[b.from[i].ID] = lease.Registry
		}
	}
}

// renew does all that a beat calls for if a quorum says just what it said last time, when nothing was left to do.
// Nearly every beat is like that.
func (a *Agent) renew(b *beat) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.steady == nil || a.stirred.Load() || !slices.Equal(a.steady, b.leases[0].Seats) {
		return false
	}
	end := b.sent + a.genesis.Timing.Lease.Std()
	for _, lease := range a.steady {
		if s := a.seats[seatID{lease.Prefix, lease.Term}]; s != nil && lease.Leased {
			s.leaseEnd = end
			a.Member.Lease(lease.Prefix, lease.Term, end)
		}
	}
	return true
}

// takeUp starts to get ready in a term. It needs a.mu.
func (a *Agent) takeUp(heartbeats rpc.Task, id seatID) *seat {
	s := &seat{reported: true, registries: make(map[proof.Key]uint64)}
	a.seats[id] = s
	wait := a.untilTurn(id.term)
	s.cancel = heartbeats.Go(func(task rpc.Task) {
		if wait > 0 {
			task.Sleep(wait, nil)
		}
		for attempt := 0; task.Err() == nil; attempt++ {
			link := task.Link()
			next := link.Now().Add(min(50*time.Millisecond<<min(attempt, 16), a.genesis.Timing.Lease.Std()))
			if done, err := a.takeOver(link, id, s); done {
				return
			} else if err != nil && task.Err() == nil && attempt > 0 {
				a.Log.Warn("handover is held up", "prefix", id.prefix, "term", id.term, "err", err)
			}
			task.Sleep(next.Sub(link.Now()), nil)
		}
	})
	return s
}

var errUninformed = errors.New("too few stewards have given their lists of writers")

// takeOver makes one attempt at a handover, and reports whether no more are needed.
// An incomplete term keeps trying, in case its missing members come back.
func (a *Agent) takeOver(link rpc.Link, id seatID, s *seat) (done bool, err error) {
	fetched, err := a.fetch(link, &wire.FetchSeat{Prefix: id.prefix}, id.term)
	if err != nil {
		return false, err
	}
	ch := &fetched.Route.Charter.Charter
	if ch.Term != id.term || !a.Member.Named(ch) {
		return true, nil
	}
	// After a crash with the stewards away, only the saved route leads to what the member has voted for. A full disk holds up no term.
	a.save(false)
	a.mu.Lock()
	a.Member.Lease(id.prefix, id.term, s.leaseEnd)
	// The handover, and the votes after it, must know of every revocation that came before the charter.
	informed := a.registry.reached(s.registries) > a.verifier.Council().Faults()
	a.mu.Unlock()
	if !informed {
		return false, errUninformed
	}

	start := link.Now()
	progress, err := a.Member.TakeOver(link, &fetched.Route, fetched.Past)
	if err != nil {
		return errors.Is(err, cohort.ErrSuperseded), err
	}
	a.mu.Lock()
	first, whole := s.progress == record.TakingOver, progress == record.Whole
	if progress > s.progress {
		s.progress, s.reported = progress, false
		a.stirred.Store(true)
	}
	a.mu.Unlock()
	a.readied.Raise()
	if a.TookOver != nil {
		a.TookOver(ch, whole)
	}
	if first {
		a.Log.Info("ready", "prefix", id.prefix, "term", id.term, "incomplete", ch.Incomplete(), "took", link.Now().Sub(start))
		a.Moved(ch)
	}
	return whole, nil
}

var errUnseconded = errors.New("too few stewards have shown the same seat")

// fetch gets a route of at least the given term, and learns it. Nothing signs the addresses,
// or how far back the past goes, so more stewards must give the same than can be lying.
func (a *Agent) fetch(link rpc.Link, request *wire.FetchSeat, term proof.Term) (seat *wire.Seat, err error) {
	faults, shown := a.verifier.Council().Faults(), make(map[proof.Hash][]*wire.Seat)
	_, err = council.Any(link, a.verifier, request, func(s *wire.Seat) error {
		if ch := &s.Route.Charter; ch.Term < term || !ch.Prefix.Contains(request.Prefix.First()) {
			return wire.ErrMissing
		}
		charters := chartersOf(s)
		shown[charters] = append(shown[charters], s)
		// Among 2f+1 stewards, the honest ones second every address but that of a peer who is moving.
		// Such a peer may move in every block, so it is not waited for.
		agreed, seconded := collate(shown[charters], faults)
		if !seconded && len(shown[charters]) <= 2*faults {
			return errUnseconded
		}
		takeSignatures(a.verifier, agreed, shown[charters])
		defer a.stirred.Store(true)
		seat = agreed
		return a.Member.Learn(&agreed.Route)
	})
	if err != nil {
		return nil, err
	}
	return seat, nil
}

// chartersOf hashes a seat without its addresses and signatures.
func chartersOf(s *wire.Seat) (hash proof.Hash) {
	for _, r := range routesOf(s) {
		r.Addrs = make(wire.MemberAddrs, len(r.Addrs))
		hash = proof.Node(hash, gist(r))
	}
	return hash
}

func routesOf(s *wire.Seat) []wire.Route { return append([]wire.Route{s.Route}, s.Past...) }

// collate returns the last of some seats with the same charters, but with each member at the
// addresses that more of them give than can be lying. It reports whether every member has such addresses.
func collate(seats []*wire.Seat, faults int) (_ *wire.Seat, seconded bool) {
	var copies [][]wire.Route
	for _, s := range seats {
		copies = append(copies, routesOf(s))
	}
	routes, seconded := slices.Clone(copies[len(copies)-1]), len(seats) > faults
	for i := range routes {
		routes[i].Addrs = slices.Clone(routes[i].Addrs)
		for member := range routes[i].Addrs {
			var given [][]string
			for _, c := range copies {
				given = append(given, c[i].Addrs[member])
			}
			if addrs, ok := repeated(given, faults); ok {
				routes[i].Addrs[member] = addrs
			} else {
				seconded = false
			}
		}
	}
	return &wire.Seat{Route: routes[0], Past: routes[1:]}, seconded
}

// takeSignatures gives each charter of a seat signatures that verify, if any copy of that seat has such. They are not seconded.
func takeSignatures(v *proof.Verifier, seat *wire.Seat, copies []*wire.Seat) {
	take := func(ours, theirs *proof.SignedCharter) {
		if v.CheckCharter(ours) != nil {
			*ours = *theirs
		}
	}
	for _, c := range copies {
		take(&seat.Route.Charter, &c.Route.Charter)
		for i := range seat.Past {
			take(&seat.Past[i].Charter, &c.Past[i].Charter)
		}
	}
}

// repeated returns addresses that are given more than so many times, if any are.
func repeated(given [][]string, times int) ([]string, bool) {
	slices.SortFunc(given, slices.Compare)
	for i := times; i < len(given); i++ {
		if slices.Equal(given[i-times], given[i]) {
			return given[i], true
		}
	}
	return nil, false
}

// gist hashes a route without its epoch's signatures, of which each steward may show a different quorum.
func gist(r wire.Route) proof.Hash {
	r.Charter.Anchor.Epoch.Stewards = proof.Quorum{}
	return proof.Digest("route", &r)
}

// refresh learns the newest routes that cover a prefix, and their members' addresses.
func (a *Agent) refresh(link rpc.Link, prefix proof.Prefix) {
	s, err := a.fetch(link, &wire.FetchSeat{Prefix: prefix, SkipPast: true}, 0)
	if err != nil {
		return
	}
	// If the prefix has split, that was only its first part.
	for n := s.Route.Charter.Prefix.Len; n > prefix.Len; n-- {
		_, high := s.Route.Charter.Prefix.Truncate(n - 1).Halves()
		a.refresh(link, high)
	}
}

// reportReadiness tells the ledger of finished handovers, until heartbeats show that it knows.
func (a *Agent) reportReadiness(task rpc.Task) {
	for task.Sleep(rpc.Forever, &a.readied) && task.Err() == nil {
		task.Sleep(a.genesis.Timing.Heartbeat.Std()/10, nil) // handovers come in bunches
		var seats []record.Readiness
		a.mu.Lock()
		for _, id := range inOrder(a.seats) {
			if s := a.seats[id]; !s.reported {
				seats = append(seats, record.Readiness{Prefix: id.prefix, Term: id.term, Progress: s.progress})
			}
		}
		a.mu.Unlock()
		for some := range slices.Chunk(seats, record.MaxReady) {
			// A block takes longer than one steward is waited for, so waiting for it would have them all submit this.
			_ = council.Submit(task.Link(), a.verifier, a.sign(&record.Ready{Seats: some}), false)
		}
	}
}
