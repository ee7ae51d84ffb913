package ledger

import (
	"iter"
	"math/bits"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A cohort is one prefix's current charter, and how its handover is going.
type cohort struct {
	charter *Charter
	past    []*Charter // newest first
	seats   []seat     // in the charter's order

	ready, whole, exhausted uint16 // a bit for each member that has said so; see [record.Progress]

	readyAt      uptime     // when t were ready; zero until then
	stall        stopwatch  // since the last term that was ready
	search       stopwatch  // since the charter's gap last grew
	abandoned    bool       // the stewards have voted to write that gap off
	writtenOffTo proof.Term // the end of the last gap that was written off, which a later gap covers while it is open
	moved        bool       // a member is new since then
	settles      proof.Time // when the newest member will have had time to copy the bytes
	vacancyAt    proof.Time // when a seat last fell to a new holder for want of its old one

	addrs wire.AddrsDigest // of its members, which every heartbeat asks for

	need need   // for new members in place of lost ones, at its worst in this term
	turn uptime // when it may have them
}

type seat struct {
	*peer
	since, until proof.Time // its tenure; a founder's has no beginning
	forced       bool       // its last holder was lost, or has had it back
	bare         bool       // its member is a stand-in, which fetches no bytes
	line         []holder   // who has copied its bytes; never changed in place
	dated        proof.Term // its member needs no more stamps for the terms before this one
}

func (c *cohort) prefix() proof.Prefix { return c.charter.Prefix }
func (c *cohort) isReady() bool        { return c.readyAt != 0 }

// oldTerms returns the charters that c is taking over from, or none once it is ready.
func (c *cohort) oldTerms() []*Charter {
	if c.isReady() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.past), func(ch *Charter) bool { return ch.Term < c.charter.Since })
}

// oldMembers returns the members of those.
func (c *cohort) oldMembers() (ids []proof.Key) {
	for _, ch := range c.oldTerms() {
		for _, m := range ch.Members {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func holds(seats []seat, p *peer) bool {
	return slices.ContainsFunc(seats, func(s seat) bool { return s.peer == p })
}

func countLive(seats []seat) (n int) {
	for _, s := range seats {
		if s.live() {
			n++
		}
	}
	return n
}

// calm reports whether c can afford a change that nothing forces on it.
func (s *State) calm(c *cohort) bool { return s.working(c) && !c.charter.Incomplete() }

// working reports whether c is ready, has t live members, and has none to replace. It may have
// silent ones: two liars can take turns at that for ever, and so would freeze whatever waited for them.
func (s *State) working(c *cohort) bool {
	lost := func(st seat) bool { return st.Presence == record.Absent || st.Presence == record.Evicted }
	return c.isReady() && countLive(c.seats) >= s.genesis.Threshold && !slices.ContainsFunc(c.seats, lost)
}

// rested reports whether all of c's members are live, and the newest has had time to copy the bytes.
func (s *State) rested(c *cohort) bool {
	return countLive(c.seats) == len(c.seats) && c.settles <= s.clock.now
}

// cohortOf returns the cohort of a block, or nil before the first charters.
func (s *State) cohortOf(block proof.BlockID) *cohort {
	const lengths = proof.MaxPrefixBits + 1
	for i := range uint8(lengths) { // the likeliest first
		if c := s.cohorts[block.Prefix((s.depth+lengths-i)%lengths)]; c != nil {
			return c
		}
	}
	return nil
}

// within yields the cohorts that overlap a prefix, in order.
func (s *State) within(prefix proof.Prefix) iter.Seq[*cohort] {
	return func(yield func(*cohort) bool) {
		for at, more := prefix.First(), true; more && prefix.Contains(at); {
			c := s.cohortOf(at)
			if c == nil || !yield(c) {
				return
			}
			at, more = c.prefix().Next()
		}
	}
}

// wake has c reviewed at the end of this block.
func (s *State) wake(c *cohort) { s.waits.set(c.prefix(), s.clock.up) }

func (s *State) ready(id proof.Key, b *record.Ready) (change, error) {
	if _, err := s.admitted(id); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(b.Seats, func(r record.Readiness) bool { return s.news(id, r) != nil }) {
		return nil, ErrStale
	}
	return func() {
		for _, r := range b.Seats {
			if c := s.news(id, r); c != nil {
				s.markReady(c, c.charter.Seat(id), r.Progress)
			}
		}
	}, nil
}

// news returns the cohort that r is about, unless r tells the ledger nothing.
func (s *State) news(id proof.Key, r record.Readiness) *cohort {
	c := s.cohorts[r.Prefix]
	if c == nil || c.charter.Term != r.Term || c.charter.Seat(id) < 0 || s.Reported(r.Prefix, id) >= r.Progress {
		return nil
	}
	return c
}

func (s *State) markReady(c *cohort, member int, progress record.Progress) {
	c.ready |= 1 << member
	switch progress {
	case record.Exhausted:
		c.exhausted |= 1 << member
	case record.Whole:
		c.whole, c.exhausted = c.whole|1<<member, c.exhausted&^(1<<member)
	}
	if bits.OnesCount16(c.ready) < s.genesis.Threshold {
		return
	}
	if !c.isReady() {
		delete(s.unready, c.prefix())
		c.readyAt, c.stall = s.clock.up, stopwatch{}
		if c.moved {
			c.moved, c.settles = false, s.clock.now.Add(s.timing.Handover)
		}
	}
	s.wake(c)
}

// successor returns the cohort that follows c under prefix in an ordinary
// handover. It is not yet in force.
func (s *State) successor(c *cohort, prefix proof.Prefix, seats []seat) *cohort {
	old := c.charter
	next := &cohort{
		charter:      s.draft(prefix, seats),
		past:         append([]*Charter{old}, c.past...),
		seats:        slices.Clone(seats),
		search:       c.search,
		abandoned:    c.abandoned,
		writtenOffTo: c.writtenOffTo,
		stall:        c.stall,
		moved:        c.moved || slices.ContainsFunc(seats, func(st seat) bool { return !holds(c.seats, st.peer) }),
		settles:      c.settles,
		vacancyAt:    c.vacancyAt,
	}
	next.stall.set(false, s.clock.up)
	next.charter.Previous, next.charter.Since, next.charter.Gap = old.Hash(), old.Since, old.Gap
	if c.isReady() {
		next.charter.Since = old.Term
	}
	return next
}

// draft returns a charter that takes over from nothing.
func (s *State) draft(prefix proof.Prefix, seats []seat) *Charter {
	members := make([]proof.Member, len(seats))
	for i, st := range seats {
		members[i] = st.Member
	}
	return &Charter{Charter: proof.Charter{
		Network: s.genesis.Network, Prefix: prefix, Term: s.nextTerm(), Since: s.nextTerm(),
		Expires: s.expiry(), Closes: s.Level() >= record.Level5, Members: members,
	}}
}

// supersede ends c's term and issues the charters that follow it.
func (s *State) supersede(c *cohort, successors ...*cohort) {
	s.remove(c)
	for _, next := range successors {
		next.past = neededPast(next.charter, next.past)
		s.issue(next)
	}
	for _, st := range c.seats {
		if holds(successors[0].seats, st.peer) {
			continue
		}
		if !slices.Contains(st.vacated, c.prefix()) {
			st.vacated = append(st.vacated, c.prefix())
		}
		s.backOff(st.peer)
		s.bookTurn(st.peer)
	}
}

// neededPast returns those of the earlier charters, newest first, that a handover to ch needs. They are the ones from
// its Since on; and if it has a gap, the one that opened that, the one before, and what that one needed in turn.
// The terms between are left out, since a ready one has taken over from them. So no number of terms pushes out a gap.
func neededPast(ch *Charter, past []*Charter) (needed []*Charter) {
	for _, earlier := range past {
		switch {
		case earlier.Term >= ch.Since, ch.Incomplete() && earlier.Term == ch.Gap.To:
			needed = append(needed, earlier)
		case ch.Incomplete() && earlier.Term < ch.Gap.To:
			needed, ch = append(needed, earlier), earlier
		}
	}
	return needed[:min(len(needed), record.MaxPast)]
}

func (s *State) issue(c *cohort) {
	s.install(c)
	s.fill(c)
	s.outcome.Charters = append(s.outcome.Charters, c.charter)
	s.wake(c)
}

// install puts c in the indexes, and remove takes it out.
func (s *State) install(c *cohort) {
	s.cohorts[c.prefix()] = c
	s.tally(c, +1)
	c.digestAddrs()
	for _, st := range c.seats {
		st.seats = slices.Insert(st.seats, st.place(c), c)
	}
}

func (c *cohort) digestAddrs() {
	addrs := make(wire.MemberAddrs, len(c.seats))
	for i, st := range c.seats {
		addrs[i] = st.Addrs
	}
	c.addrs = addrs.Digest()
}

func (s *State) remove(c *cohort) {
	delete(s.cohorts, c.prefix())
	s.tally(c, -1)
	for _, st := range c.seats {
		i := st.place(c)
		st.seats = slices.Delete(st.seats, i, i+1)
	}
	s.waits.cancel(c.prefix())
	s.dates.cancel(c.prefix())
}

func (s *State) tally(c *cohort, sign int) {
	s.history.use(c.charter.Term, sign)
	for _, ch := range c.past {
		s.history.use(ch.Term, sign)
	}
	for _, st := range c.seats {
		if st.bare {
			st.bareSeats += sign
		} else {
			st.load += sign * breadth(c.prefix().Len)
		}
	}
	if delete(s.unready, c.prefix()); !c.isReady() && sign > 0 {
		s.unready[c.prefix()] = c
	}
	if delete(s.incomplete, c.prefix()); c.charter.Incomplete() && sign > 0 {
		s.incomplete[c.prefix()] = c
	}
	s.countConcentrated(c, sign)
}

// place returns where c belongs among p's seats.
func (p *peer) place(c *cohort) int {
	i, _ := slices.BinarySearchFunc(p.seats, c, func(a, b *cohort) int { return a.prefix().Compare(b.prefix()) })
	return i
}
