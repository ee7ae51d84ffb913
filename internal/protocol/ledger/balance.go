package ledger

import (
	"cmp"
	"slices"

	"lanternpost.org/lanternpost/proof"
)

const (
	// A peer's weight is its capacity in units. Whatever its weight, it can have no more
	// seats than candidacies, which is about twice the mean.
	unitBytes = 8 << 30
	maxWeight = 16

	// defaultCapacity is what a peer is taken to have if its invitation does not say.
	defaultCapacity = 4 * unitBytes
)

// capacity is the bytes that p's inviter has vouched for, or fewer if p says that it has fewer.
func (p *peer) capacity() int64 { return min(p.granted, cmp.Or(p.Capacity, p.granted)) }

func (p *peer) weight() int { return int(min(max(p.capacity()/unitBytes, 1), maxWeight)) }

// breadth returns how much of the id space lies under a prefix of a length.
// Loads are sums of breadths, so that a split changes nobody's.
func breadth(length uint8) int { return 1 << (proof.MaxPrefixBits - length) }

// fairLoad returns p's share, by weight, of all seats.
func (s *State) fairLoad(p *peer) int {
	return breadth(0) * s.genesis.CohortSize * p.weight() / s.pool.weight
}

// compareLoad compares what p and q would carry for their weights with dp and dq more.
func compareLoad(p *peer, dp int, q *peer, dq int) int {
	return cmp.Compare((p.load+dp)*q.weight(), (q.load+dq)*p.weight())
}

// A hungry peer is a whole seat below its share, and a glutted one over two
// above. Between the two nothing moves, since every move copies a seat's bytes.
//
// A peer that says it is full is glutted while it has any seat. It stays on the ring, so
// that a writer who fills honest peers' disks makes no new candidates by it.
func (s *State) hungry(p *peer) bool {
	return p.seatable() && !p.Full && len(s.cohorts) > 0 && p.load+breadth(s.depth) <= s.fairLoad(p)
}

func (s *State) glutted(p *peer) bool {
	return p.seatable() && (p.Full && len(p.seats) > 0 || p.load-2*breadth(s.depth) > s.fairLoad(p))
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

// gain returns by how much m lessens the clashes between operators.
func (m move) gain() int { return clashes(m.seats, m.i, m.from()) - clashes(m.seats, m.i, m.to) }

// helps reports whether m relieves a full peer, or evens out loads at no cost in clashes.
func (s *State) helps(m move) bool {
	if m.to.Full || m.from().Full {
		return !m.to.Full
	}
	size := breadth(m.prefix().Len)
	return !m.seats[m.i].bare && !s.cramped(m.to) && m.gain() >= 0 && compareLoad(m.from(), -size, m.to, +size) >= 0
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

// better reports whether m is more urgent than o, or else does more to keep operators apart, or else to even out loads.
func (m move) better(o move) bool {
	return o.cohort == nil ||
		cmp.Or(m.urgency()-o.urgency(), m.gain()-o.gain(), compareLoad(m.from(), 0, o.from(), 0), compareLoad(o.to, 0, m.to, 0)) > 0
}

func (s *State) carryOut(m move) {
	seats := slices.Clone(m.seats)
	seats[m.i] = s.pass(m.prefix(), seats[m.i], m.to)
	s.supersede(m.cohort, s.successor(m.cohort, m.prefix(), seats))
}

// takeTurn moves at most one seat to or from it.
func (s *State) takeTurn(p *peer) {
	var m move
	var retry bool
	switch {
	case s.glutted(p):
		m, retry = s.findTaker(p)
	case s.hungry(p) && s.cramped(p):
		s.turns.set(p.ID, p.backoff.until)
		return
	case s.hungry(p) && s.amidVacancies(p):
		retry = true
	case s.hungry(p):
		m, retry = s.findSeat(p)
	default:
		return
	}
	if m.cohort != nil {
		s.carryOut(m)
	} else if !retry {
		s.turns.set(p.ID, s.clock.now.Add(s.timing.Charter/2))
		return
	}
	s.bookTurn(p)
}

// amidVacancies reports whether any cohort of which p is a candidate has had a vacancy within a Release.
// More are then likely, and since each goes to the least loaded candidate, p gets its share at no cost in bytes.
func (s *State) amidVacancies(p *peer) bool {
	return slices.ContainsFunc(s.candidacies(p), func(c *cohort) bool { return c.vacancyAt.Add(s.timing.Release) > s.clock.now })
}

// findSeat returns the best move to p, if any, and whether another look soon could find more.
func (s *State) findSeat(p *peer) (best move, retry bool) {
	for _, c := range s.candidacies(p) {
		if holds(c.seats, p) {
			continue
		}
		if !s.settled(c) {
			retry = true
			continue
		}
		for i := range c.seats {
			if m := (move{c, i, p}); s.helps(m) && m.better(best) {
				best = m
			}
		}
	}
	return best, retry
}

// findTaker is findSeat for a move from p.
func (s *State) findTaker(p *peer) (best move, retry bool) {
	for _, c := range p.seats {
		i := c.charter.Seat(p.ID)
		if !s.settled(c) && !(p.Full && s.mayRelieve(c, i)) {
			retry = true
			continue
		}
		if m := (move{c, i, s.heir(c.prefix(), c.seats, i)}); m.to != nil && s.helps(m) && m.better(best) {
			best = m
		}
	}
	return best, retry || p.Full // a candidate may make room at any time
}
