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
		open := 0
		poll(link, route.Contacts(), &wire.Query{Block: at}, func(a rpc.Answer) {
			if head, err := rpc.As[*wire.Head](a); err == nil && head.Standing == (wire.Standing{Term: route.Charter.Term, Open: true}) {
				open++
			}
		})
		if open < s.Verifier.Genesis().Threshold {
			return false
		}
		at, more = route.Charter.Prefix.Next()
	}
	return true
}
