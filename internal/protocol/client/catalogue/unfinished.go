package catalogue

import (
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// maxUnfinishedPages is for each member, since a liar could go on for ever.
const maxUnfinishedPages = 16

// Unfinished returns proposals for a collection that some member of a cohort has voted for, and has seen no proof of.
// Each is signed by a writer. The list may lack some, and have others twice. It is confirmed if t members have listed all that they have.
func Unfinished(link rpc.Link, v *proof.Verifier, route *wire.Route, collection proof.Key, wait time.Duration) (found []*proof.Proposal, confirmed bool) {
	ch, pages, ended := &route.Charter, make(map[proof.Key]int), 0
	for seat, m := range ch.Members {
		link.Ask(route.Contact(seat), &wire.ListPending{Prefix: ch.Prefix, Before: ch.Term + 1, Store: m.Store}, wait)
	}
	for until := link.Now().Add(wait); link.Waiting() > 0; {
		a, ok := link.Next(until)
		if !ok {
			break
		}
		page, err := rpc.As[*wire.Pending](a)
		if err == nil && !page.More {
			ended++
		}
		if err != nil || len(page.Proposals) == 0 {
			continue
		}
		for i := range page.Proposals {
			if p := &page.Proposals[i]; p.Collection == collection && p.Revision.Term <= ch.Term && v.CheckProposal(p) == nil {
				found = append(found, p)
			}
		}
		if pages[a.From.ID]++; page.More && pages[a.From.ID] < maxUnfinishedPages {
			next := *a.Request.(*wire.ListPending)
			next.Pass(page.Proposals[len(page.Proposals)-1].Ref())
			link.Ask(a.From, &next, wait)
		}
	}
	return found, ended >= v.Genesis().Threshold
}
