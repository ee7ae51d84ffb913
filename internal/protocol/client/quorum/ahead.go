package quorum

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/client/upload"
	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A request for a permit names no term, so a write with no route sends it to whoever is said to be a member, along with the
// request for the charter. That saves a round trip. The answers count only once a verified charter seats their senders.

// A headStart is that request, and what has come of it.
type headStart struct {
	search  *search
	request *wire.MayWrite
	asked   []proof.Contact
	answers []rpc.Answer
}

// routeToWrite is [Client.Route]. The head start is nil unless the write has had to search, and is sure to need a permit.
func (c *Client) routeToWrite(link rpc.Link, block proof.BlockID, q *Write) (*Route, *headStart, error) {
	needsPermit := (q.Change.Conditional || !upload.InPieces(q.Change.Size)) && !q.onlyFinishes && q.Guard == nil
	if c.routes.get(block) != nil || !needsPermit || !q.Change.KeepFrom.IsZero() { // to weigh an erasure is dear
		route, err := c.Route(link, block)
		return route, nil, err
	}
	h := &headStart{search: c.searchAnew(link, block), request: q.mayWrite()}
	h.search.meanwhile = h.take
	h.askLeads()
	route, err := h.search.run()
	return route, h, err
}

func (h *headStart) askLeads() {
	for _, lead := range slices.Concat(h.search.leads...) {
		if !slices.ContainsFunc(h.asked, func(c proof.Contact) bool { return same(c, lead) }) {
			h.asked = append(h.asked, lead)
			h.search.link.Ask(lead, h.request, callTimeout)
		}
	}
	h.search.leads = nil
}

func (h *headStart) take(a rpc.Answer) {
	if a.Request == h.request {
		h.answers = append(h.answers, a)
	}
	h.askLeads()
}

// permittedBy reports whether t members give a permit in answer to a head start. It waits only while they may.
func (w *write) permittedBy(h *headStart) bool {
	if h == nil {
		return false
	}
	for route := w.route; w.route == route; {
		var permits, limited, awaited seats.Set
		for _, peer := range h.asked {
			seat := route.Charter.Seat(peer.ID)
			i := slices.IndexFunc(h.answers, func(a rpc.Answer) bool { return same(a.From, peer) })
			if seat < 0 {
				continue
			} else if i < 0 {
				awaited.Add(seat)
			} else if p, err := rpc.As[*wire.Permit](h.answers[i]); err == nil && p.Standing == (wire.Standing{Term: route.Charter.Term, Open: true}) {
				if permits.Add(seat); p.Limited {
					limited.Add(seat)
				}
			}
		}
		if permits.Len() >= w.genesis.Threshold {
			route.openAt.Store(int64(w.now()))
			w.limitedBy |= limited
			w.notePermit()
			return true
		}
		if (permits | awaited).Len() < w.genesis.Threshold {
			break
		}
		a, ok := w.link.Next(h.search.overdue())
		if !ok {
			break
		} else if !w.followed(a) && a.Request == h.request {
			h.answers = append(h.answers, a)
		}
	}
	return false
}
