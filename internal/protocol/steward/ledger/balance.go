package ledger

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A hungry peer is a whole seat and a thirty-second below its share, and a glutted one over a sixth above.
// Between the two nothing moves, since every move copies a seat's bytes. So the first disk is full when about six sevenths
// of all are used. Below level 7 the limits are one seat below and two above.
//
// A peer that says it is full is glutted while it has any seat. It stays on the ring, so
// that a writer who fills honest peers' disks makes no new candidates by it.
func (s *State) hungry(p *peer) bool {
	if !p.seatable() || p.Full || len(s.cohorts) == 0 || s.brimming(p) {
		return false
	}
	fair := s.fairLoad(p)
	return p.load+breadth(s.depth) <= fair && (s.Level() < record.Level7 || p.load < fair-fair/32)
}

func (s *State) glutted(p *peer) bool {
	if !p.seatable() {
		return false
	}
	fair := s.fairLoad(p)
	slack := fair / 6
	if s.Level() < record.Level7 {
		slack = 2 * breadth(s.depth)
	}
	return p.Full && len(p.seats) > 0 || p.load > fair+slack
}

// shareOut gives every peer a look whenever the shares have changed by a sixteenth, as others came or went.
func (s *State) shareOut() {
	if s.Level() < record.Level7 || len(s.cohorts) == 0 {
		return
	}
	if now, last := s.wholeWeight(), s.pool.sharedOutAt; 16*max(now, last) > 17*min(now, last) {
		s.pool.sharedOutAt = now
		s.bookTurns()
	}
}

// turnsPerShare is how many turns it takes a large peer to be given all of its share, or to be rid of it.
const turnsPerShare = 16

// movesPerTurn is one for a peer of the usual size.
func (s *State) movesPerTurn(p *peer) int {
	if s.Level() < record.Level7 {
		return 1
	}
	return max(max(len(p.seats), s.fairLoad(p)/breadth(s.depth))/turnsPerShare, 1)
}

// bookTurn gives p a turn to gain or lose a seat, if it needs one. Turns come
// slowly, so that vacancies, which must move anyway, do most of the balancing.
func (s *State) bookTurn(p *peer) {
	if s.hungry(p) || s.glutted(p) {
		s.turns.set(p.ID, s.clock.now.Add(s.timing.Handover))
	}
}

// A move gives the i'th seat of a cohort to another peer.
type move struct {
	*cohort
	i  int
	to *peer
}

func (m move) from() *peer { return m.seats[m.i].peer }

// gain returns by how much m lessens the crowding of its cohort.
func (s *State) gain(m move) int {
	return s.crowding(m.seats, m.i, m.from()) - s.crowding(m.seats, m.i, m.to)
}

// helps reports whether m relieves a full peer, or evens out loads at no cost in crowding.
func (s *State) helps(m move) bool {
	if m.to.Full || m.from().Full {
		return !m.to.Full
	}
	size, from := breadth(m.prefix().Len), m.from()
	evens := compareLoad(from, -size, m.to, +size) >= 0
	// One seat may be much of a small peer's share. It is enough then that the taker's disk would fill later than the giver's does now.
	if !evens && s.Level() >= record.Level7 && compareLoad(from, 0, m.to, +size) > 0 {
		evens = m.to.load == 0 && len(from.seats) > 1 || s.glutted(from)
	}
	return evens && !m.seats[m.i].bare && !s.cramped(m.to) && s.gain(m) >= 0
}

// settled reports whether c can change a member for no pressing reason.
// One that is about to merge cannot, since its seats are on their way elsewhere.
func (s *State) settled(c *cohort) bool {
	return s.calm(c) && s.rested(c) && s.partner(c) == nil
}

// mayRelieve reports whether the i'th member of c, which is full, can go now. Writes may be waiting
// for that, so like a leaver it waits neither for a gap to close nor for a merge.
func (s *State) mayRelieve(c *cohort, i int) bool {
	r := review{State: s, cohort: c, seats: c.seats}
	return s.working(c) && r.canSpare(i)
}

// urgency returns how many members are full, if m relieves one of them. Over n-t stop the cohort's writes.
func (m move) urgency() (full int) {
	for _, st := range m.seats {
		if st.Full && m.from().Full {
			full++
		}
	}
	return full
}

// uncopied is highest for the seat in which the member whom m relieves is furthest behind, so that least is wasted.
func (m move) uncopied() int {
	if i := slices.IndexFunc(m.from().behind, m.prefix().Overlaps); i >= 0 {
		return record.MaxReady - i
	}
	return 0
}

// compareMoves puts m before o if it is more urgent, or else does more against crowding, or else to even out loads.
func (s *State) compareMoves(m, o move) int {
	return -cmp.Or(m.urgency()-o.urgency(), s.gain(m)-s.gain(o), compareLoad(m.from(), 0, o.from(), 0), m.uncopied()-o.uncopied(), compareLoad(o.to, 0, m.to, 0))
}

func (s *State) carryOut(m move) {
	seats := slices.Clone(m.seats)
	seats[m.i] = s.pass(m.prefix(), seats[m.i], m.to)
	s.supersede(m.cohort, s.successor(m.cohort, m.prefix(), seats))
}

// looksPerReview is about how many cohorts a turn can look into in the time that it takes to issue one charter.
const looksPerReview = 32

// takeTurn moves a few seats to or from p. It returns how many reviews' work that was, beyond one.
func (s *State) takeTurn(p *peer) (work int) {
	var moves []move
	var retry bool
	cohorts, needs := p.seats, s.glutted
	switch {
	case s.glutted(p) && s.carriesOn(p):
		retry = true
	case s.glutted(p):
		moves, retry = s.findTakers(p)
	case s.hungry(p) && s.cramped(p):
		s.turns.set(p.ID, p.backoff.until)
		return 0
	case s.hungry(p) && s.swamped(p):
		retry = true
	case s.hungry(p):
		cohorts, needs = s.candidacies(p), s.hungry
		if retry = s.amidVacancies(p, cohorts); !retry {
			moves, retry = s.findSeats(p, cohorts)
		}
	default:
		return 0
	}
	slices.SortStableFunc(moves, s.compareMoves)
	looked, made, most := len(cohorts), 0, s.movesPerTurn(p)
	for _, m := range moves {
		if made == most || !needs(p) {
			break
		}
		if s.helps(m) { // the moves before it have changed the loads
			s.carryOut(m)
			made++
		}
	}
	switch {
	case made > 0 && s.outrun(p) && slices.ContainsFunc(p.seats, p.isBehindIn):
		s.turns.set(p.ID, s.clock.now.Add(s.timing.Lease/2))
	case made > 0 || retry:
		s.bookTurn(p)
	case s.Level() < record.Level7:
		s.turns.set(p.ID, s.clock.now.Add(s.timing.Charter/2))
	default:
		s.turns.set(p.ID, s.clock.now.Add(min(s.timing.Charter/2, longestRest)))
	}
	if s.Level() < record.Level7 {
		return 0
	}
	return made + looked/looksPerReview
}

// longestRest is how long a peer waits to look again when no move would help it. Others' moves may have made one possible.
const longestRest = proof.Duration(24 * time.Hour)

// patientReleases is how many Releases a hungry peer may be left to wait for vacancies.
const patientReleases = 4

// amidVacancies reports whether enough of the cohorts of which p is a candidate have had a vacancy within a Release.
// More are then likely, and since each goes to the least loaded candidate, p gets its share at no cost in bytes.
func (s *State) amidVacancies(p *peer, candidacies []*cohort) bool {
	vacated := 0
	for _, c := range candidacies {
		if c.vacancyAt.Add(s.timing.Release) > s.clock.now {
			vacated += breadth(c.prefix().Len)
		}
	}
	return vacated > 0 && (s.Level() < record.Level7 || p.load+patientReleases*vacated >= s.fairLoad(p))
}

// findSeats returns the best move to p in each of some cohorts, and whether another look soon could find more.
func (s *State) findSeats(p *peer, cohorts []*cohort) (moves []move, retry bool) {
	for _, c := range cohorts {
		if holds(c.seats, p) {
			continue
		}
		if !s.settled(c) {
			retry = true
			continue
		}
		var best move
		for i := range c.seats {
			switch m := (move{c, i, p}); {
			case !s.helps(m):
			case !s.keepsUp(m):
				retry = true
			case best.cohort == nil || s.compareMoves(m, best) < 0:
				best = m
			}
		}
		if best.cohort != nil {
			moves = append(moves, best)
		}
	}
	return moves, retry
}

// findTakers is findSeats for moves from p.
func (s *State) findTakers(p *peer) (moves []move, retry bool) {
	for _, c := range p.seats {
		i := c.charter.Seat(p.ID)
		if !s.settled(c) && !((p.Full || s.outrun(p) && p.isBehindIn(c)) && s.mayRelieve(c, i)) {
			retry = true
			continue
		}
		switch m := (move{c, i, s.heir(c.prefix(), c.seats, i)}); {
		case m.to == nil || !s.helps(m):
		case !s.keepsUp(m):
			retry = true
		default:
			moves = append(moves, m)
		}
	}
	return moves, retry || p.Full // a candidate may make room at any time
}
