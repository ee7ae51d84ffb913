package survey_test

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// orphaned returns a link to peers that have run since their stewards stopped. They answer all but a roll call as answer says.
func orphaned(net *prooftest.Network, answer func(proof.Contact, wire.Message) (wire.Message, time.Duration)) rpc.Link {
	return rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch request.(type) {
		case *wire.AskWaiting:
			return nil, rpctest.Never
		case *wire.AskClosed:
			return wire.Fail(wire.ErrMissing), time.Millisecond
		}
		return answer(to, request)
	})
}

// Each letter is a member:
//
//	j  has had its store judged
//	r  has restarted without the stewards
//	R  does so during the listing
//	s  is like r, and slow over its list
//	-  is silent
func TestASalvageSaysIfItsListsMayBeBackups(t *testing.T) {
	for _, tc := range []struct {
		members  string
		restarts bool
	}{
		{members: "jjjjj--"},
		{members: "jjjjjjj"},
		{members: "rrrrrrs", restarts: true}, // their term may have been written off
		{members: "rrrjj--", restarts: true},
		{members: "rrjjjj-", restarts: true},
		{members: "Rjjjj--", restarts: true},
	} {
		net := prooftest.New(5, 7)
		ch := net.Seat(proof.Prefix{}).Charter
		route := &wire.Route{Charter: ch, Addrs: make(wire.MemberAddrs, len(ch.Members))}
		var pages [7]int
		link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			seat := ch.Seat(to.ID)
			if seat < 0 || tc.members[seat] == '-' {
				return nil, rpctest.Never
			}
			switch kind, listed := tc.members[seat], pages[seat] > 0; request.(type) {
			case *wire.AskClosed:
				if kind == 'r' || kind == 's' || kind == 'R' && listed {
					return wire.Fail(wire.ErrBusy), time.Millisecond
				}
				return wire.Fail(wire.ErrMissing), time.Millisecond
			case *wire.Salvage:
				page := &wire.Salvaged{Store: ch.Members[seat].Store, Seats: []wire.SeatKept{{Term: ch.Term, Ready: true}}}
				if pages[seat]++; kind == 's' && pages[seat] < 60 {
					page.Next.Revision = proof.Revision{Term: 1, Seq: 1}
				}
				return page, time.Second
			}
			return &wire.Located{Route: route}, time.Millisecond
		})
		s := survey.Surveyor{Verifier: net.Verifier(), Routes: quorum.NewClient(net.Verifier(), 8, nil)}
		_, _ = s.Routes.Learn(route)
		salvage, err := s.Salvage(link, net.Owner.Key())
		if err != nil || (len(salvage.Unsure) > 0) != tc.restarts || tc.restarts && !salvage.Unsure[0].Restarts {
			t.Errorf("%+v gives %+v, %v", tc, salvage, err)
		}
	}
}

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
			link := orphaned(net, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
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

// Five members were switched off, and the cohort went on without them. Now they are back, the stewards are gone,
// and they answer first. Only the two others know of the later term.
func TestASalvageDoesNotStopAtMembersWhoSleptThroughTheirReplacement(t *testing.T) {
	for _, successorsRun := range []bool{true, false} {
		net := prooftest.New(5, 7)
		former, present := net.Seat(proof.Prefix{}).Charter, net.Seat(proof.Prefix{}).Charter
		for i := range 5 {
			present.Members[i].ID = proof.Key{byte(i), 1}
		}
		present.Members[5], present.Members[6] = former.Members[5], former.Members[6]
		present.Term = net.NextTerm()
		present.Since, present.Gap = present.Term, proof.Gap{To: present.Term}
		present.Anchor = net.Epoch(present.Hash())[0]
		routeOf := func(ch proof.SignedCharter) *wire.Route {
			return &wire.Route{Charter: ch, Addrs: make(wire.MemberAddrs, len(ch.Members))}
		}
		link := orphaned(net, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			ch, delay := former, time.Millisecond
			if present.Seat(to.ID) >= 0 {
				ch, delay = present, 100*time.Millisecond
			}
			_, listing := request.(*wire.Salvage)
			switch seat := ch.Seat(to.ID); {
			case seat < 0, former.Seat(to.ID) < 0 && !successorsRun:
				return nil, rpctest.Never
			case listing:
				return &wire.Salvaged{Store: ch.Members[seat].Store, Seats: []wire.SeatKept{{Term: ch.Term, Ready: true}}}, delay
			}
			return &wire.Located{Route: routeOf(ch)}, delay
		})
		s := survey.Surveyor{Verifier: net.Verifier(), Routes: quorum.NewClient(net.Verifier(), 8, nil)}
		_, _ = s.Routes.Learn(routeOf(former))
		salvage, err := s.Salvage(link, net.Owner.Key())
		if err != nil || len(salvage.Gaps) != 1 || (len(salvage.Unsure) == 0) != successorsRun {
			t.Errorf("the successors run (%v): %+v, %v", successorsRun, salvage, err)
		}
	}
}

// The first two cohorts of three were cut off, and the first was written off. One of its successors also sits in the third.
func TestASalvageFollowsALaterTermThatOnlyAFarCohortKnows(t *testing.T) {
	for _, tc := range []struct {
		proof, route bool // whether it lists a proof of the later term, or else a seat, and whether it then shows the charter
		whole        bool
	}{{route: true}, {proof: true, route: true}, {proof: true}, {whole: true}} { // the last is a lie
		net := prooftest.New(5, 7)
		low, high := proof.Prefix{}.Halves()
		first, second := low.Halves()
		var known []proof.SignedCharter
		for i, prefix := range []proof.Prefix{first, second, high} {
			ch := net.Seat(prefix).Charter
			for seat := range ch.Members {
				ch.Members[seat].ID = proof.Key{byte(i), byte(seat), 1}
			}
			ch.Term = net.NextTerm()
			ch.Since = ch.Term
			ch.Anchor = net.Epoch(ch.Hash())[0]
			known = append(known, ch)
		}
		successors, far := net.Seat(first), known[2].Members[0].ID
		present := &successors.Charter
		present.Term, present.Members[0].ID = net.NextTerm(), far
		present.Since, present.Gap = present.Term, proof.Gap{To: present.Term}
		present.Anchor = net.Epoch(present.Hash())[0]
		name := "atlas"
		for !first.Contains(proof.NewBlockID(net.Owner.Key(), name)) {
			name += "+"
		}
		routeOf := func(ch proof.SignedCharter) *wire.Route {
			return &wire.Route{Charter: ch, Addrs: make(wire.MemberAddrs, len(ch.Members))}
		}
		link := orphaned(net, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			own := slices.IndexFunc(known, func(ch proof.SignedCharter) bool { return ch.Seat(to.ID) >= 0 })
			if own < 0 {
				return nil, rpctest.Never
			}
			ch := known[own]
			switch m := request.(type) {
			case *wire.Salvage:
				page := &wire.Salvaged{Store: ch.Members[ch.Seat(to.ID)].Store, Seats: []wire.SeatKept{{Prefix: ch.Prefix, Term: ch.Term, Ready: true}}}
				if to.ID == far && tc.proof {
					page.Proofs = []proof.Proof{*successors.Commit(name, 1, nil)}
				} else if to.ID == far {
					page.Seats = append(page.Seats, wire.SeatKept{Prefix: first, Term: present.Term})
				}
				return page, time.Millisecond
			case *wire.Locate:
				if ch = known[slices.IndexFunc(known, func(ch proof.SignedCharter) bool { return ch.Prefix.Contains(m.Block) })]; to.ID == far && ch.Prefix == first && tc.route {
					ch = *present
				}
				return &wire.Located{Route: routeOf(ch)}, time.Millisecond
			}
			return &wire.Head{Standing: wire.Standing{Term: ch.Term}}, time.Millisecond
		})
		s := survey.Surveyor{Verifier: net.Verifier(), Routes: quorum.NewClient(net.Verifier(), 8, nil)}
		for _, ch := range known {
			_, _ = s.Routes.Learn(routeOf(ch))
		}
		salvage, err := s.Salvage(link, net.Owner.Key())
		if err != nil {
			t.Fatal(err)
		}
		if whole := len(salvage.Unsure)+len(salvage.Gaps) == 0; whole != tc.whole || (len(salvage.Gaps) > 0) != tc.route {
			t.Errorf("%+v: %+v", tc, salvage)
		}
	}
}

// No honest member has a note of its handover, as after an upgrade. Two liars say that they have, and always have one more page.
func TestACohortThatCannotShowItsHandoverIsToldApartAndNotWaitedFor(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		net := prooftest.New(5, 7)
		ch := net.Seat(proof.Prefix{}).Charter
		ch.Term = net.NextTerm()
		ch.Anchor = net.Epoch(ch.Hash())[0]
		route := &wire.Route{Charter: ch, Addrs: make(wire.MemberAddrs, len(ch.Members))}
		link := orphaned(net, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if _, ok := request.(*wire.Salvage); !ok {
				return &wire.Located{Route: route}, time.Millisecond
			}
			page := &wire.Salvaged{Seats: []wire.SeatKept{{Term: ch.Term}}}
			if seat := ch.Seat(to.ID); emptied && seat < 3 {
				page.Store[0]++
			} else if !emptied && seat < 2 {
				page.Seats[0].Ready, page.Next.Revision = true, proof.Revision{Term: 1, Seq: 1}
				return page, time.Second
			}
			return page, time.Millisecond
		})
		s := survey.Surveyor{Verifier: net.Verifier(), Routes: quorum.NewClient(net.Verifier(), 8, nil)}
		_, _ = s.Routes.Learn(route)
		salvage, err := s.Salvage(link, net.Owner.Key())
		if err != nil || len(salvage.Unsure) != 1 || salvage.Unsure[0].Handover == emptied {
			t.Errorf("three have new stores (%v): %+v, %v", emptied, salvage, err)
		}
	}
}

// An unstamped revision is from the term before the present one. Each letter is a member,
// who last heard that this term was open (o) or closed (c), or has restarted and does not know (r).
func TestASalvageDatesARevisionByWhatTheMembersLastHeard(t *testing.T) {
	for members, want := range map[string]proof.Verdict{"ooooorr": proof.Anchored, "oooorrr": proof.Undated, "cccccoo": proof.Unanchored} {
		net := prooftest.New(5, 7)
		net.Closes = true
		cohort := net.Seat(proof.Prefix{})
		saved, ch := cohort.Commit("atlas", 1, []byte("saved")), cohort.Charter
		ch.Term = net.NextTerm()
		ch.Anchor = net.Epoch(ch.Hash())[0]
		route := &wire.Route{Charter: ch, Addrs: make(wire.MemberAddrs, len(ch.Members))}
		link := orphaned(net, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch request.(type) {
			case *wire.Salvage:
				return &wire.Salvaged{Proofs: []proof.Proof{*saved}}, time.Millisecond
			case *wire.Query:
				heard := map[byte]proof.Term{'o': cohort.Charter.Term, 'c': ch.Term}
				return &wire.Head{Horizon: heard[members[ch.Seat(to.ID)]]}, time.Millisecond
			}
			return &wire.Located{Route: route}, time.Millisecond
		})
		s := survey.Surveyor{Verifier: net.Verifier(), Routes: quorum.NewClient(net.Verifier(), 8, nil)}
		_, _ = s.Routes.Learn(route)
		salvage, err := s.Salvage(link, net.Owner.Key())
		if err != nil {
			t.Fatal(err)
		}
		if got := salvage.Blocks[0][0].Verdict(); got != want {
			t.Errorf("with the members %s it is %v, want %v", members, got, want)
		}
	}
}

// Every member was cut off, without a restart, until its term had been written off and the stewards were lost.
// Their answers are those of a cohort that has only lost its stewards.
func TestASalvageDoubtsACohortThatWasCutOffUntilItWasReplaced(t *testing.T) {
	if knownbug.Limit(t, "archive-331", "the written-off term passes for the newest") {
		return
	}
	net := prooftest.New(5, 7)
	former, present := net.Seat(proof.Prefix{}).Charter, net.Seat(proof.Prefix{}).Charter
	for i := range present.Members {
		present.Members[i].ID = proof.Key{byte(i), 1}
	}
	present.Term = net.NextTerm()
	present.Since, present.Gap = present.Term, proof.Gap{To: present.Term}
	present.Anchor = net.Epoch(present.Hash())[0]
	routeOf := func(ch proof.SignedCharter) *wire.Route {
		return &wire.Route{Charter: ch, Addrs: make(wire.MemberAddrs, len(ch.Members))}
	}
	link := orphaned(net, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		ch := former
		if present.Seat(to.ID) >= 0 {
			ch = present
		}
		switch request.(type) {
		case *wire.Salvage:
			return &wire.Salvaged{Store: ch.Members[ch.Seat(to.ID)].Store, Seats: []wire.SeatKept{{Term: ch.Term, Ready: true}}}, time.Millisecond
		case *wire.Query:
			return &wire.Head{Standing: wire.Standing{Term: ch.Term}}, time.Millisecond
		}
		return &wire.Located{Route: routeOf(ch)}, time.Millisecond
	})
	s := survey.Surveyor{Verifier: net.Verifier(), Routes: quorum.NewClient(net.Verifier(), 8, nil)}
	_, _ = s.Routes.Learn(routeOf(former))
	if salvage, err := s.Salvage(link, net.Owner.Key()); err == nil && len(salvage.Unsure)+len(salvage.Gaps) == 0 {
		t.Error("the written-off term passes for the newest")
	}
}
