package membership

import (
	"errors"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// firstTerm is the horizon of a seat in which no term is closed. Zero is left to mean that the peer has not heard, as after a start.
const firstTerm = 1

// Horizons returns what heartbeats have told the peer of the horizons in its seats. It may be behind the ledger, but is never ahead.
func (a *Agent) Horizons() horizon.Table {
	if known := a.horizons.Load(); known != nil {
		return *known
	}
	return horizon.Table{}
}

// heedHorizons takes each horizon that more stewards have reached than can be lying.
// It comes before the leases, so that a member whose term is open knows the horizon as of its lease.
func (a *Agent) heedHorizons(b *beat) {
	known := a.Horizons()
	for _, lease := range b.leases {
		for _, s := range lease.Seats {
			if s.Prefix.Len > proof.MaxPrefixBits {
				continue
			}
			low, high := s.Prefix.Halves()
			for i, half := range [...]proof.Prefix{low, high} {
				if from := max(s.Horizons[i], firstTerm); from > known.Highest(half) && b.reachedHorizon(s.Prefix, i, from) > b.council.Faults() {
					known = known.Raise(half, from)
				}
			}
		}
	}
	a.horizons.Store(&known)
}

// reachedHorizon counts the stewards who give at least such a horizon for one half of a seat.
func (b *beat) reachedHorizon(seat proof.Prefix, half int, from proof.Term) (stewards int) {
	for _, lease := range b.leases {
		i, listed := slices.BinarySearchFunc(lease.Seats, seat, func(s wire.SeatLease, p proof.Prefix) int { return s.Prefix.Compare(p) })
		stewards += count(listed && max(lease.Seats[i].Horizons[half], firstTerm) >= from)
	}
	return stewards
}

// ReportDated tells the ledger of seats in which the peer has had all that it took over stamped.
func (a *Agent) ReportDated(link rpc.Link, seats []record.DatedSeat) error {
	for some := range slices.Chunk(seats, record.MaxReady) {
		// ErrMissing is the stewards' word for a transaction that changes nothing.
		if err := council.Submit(link, a.verifier, a.sign(&record.Dated{Seats: some}), false); err != nil && !errors.Is(err, wire.ErrMissing) {
			return err
		}
	}
	return nil
}
