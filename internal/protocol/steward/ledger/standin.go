package ledger

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A cohort needs n members who vote at all times, but it can wait for some of its n copies.
//
// So each seat has a line of the peers that have copied its bytes, in the order in which they came, and
// the first of them that is present sits in it. Whoever sits there while an earlier one is expected back is a
// stand-in. It takes over the proofs, and votes, but its seat is bare: it does not fetch the older bytes.

// maxLine leaves room for a sleeper, its stand-in, and a stand-in for each of them that has gone for good.
const maxLine = 4

// A holder is a place in a seat's line.
type holder struct {
	id    proof.Key
	came  proof.Time // when it filled a vacancy; zero if those before it were still there, or expected back
	until proof.Time // the end of its tenure
	left  proof.Time // when it last gave up the seat
}

func (st *seat) rank(id proof.Key) int {
	return slices.IndexFunc(st.line, func(h holder) bool { return h.id == id })
}

// seniors returns those who come before the seat's present member.
func (st *seat) seniors() []holder {
	if i := st.rank(st.ID); i >= 0 {
		return st.line[:i]
	}
	return st.line
}

// empty notes that the seat's member has lost its store. It begins to copy anew, like one that has just filled a vacancy.
func (st *seat) empty(now proof.Time) {
	st.since, st.forced = now, true
	if i := st.rank(st.ID); i >= 0 {
		st.line = slices.Clone(st.line)
		st.line[i].came = now
	}
}

// StandInAfter returns for how long a silent member keeps its seats from level 7. That is a fifteenth of the Silence, which is 40 s
// in the public timing, and at least two leases, so that a restart or a few lost heartbeats cost no terms. A short Silence has no such stage.
// The member is expected back for the rest of the Silence, so its stand-ins fetch nothing unless [State.fill] needs them to.
func StandInAfter(t *proof.Timing) time.Duration {
	if early := max(t.Silence/15, 2*t.Lease); t.Silence.Std() >= 2*time.Minute && early <= t.Silence/3 {
		return early.Std()
	}
	return t.Silence.Std()
}

// dueStandIn reports whether p has been silent for that long. An outage excuses it for as long as it puts off its absence.
// A term that is opening is not cut short for it.
func (r *review) dueStandIn(p *peer) bool {
	early := span(r.timing.Silence - proof.Duration(StandInAfter(r.timing)))
	return r.Level() >= record.Level7 && early > 0 && p.Presence == record.Silent && r.outage.phase != dark && r.isReady() &&
		r.elapsed(max(r.absentAt(p)-early, r.outage.until))
}

// claimant returns the peer of a place in a line, or nil if it can no longer be taken to have the bytes.
func (s *State) claimant(h holder) *peer {
	p := s.peers[h.id]
	if p == nil || p.Presence == record.Evicted || p.Full || h.left <= p.forfeitedAt || h.left.Add(s.timing.WriteOff) <= s.clock.now {
		return nil
	}
	return p
}

func (s *State) mayHaveReleased(h holder) bool { return h.left.Add(s.timing.Release) <= s.clock.now }

// keepsCopies reports whether p has sat in a cohort so lately that it cannot have released its copies.
func (s *State) keepsCopies(seats []seat, p *peer) bool {
	return slices.ContainsFunc(seats, func(st seat) bool {
		i := st.rank(p.ID)
		return i >= 0 && s.claimant(st.line[i]) != nil && !s.mayHaveReleased(st.line[i])
	})
}

// pass returns a seat after it has been given to another peer. It is bare until [State.fill] says otherwise.
// A member that is away keeps its place in the line. One that is merely relieved leaves that to the newcomer.
func (s *State) pass(prefix proof.Prefix, old seat, to *peer) seat {
	next := s.seatFor(prefix, to)
	next.bare = true
	back := slices.ContainsFunc(old.seniors(), func(h holder) bool { return h.id == to.ID })
	relieved := old.seatable() && !back && old.rank(old.ID) >= 0
	for _, h := range old.line {
		switch {
		case h.id == old.ID && relieved:
			h = holder{id: to.ID, until: next.until}
		case h.id == old.ID:
			h.until, h.left = old.until, s.clock.now
		case h.id == to.ID && !relieved:
			next.until = h.until
		case h.id == to.ID, s.claimant(h) == nil:
			continue
		}
		next.line = append(next.line, h)
	}
	return next
}

// giveBack returns each seat to the first of its line that is present. That moves no bytes, but it starts a term.
// So a stand-in stays for a Rekey, or two liars could keep their cohort in handovers by departing and returning.
// And a term that is opening is not cut short for it, unless that term cannot open with the members that it has.
func (r *review) giveBack() (given bool) {
	for i, st := range r.seats {
		for _, h := range st.seniors() {
			if p := r.claimant(h); p != nil && r.mayReturn(r.seats, i, p) && (!r.able || r.reached(h.left.Add(r.timing.Rekey))) {
				r.seats[i], given = r.pass(r.prefix(), st, p), true
				r.seats[i].forced = true
				break
			}
		}
	}
	return given && (r.isReady() || r.cannotOpen())
}

// cannotOpen reports whether too many of the term's members are gone or full. Those that have restarted get a term anyway.
func (r *review) cannotOpen() bool {
	t := r.genesis.Threshold
	return countLive(r.cohort.seats) < t || r.able && r.lacksRoom(r.cohort.ready, t) > 0
}

func (s *State) mayReturn(seats []seat, i int, p *peer) bool {
	return p.seatable() && !holds(seats, p) && clashes(seats, i, p) <= clashes(seats, i, seats[i].peer)
}

// fill has the stand-ins of a cohort fetch its bytes, once nobody is expected back in their seats. Whoever
// is expected, t members must have the bytes, which leaves more than f honest ones. Those that filled a vacancy
// within the longest wait do not count: a cohort that is losing members may well lose more, and should not wait.
func (s *State) fill(c *cohort) {
	holding := 0
	for i := range c.seats {
		if st := &c.seats[i]; st.bare && !s.awaits(c, i) {
			s.fillSeat(c, st, s.clock.now)
		}
		if s.dependable(&c.seats[i]) {
			holding++
		}
	}
	for _, hadBytes := range []bool{true, false} { // first those who have least to fetch
		for i := range c.seats {
			if st := &c.seats[i]; holding < s.genesis.Threshold && st.bare && st.live() && (!hadBytes || st.rank(st.ID) >= 0) {
				s.fillSeat(c, st, s.vacantSince(st))
				holding++
			}
		}
	}
}

// vacantSince returns the [holder.came] of a stand-in that must fetch though somebody is awaited. It fills a vacancy
// all the same if that one is awaited only because its Silence is not over.
func (s *State) vacantSince(st *seat) proof.Time {
	doubtful := func(h holder) bool {
		p := s.claimant(h)
		return p != nil && p.Presence == record.Silent && s.expected(p) <= s.clock.now
	}
	if s.Level() >= record.Level7 && slices.ContainsFunc(st.seniors(), doubtful) {
		return s.clock.now
	}
	return 0
}

func (s *State) dependable(st *seat) bool {
	i := st.rank(st.ID)
	return !st.bare && st.Presence != record.Absent && st.Presence != record.Evicted && i >= 0 && st.line[i].came.Add(s.timing.Release/2) <= s.clock.now
}

func (s *State) fillSeat(c *cohort, st *seat, came proof.Time) {
	st.bare, st.bareSeats, st.load = false, st.bareSeats-1, st.load+breadth(c.prefix().Len)
	if s.Level() >= record.Level7 {
		s.bookTurn(st.peer) // this seat may be more than it has room for
		st.begun, st.begunAt = s.unreported(st.peer)+1, s.clock.now
	}
	if st.rank(st.ID) >= 0 {
		return
	}
	line := slices.Clone(st.line)
	if len(line) == maxLine {
		longestGone := slices.MinFunc(line, func(a, b holder) int { return cmp.Compare(a.left, b.left) })
		line = slices.DeleteFunc(line, func(h holder) bool { return h == longestGone })
	}
	st.line = append(line, holder{id: st.ID, came: came, until: st.until})
	s.noteVacancy(proof.Duration(StandInAfter(s.timing)) + between(st.since, s.clock.now))
	st.since, c.vacancyAt = s.clock.now, s.clock.now // it only now begins to copy
}

// awaits reports whether anyone is expected back in the i'th seat, and books a review for when that ends.
func (s *State) awaits(c *cohort, i int) bool {
	for _, h := range c.seats[i].seniors() {
		p := s.claimant(h)
		switch {
		case p == nil || p.Leaving || s.mayHaveReleased(h):
		case p.Presence == record.Silent, s.mayReturn(c.seats, i, p):
			return true
		case p.Presence == record.Absent && s.expected(p) > s.clock.now:
			s.dates.set(c.prefix(), s.expected(p))
			return true
		}
	}
	return false
}

// absences is what the ledger has measured of one peer's time away.
type absences struct {
	began     proof.Time     // the last
	ended     proof.Time     // the last for which it was absent, and not merely silent
	longest   proof.Duration // that it came back from; a later one counts in its place if it is over half as long
	longestAt proof.Time     // when it came back from that
}

// lately returns the longest absence, unless that was over a WriteOff before the last one began.
func (a *absences) lately(t *proof.Timing) proof.Duration {
	if a.longestAt.Add(t.WriteOff) <= a.began {
		return 0
	}
	return a.longest
}

// expected returns when to stop waiting for a peer that is absent. The longest wait is half a Release since it was
// last heard, which is twelve hours in the public timing. That is for one that stopped in good order, and did not say that
// it was leaving. One that just fell silent gets twice as long as it has lately needed to come back, if it ever has.
func (s *State) expected(p *peer) proof.Time {
	wait := s.timing.Release/2 - proof.Duration(SilentAfter(s.timing))
	if !p.Departed {
		wait = min(wait, 2*p.away.lately(s.timing))
	}
	// Nor does it get over twice as long as it has been back, or it could keep nothing and never be there for an audit.
	if present := between(p.away.ended, p.away.began); present < wait/2 {
		wait = 2 * present
	}
	return p.away.began.Add(wait)
}

func between(from, to proof.Time) proof.Duration { return proof.Duration(to.Std().Sub(from.Std())) }

// notePresence measures p's absences, and lets it forfeit its places. It was as before until just now.
func (s *State) notePresence(p *peer, before record.Peer) {
	now := s.clock.now
	switch {
	case before.Presence == record.Live && !p.live():
		p.away.began = now
	case before.Presence == record.Absent && p.live():
		p.away.ended = now
		if lasted := between(p.away.began, now); lasted > p.away.lately(s.timing)/2 {
			p.away.longest, p.away.longestAt = lasted, now
		}
	}
	if before.Store != p.Store {
		for _, c := range p.seats {
			c.seats[c.charter.Seat(p.ID)].empty(now)
			s.noteVacancy(0)
		}
	}
	// A new store has none of the bytes. And a peer that keeps leaving and returning must rest
	// between, so that it moves no more seats on average than any peer may: one in a Handover.
	returned := before.Leaving && !p.Leaving
	if before.Store != p.Store || returned && p.restedAt > now {
		p.forfeitedAt = now
	} else if returned {
		p.restedAt = now.Add(s.timing.Handover * proof.Duration(len(p.vacated)))
	}
	p.vacated = slices.DeleteFunc(p.vacated, func(prefix proof.Prefix) bool {
		matters := false
		for c := range s.within(prefix) {
			s.wake(c)
			matters = matters || slices.Contains(c.oldMembers(), p.ID) || slices.ContainsFunc(c.seats, func(st seat) bool { return st.rank(p.ID) >= 0 })
		}
		return !matters
	})
}
