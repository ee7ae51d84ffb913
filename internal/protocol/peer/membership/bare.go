package membership

import (
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// bareSeats is what the stewards last said of the stand-ins in the peer's cohorts.
// To copy bytes is the safe course, so it is only while they can be heard that anyone puts it off.
type bareSeats struct {
	mu     sync.Mutex
	seats  []wire.SeatLease // on which more of them agreed than can be lying
	heard  bool             // they have, since the peer started
	failed time.Duration    // the Uptime of the first heartbeat since then on which they did not, or zero
	stale  bool             // that is too long ago
}

// Bare reports whether a member of one of the peer's cohorts need not have its older bytes, because
// it stands in for one that is expected back. So it is too while the stewards have yet to speak of that term.
func (a *Agent) Bare(prefix proof.Prefix, member proof.Key) bool {
	route, b := a.Member.Route(prefix.First()), &a.bare
	b.mu.Lock()
	defer b.mu.Unlock()
	// The stewards speak only of this peer's own cohorts. Were it to take a former one for bare, it would never hand its copies over.
	if b.stale || route == nil || route.Charter.Seat(member) < 0 || route.Charter.Seat(a.Member.ID) < 0 {
		return false
	}
	i := slices.IndexFunc(b.seats, func(s wire.SeatLease) bool { return s.Prefix == prefix && s.Term == route.Charter.Term })
	return i < 0 || b.seats[i].Bare>>route.Charter.Seat(member)&1 == 1
}

// heedBare takes note of a beat, and wakes repair if it may have more to fetch.
func (a *Agent) heedBare(beat *beat) {
	same := func(x, y []wire.SeatLease) bool {
		return slices.EqualFunc(x, y, func(x, y wire.SeatLease) bool { return x.Prefix == y.Prefix && x.Term == y.Term && x.Bare == y.Bare })
	}
	lease, b := beat.agreed(func(x, y *wire.Lease) bool { return same(x.Seats, y.Seats) }), &a.bare
	b.mu.Lock()
	seats, stale := b.seats, b.stale
	switch {
	case lease != nil:
		b.seats, b.heard, b.failed, b.stale = lease.Seats, true, 0, false
	case b.failed == 0:
		b.failed = a.Member.Uptime()
		fallthrough
	default:
		b.stale = !b.heard && len(beat.leases) <= beat.council.Faults() || beat.sent-b.failed > a.genesis.Timing.Silence.Std()
	}
	changed := b.stale != stale || !same(b.seats, seats)
	b.mu.Unlock()
	if changed && a.Filling != nil {
		a.Filling()
	}
}
