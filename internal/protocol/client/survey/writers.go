package survey

import (
	"errors"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// An Uptake says whether the cohorts go by a change to a collection's writers.
type Uptake uint8

const (
	UptakeUnknown Uptake = iota
	TakenUp              // a quorum of every cohort has shown that it does
	NotTakenUp           // so many members of some cohort have shown that they do not, that no quorum there does
)

// maxUptakeCohorts keeps the questions of Uptake to about two thousand. Of a larger network it is unknown.
const maxUptakeCohorts = 256

// Uptake asks every cohort whether it lets the writer of a bid write, and compares that with what the ledger allows.
// It asks about names that begin with the bid's.
//
// Only a member with an open term answers. Any quorum that could save a write in that term has an honest member
// in common with those who did, and the members of later terms learn of the change before they take over.
func (s Surveyor) Uptake(link rpc.Link, bid proof.Bid, allowed bool) Uptake {
	l := s.ledger(link, false)
	if l == nil || figure(l, func(r *wire.Ledger) int { return r.Status.Cohorts }) > maxUptakeCohorts {
		return UptakeUnknown
	}
	g, r, p := s.Verifier.Genesis(), l.roster(link), poller{link: link}
	contacts := make(map[proof.Key]proof.Contact)
	for _, peer := range r.peers {
		contacts[peer.ID] = peer
	}
	unsure, lagging := len(r.seats), false
	for prefix, members := range r.seats {
		// The stewards may list the members of two terms, and then it must be a quorum of either.
		request, spare := wire.MayWriteIn(prefix, bid), g.CohortSize-g.Threshold
		wanted, against := max(g.Threshold, len(members)-spare), 0
		for _, id := range members {
			p.ask(contacts[id], request, shortLimit, func(a rpc.Answer) {
				permits := a.Err == nil && rpc.Is[*wire.Permit](a.Reply)
				switch {
				case !permits && !errors.Is(a.Err, wire.ErrForbidden) && !errors.Is(a.Err, wire.ErrUnregistered):
				case permits == allowed:
					wanted--
					unsure -= count(wanted == 0)
				default:
					against++
					lagging = lagging || against > spare
				}
			})
		}
	}
	p.run(func() bool { return p.idle() || lagging || unsure == 0 })
	switch {
	case lagging:
		return NotTakenUp
	case unsure == 0 && r.seats.coversAll():
		return TakenUp
	}
	return UptakeUnknown
}
