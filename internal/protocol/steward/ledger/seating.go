package ledger

import (
	"cmp"
	"encoding/binary"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Who may sit in a cohort is decided by lot, and who does sit there by load.
//
// Each identity draws one lot in its life, which fixes its points on a ring. It has
// as many as its weight buys, and weighs at most what its invitation vouches for. A
// cohort's candidates are the first few peers on the ring from its prefix on,
// and no seat is ever given to anyone else. A peer can change its load, its
// capacity and its presence as it likes, but none of those brings it any nearer.

// candidatesPerSeat sets how many candidates a cohort has. More would move fewer
// seats and bring more attackers within reach; journal/seating.md has the figures.
const candidatesPerSeat = 2

// drawLots gives each newcomer its lot, once the beacon has a seed that nobody
// could know when it was admitted. Otherwise it could choose its identity to suit.
func (s *State) drawLots() {
	if len(s.cohorts) == 0 && s.census[record.Live] < s.genesis.FoundingPeers {
		return // the founders can all share one round
	}
	waiting := len(s.roll)
	for waiting > 0 && !s.roll[waiting-1].hasLot() {
		waiting--
	}
	for _, p := range s.roll[waiting:] {
		if p.round > s.beacon.round {
			s.beacon.spent = true
			return
		}
		s.update(p, func() { p.lot = proof.Digest("lanternpost/lot", &s.beacon.seed, &p.ID) })
	}
}

// candidates returns the peers that may be given a seat under a prefix, nearest first.
func (s *State) candidates(prefix proof.Prefix) []*peer {
	return s.pool.nearest(prefix.Bits, min(candidatesPerSeat*s.genesis.CohortSize, s.pool.size()))
}

// candidacies returns the cohorts of which p is a candidate. They lie just before its points.
func (s *State) candidacies(p *peer) (cohorts []*cohort) {
	seen, n := make(map[*cohort]bool), candidatesPerSeat*s.genesis.CohortSize
	for at := range p.points() {
		for c := s.cohortAt(at); !seen[c] && s.pool.isNear(p, c.prefix().Bits, n); c = s.cohortAt(c.prefix().Bits - 1) {
			seen[c], cohorts = true, append(cohorts, c)
		}
	}
	return cohorts
}

func (s *State) cohortAt(at point) *cohort {
	return s.cohortOf(proof.Prefix{Bits: at, Len: 64}.First())
}

// clashes returns how many members share p's operator, apart from the one in the i'th seat.
func clashes(seats []seat, i int, p *peer) int { return companyOf(seats, i, p).operator }

// overloaded reports whether p has too much already to be given a seat for the sake of keeping others apart.
func (s *State) overloaded(p *peer) bool {
	return p.load > 2*s.fairLoad(p) || s.cramped(p) || s.brimming(p)
}

// heir chooses a peer for the i'th seat: of the candidates that crowd it least, one that still has the
// cohort's bytes, or else has least to copy, or else is least loaded. It returns nil only if every peer of the pool is a member already.
func (s *State) heir(prefix proof.Prefix, seats []seat, i int) (best *peer) {
	size, bestFlaws, bestBacklog := breadth(prefix.Len), 0, 0
	for _, p := range s.candidates(prefix) {
		if holds(seats, p) {
			continue
		}
		flaws := s.crowding(seats, i, p)
		if s.overloaded(p) {
			flaws = worstCrowding
		}
		if p.Full {
			flaws = worstCrowding + 1
		}
		if flaws *= 2; !s.keepsCopies(seats, p) {
			flaws++
		}
		backlog := s.backlog(p, size)
		if best == nil || cmp.Or(cmp.Compare(flaws, bestFlaws), cmp.Compare(backlog, bestBacklog), compareLoad(p, size, best, size)) < 0 {
			best, bestFlaws, bestBacklog = p, flaws, backlog
		}
	}
	return best
}

// seatFor starts a tenure. Its length varies, so that members who came
// together do not go together, and leaves time to wait for a calm moment.
func (s *State) seatFor(prefix proof.Prefix, p *peer) seat {
	sixteenth := max(uint64(span(s.timing.Tenure))/16, 1)
	chance := proof.Digest("lanternpost/tenure", &prefix, &p.lot)
	length := 8*sixteenth + binary.BigEndian.Uint64(chance[:])%(7*sixteenth)
	return seat{peer: p, since: s.clock.now, until: s.clock.now + proof.Time(length)}
}

// largeCapacity is the most that a peer copies afresh in each tenure. At the public timing that takes 0.1 Mbit/s.
const largeCapacity = 2 * defaultCapacity

// staysOn reports whether a member whose tenure has ended has too much to copy for that alone. Tenure is there so that seats
// which luck has won do not add up over the years. So it does end once twice as many peers stand before the member as may be seated.
func (s *State) staysOn(prefix proof.Prefix, p *peer) bool {
	return s.Level() >= record.Level7 && p.capacity() > largeCapacity && s.pool.isNear(p, prefix.Bits, 2*candidatesPerSeat*s.genesis.CohortSize)
}
