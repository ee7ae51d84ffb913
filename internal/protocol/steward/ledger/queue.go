package ledger

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
)

// leastTurns is how many cohorts may replace members in one heartbeat, however small the network.
const leastTurns = 16

// A queue spaces out the replacing of lost members. When a tenth of the peers die,
// half of the cohorts need a new term, and all those handovers at one instant
// would be a storm of our own making. It gives turns at the rate of one handover
// for each peer in a heartbeat, so no wait is much over a dozen heartbeats.
type queue struct{ free uptime }

func (q *queue) join(now, gap uptime) (turn uptime) {
	turn = max(q.free, now)
	q.free = turn + gap
	return turn
}

// A need is how soon a cohort needs its lost members replaced. Each has its own queue.
type need uint8

const (
	noNeed   need = iota
	ordinary      // it can spare another member
	pressing      // it cannot
	needs
)

// hasTurn reports whether the cohort may replace its lost members now.
// It does not wait if it cannot work meanwhile, nor to be rid of a convict, nor
// with a member who is going, whose seat cannot move until the lost are replaced.
func (r *review) hasTurn() bool {
	spare := r.writers(r.cohort.seats) - r.genesis.Threshold
	if spare < 0 || slices.ContainsFunc(r.cohort.seats, func(st seat) bool { return st.Presence == record.Evicted || st.Leaving }) {
		return true
	}
	need := ordinary
	if spare == 0 {
		need = pressing
	}
	if need > r.need {
		turns := max(r.pool.size()/r.genesis.CohortSize, leastTurns)
		gap := max(span(r.timing.Heartbeat)/uptime(turns), 1)
		r.need, r.turn = need, r.queues[need].join(r.clock.up, gap)
	}
	return r.elapsed(r.turn)
}
