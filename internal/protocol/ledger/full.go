package ledger

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
)

// writers returns how many members could take a write. Before level 5 the full were counted among them.
func (s *State) writers(seats []seat) (n int) {
	for _, st := range seats {
		if st.live() && (!st.Full || s.Level() < record.Level5) {
			n++
		}
	}
	return n
}

// relieveFull gives away as many seats of full members as it takes for a working cohort to write again.
// They keep their copies until t members have them, so this loses none.
func (r *review) relieveFull() (relieved bool) {
	t := r.genesis.Threshold
	// A silent member is about to be replaced or to return, and either may be enough.
	if r.Level() < record.Level5 || !r.working(r.cohort) || slices.ContainsFunc(r.seats, func(st seat) bool { return !st.live() && !r.missed(st.peer) }) {
		return false
	}
	for i, st := range r.seats {
		if r.writers(r.seats) >= t || !st.live() || !st.Full || r.newcomers() >= t {
			continue
		}
		if p := r.heir(r.prefix(), r.seats, i); p != nil && !p.Full {
			r.seats[i], relieved = r.pass(r.prefix(), st, p), true
			r.seats[i].forced = true
		}
	}
	if r.writers(r.seats) < t { // a candidate may make room at any time
		r.elapsed(r.clock.up + span(r.timing.Handover))
	}
	return relieved
}

// newcomers counts the members that were brought in at short notice, and have not had time to copy the bytes. It takes at most t of
// them to write again, and to stop there keeps a writer who fills one disk after another from moving seats faster than bytes can follow.
func (r *review) newcomers() (n int) {
	for _, st := range r.seats {
		if st.forced && !r.reached(st.since.Add(r.timing.Handover)) {
			n++
		}
	}
	return n
}
