package release

import (
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Follow looks, as a reader would, for the cohorts of the seats that have not been open since its last round.
// The stewards would say if such a seat had passed to others, but they may be down, and until then its copies are offered to nobody.
func (r *Releaser) Follow(link rpc.Link) (time.Duration, error) {
	closed := make(map[proof.Prefix]proof.Term)
	for _, route := range r.Seats.Routes() {
		if ch := &route.Charter; !r.IsOpen(route) {
			if closed[ch.Prefix] = ch.Term; r.closedSeats[ch.Prefix] == ch.Term {
				r.FollowRoute(link, route)
			}
		}
	}
	r.closedSeats = closed
	return r.Jitter(r.Genesis.Timing.Reconcile.Std()), nil
}

// FollowRoute learns the charters that have taken the place of a route's, if it can find any.
func (r *Releaser) FollowRoute(link rpc.Link, old *wire.Route) {
	for parts := []proof.Prefix{old.Charter.Prefix}; len(parts) > 0 && link.Err() == nil; parts = parts[1:] {
		found, err := r.Locate(link, parts[0].First())
		if err != nil || found.Charter.Term <= old.Charter.Term || r.Learn(found) != nil {
			continue
		}
		r.wake()
		// If the prefix has split, that was only its first part.
		for n := found.Charter.Prefix.Len; n > parts[0].Len; n-- {
			_, high := found.Charter.Prefix.Truncate(n - 1).Halves()
			parts = append(parts, high)
		}
	}
}
