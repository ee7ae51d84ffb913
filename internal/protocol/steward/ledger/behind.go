package ledger

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A seat may hold a megabyte or a hundred gigabytes, and only its members know which. So they say where
// they are still copying, and the moves that merely even out loads wait for them.

func (s *State) fallBehind(id proof.Key, b *record.Behind) (change, error) {
	p, err := s.admitted(id)
	if err != nil {
		return nil, err
	}
	if b.Enrolment != p.Enrolment || b.Number <= p.behindNumber {
		return nil, ErrStale
	}
	return func() {
		p.behindNumber, p.behind = b.Number, b.Seats
		if len(p.behind) > 0 && p.seatable() && p.load > 2*s.fairLoad(p) { // it is not going to catch up
			s.turns.set(p.ID, s.clock.now)
		}
	}, nil
}

func (p *peer) isBehindIn(c *cohort) bool { return slices.ContainsFunc(p.behind, c.prefix().Overlaps) }

// swamped reports whether p is still copying as many seats as it is given in a turn.
func (s *State) swamped(p *peer) bool {
	return len(p.behind) >= min(s.movesPerTurn(p), record.MaxReady)
}

// keepsUp reports whether m leaves t members who have copied the cohort's bytes, and goes to a peer that has time for them.
// A member's word that it is behind counts only in its first WriteOff, so that liars cannot hold a cohort still for ever.
func (s *State) keepsUp(m move) bool {
	copying := 1
	for j, st := range m.seats {
		if j != m.i && st.isBehindIn(m.cohort) && st.since.Add(s.timing.WriteOff) > s.clock.now {
			copying++
		}
	}
	return m.from().Full || copying <= max(s.genesis.CohortSize-s.genesis.Threshold, 1) && !s.swamped(m.to)
}
