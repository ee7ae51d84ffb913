package survey_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/protocol/survey"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Each member lists two pages. The first so many members spoil one of them.
func TestACohortIsAccountedForByTheRulesOfAHandover(t *testing.T) {
	for _, tc := range []struct {
		name string
		page int
		most int // members that may do so
		do   func(*wire.Salvaged)
	}{
		{"a new store", 0, 2, func(p *wire.Salvaged) { p.Store[0]++ }},
		{"a new store halfway", 1, 2, func(p *wire.Salvaged) { p.Store[0]++ }},
		{"a later term", 0, 2, func(p *wire.Salvaged) { p.Seats[0].Term++ }},
		{"a loss that is found halfway", 1, 2, func(p *wire.Salvaged) { p.Seats = nil }},
		{"a handover that ends halfway", 0, 4, func(p *wire.Salvaged) { p.Seats[0].Ready = false }},
	} {
		for spoilers := tc.most; spoilers <= tc.most+1; spoilers++ {
			net := prooftest.New(5, 7)
			ch := net.Seat(proof.Prefix{}).Charter
			ch.Term = net.NextTerm() // which takes over from that one
			ch.Anchor = net.Epoch(ch.Hash())[0]
			route := &wire.Route{Charter: ch, Addrs: make(wire.MemberAddrs, len(ch.Members))}
			link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				list, ok := request.(*wire.Salvage)
				if !ok {
					return &wire.Located{Route: route}, time.Millisecond
				}
				seat, number := ch.Seat(to.ID), 1
				page := &wire.Salvaged{Store: ch.Members[seat].Store, Seats: []wire.SeatKept{{Term: ch.Term, Ready: true}}}
				if list.After.IsZero() {
					number, page.Next.Revision = 0, proof.Revision{Term: 1, Seq: 1}
				}
				if seat < spoilers && number == tc.page {
					tc.do(page)
				}
				return page, time.Millisecond
			})
			s := survey.Surveyor{Verifier: net.Verifier(), Routes: quorum.NewClient(net.Verifier(), 8, nil)}
			_, _ = s.Routes.Learn(route)
			salvage, err := s.Salvage(link, net.Owner.Key())
			if err != nil || (len(salvage.Unsure) > 0) != (spoilers > tc.most) {
				t.Errorf("%s at %d members: %+v, %v", tc.name, spoilers, salvage, err)
			}
		}
	}
}
