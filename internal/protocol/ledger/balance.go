package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// offers is how many random cohorts a hungry peer looks into at each turn.
const offers = 8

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
func (s *State) hungry(p *peer) bool {
	return p.seatable() && len(s.cohorts) > 0 && p.load+breadth(s.depth) <= s.fairLoad(p)
}

func (s *State) glutted(p *peer) bool {
	return p.seatable() && p.load-2*breadth(s.depth) > s.fairLoad(p)
}

// bookTurn gives p a turn to gain or lose a seat, if it needs one. Turns come
// slowly, so that vacancies, which must move anyway, do most of the balancing.
func (s *State) bookTurn(p *peer) {
	if s.hungry(p) || s.glutted(p) {
		s.beacon.spent = true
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

// helps reports whether m evens out loads at no cost in clashes.
func (m move) helps() bool {
	size := breadth(m.prefix().Len)
	return m.gain() >= 0 && compareLoad(m.from(), -size, m.to, +size) >= 0
}

func (s *State) settled(c *cohort) bool { return c.calm() && c.settles <= s.clock.now }

// takeTurn moves at most one seat to or from p.
func (s *State) takeTurn(p *peer) {
	var m move
	var retry bool
	switch {
	case s.glutted(p):
		m, retry = s.findTaker(p)
	case !s.hungry(p):
		return
	case p.round == s.beacon.round:
		retry = true // it could have chosen its identity to suit this seed
	default:
		m, retry = s.findSeat(p)
	}
	if m.cohort != nil {
		seats := slices.Clone(m.seats)
		seats[m.i] = s.seatFor(m.prefix(), m.to)
		s.supersede(m.cohort, s.successor(m.cohort, m.prefix(), seats))
	} else if !retry {
		s.turns.set(p.ID, s.clock.now.Add(s.timing.Charter/2))
		return
	}
	s.bookTurn(p)
}

// findSeat returns the best move to p in a few random cohorts, if any, and
// whether another look soon could find more.
func (s *State) findSeat(p *peer) (best move, retry bool) {
	dice := s.beacon.dice("seek", &p.ID)
	for range offers {
		var block proof.BlockID
		binary.BigEndian.PutUint64(block[:], dice.Uint64())
		c := s.cohortOf(block)
		if holds(c.seats, p) {
			continue
		}
		if !s.settled(c) {
			retry = true
			continue
		}
		for i := range c.seats {
			m := move{c, i, p}
			if m.helps() && (best.cohort == nil || cmp.Or(m.gain()-best.gain(), compareLoad(m.from(), 0, best.from(), 0)) > 0) {
				best = m
			}
		}
	}
	return best, retry
}

// findTaker is findSeat for a move from p.
func (s *State) findTaker(p *peer) (_ move, retry bool) {
	first := int(s.beacon.dice("shed", &p.ID).Uint64() % uint64(len(p.seats)))
	for _, c := range slices.Concat(p.seats[first:], p.seats[:first]) {
		if !s.settled(c) {
			retry = true
			continue
		}
		i := c.charter.Seat(p.ID)
		if m := (move{c, i, s.draw(c.prefix(), c.seats, i)}); m.to != nil && m.helps() {
			return m, true
		}
	}
	return move{}, retry
}
