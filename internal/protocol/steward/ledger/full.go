package ledger

import (
	"cmp"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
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

// A backoff remembers that a peer's seats did not fit. The peer has room again as soon as it has
// released the bytes of the one that it gave up, and that is no sign that the next would fit.
type backoff struct {
	wait  proof.Duration
	until proof.Time
	grown bool // since the peer last had room
}

// backoffFactor is steep, since each try that fails costs two handovers and copies a seat twice.
const backoffFactor = 4

// cramped reports whether p should be given a seat only if a cohort needs it.
func (s *State) cramped(p *peer) bool { return p.Full || s.clock.now < p.backoff.until }

// backOff notes that p has lost a seat, if it is full. The first wait is short, since another program may have filled
// the disk. A peer that claims under one unit skips that: its weight is rounded up, so the seats are the likely cause.
// The longest is a Tenure, in which every seat moves anyway, and a Tenure without such a loss clears the record.
func (s *State) backOff(p *peer) {
	if s.Level() < record.Level6 || !p.Full || !p.seatable() {
		return
	}
	b, now := &p.backoff, s.clock.now
	if b.until.Add(s.timing.Tenure) <= now {
		b.wait = 0
	}
	if small := p.Capacity != 0 && p.Capacity < unitBytes; b.wait == 0 && !small {
		b.wait = s.timing.Handover
	} else if b.wait == 0 || !b.grown { // seats that go one after another count once
		b.wait = backoffFactor * min(max(b.wait, s.timing.Release), s.timing.Tenure/backoffFactor)
	}
	b.until, b.grown = now.Add(b.wait), true
}

// reviseBackoff starts p's wait once it has room again, and ends it if p claims twice the disk.
// The claim counts even beyond what the invitation vouches for, since it is the peer's own limit that fills.
func (s *State) reviseBackoff(p *peer, before record.Peer) {
	switch b := &p.backoff; {
	case before.Capacity != 0 && cmp.Or(p.Capacity, p.granted)/2 >= before.Capacity:
		*b = backoff{}
	case b.grown && !p.Full:
		b.until, b.grown = s.clock.now.Add(b.wait), false
	}
}
