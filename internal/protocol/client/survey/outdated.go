package survey

import (
	"math/rand/v2"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A doubt is about a remembered cohort that seems dead. Its members may only have been replaced.
type doubt struct {
	*quorum.Route
	upheld, denied int           // by peers who know of no living successors, and by those who name some
	asking         int           // questions that have yet to end
	spare          []*respondent // to ask in place of those who give no answer
}

// outdated returns the remembered cohorts whose silence shows nothing. For each that seems dead it asks 2f+1 peers who sits there now.
func (c *census) outdated(s Surveyor) map[proof.Prefix]bool {
	g := s.Verifier.Genesis()
	guides := c.drawGuides(2 * (2*g.Faults() + 1))
	first := min(len(guides), 2*g.Faults()+1)
	var doubts []*doubt
	for _, route := range c.remembered {
		if c.seats[route.Charter.Prefix] == nil || c.countSilent(route.Contacts()) < g.Threshold {
			continue
		}
		d := &doubt{Route: route, spare: guides[first:]}
		doubts = append(doubts, d)
		for _, guide := range guides[:first] {
			c.askGuide(s, d, guide)
		}
	}
	open := func(d *doubt) bool { return max(d.upheld, d.denied) <= g.Faults() && d.asking > 0 }
	c.run(func() bool { return !slices.ContainsFunc(doubts, open) })
	outdated := make(map[proof.Prefix]bool)
	for _, d := range doubts {
		outdated[d.Charter.Prefix] = d.denied > g.Faults() || d.upheld <= g.Faults() && d.upheld+d.denied < first
	}
	return outdated
}

// drawGuides returns up to n of the peers that have answered. The moment of the survey picks them, so that no choice of ids can.
func (c *census) drawGuides(n int) []*respondent {
	heard := slices.DeleteFunc(c.inOrder(), func(r *respondent) bool { return r.said == nil })
	rand.New(rand.NewPCG(uint64(c.link.Now().UnixNano()), 0)).Shuffle(len(heard), func(i, j int) { heard[i], heard[j] = heard[j], heard[i] })
	slices.SortStableFunc(heard, func(a, b *respondent) int { return count(b.seated) - count(a.seated) })
	return heard[:min(len(heard), n)]
}

func (c *census) askGuide(s Surveyor, d *doubt, guide *respondent) {
	d.asking++
	request := &wire.Locate{Block: d.Charter.Prefix.First(), Successions: len(s.Verifier.Successions())}
	c.ask(guide.Contact, request, shortLimit, func(a rpc.Answer) {
		d.asking--
		if located, err := rpc.As[*wire.Located](a); err == nil {
			members, term := named(located)
			living := term > d.Charter.Term && c.countSilent(members) < s.Verifier.Genesis().Threshold
			d.upheld, d.denied = d.upheld+count(!living), d.denied+count(living)
		} else if len(d.spare) > 0 {
			c.askGuide(s, d, d.spare[0])
			d.spare = d.spare[1:]
		}
	})
}

func (c *census) countSilent(peers []proof.Contact) (n int) {
	for _, peer := range peers {
		n += count(c.byID[peer.ID] != nil && c.byID[peer.ID].silent)
	}
	return n
}

// named returns the newest cohort in an answer to Locate, unchecked.
func named(located *wire.Located) ([]proof.Contact, proof.Term) {
	if located.Route != nil && located.Route.Charter.Term > located.Term {
		return located.Route.Contacts(), located.Route.Charter.Term
	}
	return located.Hints, located.Term
}
