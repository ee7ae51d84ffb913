package ledger

import (
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A seat may hold a megabyte or a hundred gigabytes, and only its members know which. So they say where
// they are still copying, vacancies go to those who are not, and the moves that merely even out loads wait for them.

func (s *State) fallBehind(id proof.Key, b *record.Behind) (change, error) {
	p, err := s.admitted(id)
	if err != nil {
		return nil, err
	}
	if b.Enrolment != p.Enrolment || b.Number <= p.behindNumber {
		return nil, ErrStale
	}
	return func() {
		s.count(p, -1)
		p.behindNumber, p.behind, p.copying = b.Number, b.Seats, min(len(b.Seats), len(p.seats))
		s.count(p, +1)
		if s.outrun(p) {
			s.turns.set(p.ID, s.clock.now)
		}
	}, nil
}

// outrun reports whether p is not going to catch up: it is behind, with over twice what it says that its line or disk can serve.
func (s *State) outrun(p *peer) bool {
	return len(p.behind) > 0 && p.seatable() && p.load > 2*s.fairLoad(p)
}

func (p *peer) isBehindIn(c *cohort) bool { return slices.ContainsFunc(p.behind, c.prefix().Overlaps) }

// reportLeases is how long a peer may take to report a seat: a heartbeat to learn of it, and two looks a lease apart.
const reportLeases = 3

// unreported returns how many seats p has been set to copy so lately that its list may lack them.
func (s *State) unreported(p *peer) int {
	if p.begunAt.Add(reportLeases*s.timing.Lease) <= s.clock.now {
		return 0
	}
	return p.begun
}

// stretch returns the most that vacancies should load p with. Newcomers take hours to copy their shares, and the others carry
// that meanwhile: about a fifth more at 5% of departures an hour. A quarter left more seats waiting; see journal/vacancies.md.
func (s *State) stretch(p *peer) int { return s.fairLoad(p) * 4 / 3 }

// backlog returns how many turns' worth of seats p has to copy before one more, counting the bare ones that it may come to.
// A peer can make its own look short, so none counts as short that would take it beyond its stretch.
func (s *State) backlog(p *peer, size int) int {
	switch {
	case s.Level() < record.Level7:
		return 0
	case p.load+size > s.stretch(p):
		return math.MaxInt
	}
	return (len(p.behind) + s.unreported(p) + p.bareSeats) / s.movesPerTurn(p)
}

// carriesOn reports whether a glutted peer should keep its seats for now, since most of its cohorts have had a vacancy
// within a Release. More will follow, and give the hungry all that they can copy, so to shed would only move bytes twice.
func (s *State) carriesOn(p *peer) bool {
	vacated := 0
	for _, c := range p.seats {
		if c.vacancyAt.Add(s.timing.Release) > s.clock.now {
			vacated++
		}
	}
	return s.Level() >= record.Level7 && !p.Full && p.load <= s.stretch(p) && 2*vacated > len(p.seats)
}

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
