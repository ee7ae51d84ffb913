package survey

import (
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// TakenOver reports whether every cohort under a prefix has a term that does without a peer,
// looks for no earlier member, and is open at t of its members.
func (s Surveyor) TakenOver(link rpc.Link, prefix proof.Prefix, peer proof.Key) bool {
	for at, more := prefix.First(), true; more && prefix.Contains(at); {
		route, err := s.Routes.Refresh(link, at, nil)
		if err != nil || route.Charter.Seat(peer) >= 0 || route.Charter.Incomplete() {
			return false
		}
		if !s.isOpen(link, route) {
			return false
		}
		at, more = route.Charter.Prefix.Next()
	}
	return true
}

// isOpen reports whether t members have a route's term open. It waits for no more than that.
func (s Surveyor) isOpen(link rpc.Link, route *wire.Route) bool {
	p, query, needed := poller{link: link}, &wire.Query{Block: route.Charter.Prefix.First()}, s.Verifier.Genesis().Threshold
	for _, member := range route.Contacts() {
		p.ask(member, query, shortLimit, func(a rpc.Answer) {
			head, err := rpc.As[*wire.Head](a)
			needed -= count(err == nil && head.Standing == wire.Standing{Term: route.Charter.Term, Open: true})
		})
	}
	p.run(func() bool { return needed == 0 || p.idle() })
	return needed == 0
}
