package repair

import (
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Follow looks, as a reader would, for the cohorts of the seats that have not been open since its last round.
// The stewards would say if such a seat had passed to others, but they may be down, and until then its copies are offered to nobody.
func (r *Repairer) Follow(link rpc.Link) (time.Duration, error) {
	closed := make(map[proof.Prefix]proof.Term)
	for _, route := range r.cfg.Seats.Routes() {
		if ch := &route.Charter; !r.isOpen(route) {
			if closed[ch.Prefix] = ch.Term; r.closedSeats[ch.Prefix] == ch.Term {
				r.follow(link, route)
			}
		}
	}
	r.closedSeats = closed
	return r.jitter(r.genesis.Timing.Reconcile.Std()), nil
}

func (r *Repairer) isOpen(route *wire.Route) bool {
	standing, _ := r.cfg.Seats.Standing(route.Charter.Prefix.First())
	return standing.Open && standing.Term == route.Charter.Term
}

// follow learns the charters that have taken the place of a route's, if it can find any.
func (r *Repairer) follow(link rpc.Link, old *wire.Route) {
	for parts := []proof.Prefix{old.Charter.Prefix}; len(parts) > 0 && link.Err() == nil; parts = parts[1:] {
		found, err := r.cfg.Locate(link, parts[0].First())
		if err != nil || found.Charter.Term <= old.Charter.Term || r.cfg.Learn(found) != nil {
			continue
		}
		r.Wake()
		// If the prefix has split, that was only its first part.
		for n := found.Charter.Prefix.Len; n > parts[0].Len; n-- {
			_, high := found.Charter.Prefix.Truncate(n - 1).Halves()
			parts = append(parts, high)
		}
	}
}
