package survey

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A doubt is about a remembered cohort that seems dead. Its members may only have been replaced.
type doubt struct {
	*quorum.Route
	upheld, denied int // by peers who know of no living successors, and by those who name some
}

// outdated returns the remembered cohorts whose silence shows nothing. For each that seems dead it asks 2f+1 peers who sits there now.
func (c *census) outdated(s Surveyor) map[proof.Prefix]bool {
	g := s.Verifier.Genesis()
	guides := slices.DeleteFunc(c.inOrder(), func(r *respondent) bool { return r.said == nil })
	guides = guides[:min(len(guides), 2*g.Faults()+1)]
	var doubts []*doubt
	for _, route := range c.remembered {
		if c.seats[route.Charter.Prefix] == nil || c.countSilent(route.Contacts()) < g.Threshold {
			continue
		}
		d := &doubt{Route: route}
		doubts = append(doubts, d)
		request := &wire.Locate{Block: route.Charter.Prefix.First(), Successions: len(s.Verifier.Successions())}
		for _, guide := range guides {
			c.ask(guide.Contact, request, shortLimit, func(a rpc.Answer) {
				members, term := named(a)
				living := term > d.Charter.Term && c.countSilent(members) < g.Threshold
				d.upheld, d.denied = d.upheld+count(!living), d.denied+count(living)
			})
		}
	}
	open := func(d *doubt) bool { return max(d.upheld, d.denied) <= g.Faults() && d.upheld+d.denied < len(guides) }
	c.run(func() bool { return !slices.ContainsFunc(doubts, open) })
	outdated := make(map[proof.Prefix]bool)
	for _, d := range doubts {
		outdated[d.Charter.Prefix] = d.denied > g.Faults() || open(d)
	}
	return outdated
}

func (c *census) countSilent(peers []proof.Contact) (n int) {
	for _, peer := range peers {
		n += count(c.byID[peer.ID] != nil && c.byID[peer.ID].silent)
	}
	return n
}

// named returns the newest cohort in an answer to Locate, unchecked.
func named(a rpc.Answer) ([]proof.Contact, proof.Term) {
	located, err := rpc.As[*wire.Located](a)
	switch {
	case err != nil:
		return nil, 0
	case located.Route != nil && located.Route.Charter.Term > located.Term:
		return located.Route.Contacts(), located.Route.Charter.Term
	}
	return located.Hints, located.Term
}
