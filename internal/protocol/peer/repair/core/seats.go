package core

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func (r *Core) IsOpen(route *wire.Route) bool {
	standing, _ := r.Seats.Standing(route.Charter.Prefix.First())
	return standing.Open && standing.Term == route.Charter.Term
}

// Neighbour reports whether id shares a cohort with this peer.
func (r *Core) Neighbour(id proof.Key) bool {
	return slices.ContainsFunc(r.Seats.Routes(), func(route *wire.Route) bool { return route.Charter.Seat(id) >= 0 })
}

// account returns id for a neighbour, and the zero key for every stranger.
func (r *Core) account(id proof.Key) proof.Key {
	if r.Neighbour(id) {
		return id
	}
	return proof.Key{}
}

// Others returns the members of a cohort but for this peer.
func (r *Core) Others(route *wire.Route) []proof.Contact {
	var others []proof.Contact
	for i, m := range route.Charter.Members {
		if m.ID != r.Self {
			others = append(others, route.Contact(i))
		}
	}
	return others
}

// A Seat is another peer's place in one of our cohorts.
type Seat struct {
	Prefix proof.Prefix
	Member proof.Contact
}
