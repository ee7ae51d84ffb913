package cohort_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Three members have voted for more proposals on one block than fit in a page, with rivals at each revision.
// Two liars have one more beneath those, which is a forgery if the writer has been revoked.
func TestAHandoverCarriesEveryProposalAboveTheNewestProofButNoForgery(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		net := prooftest.New(5, 7)
		old := net.Seat(proof.Prefix{})
		next := succeed(net, old, false)
		var members [7]*cohort.Member
		for seat := range members {
			members[seat] = memberAt(net, old, seat, storetest.NewDisk(proof.StoreID{}))
			open(t, net, old, members[seat])
			members[seat].Learn(routeTo(next))
		}
		pend := func(seq uint64, content string, voters []*cohort.Member) proof.Ref {
			p := old.Propose("atlas", seq, []byte(content))
			for _, m := range voters {
				if err := m.Store.AddPending(p, []byte(content)); err != nil {
					t.Fatal(err)
				}
			}
			return p.Ref()
		}
		carried := map[proof.Ref]bool{pend(1, "forged", members[:2]): !revoked}
		for seq := range uint64(wire.MaxPending/2 + 2) {
			carried[pend(seq+2, "", members[2:5])], carried[pend(seq+2, "rival", members[2:5])] = true, true
		}
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			seat := old.Charter.Seat(to.ID)
			return handle(members[seat], request), time.Duration(1+seat) * time.Millisecond
		})
		m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
		if revoked {
			m.MayWrite = func(*proof.Bid, *proof.Change) error { return wire.ErrForbidden }
		}
		if _, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)}); err != nil {
			t.Fatal(err)
		}
		for ref, want := range carried {
			unvouched, _ := m.Store.Unvouched(ref.Block)
			if has, _ := m.Store.Holds(ref); has != want || !unvouched.IsZero() {
				t.Fatalf("revoked %v: that it has %v is %v, and it vouches for all above %v", revoked, ref, has, unvouched)
			}
		}
	}
}
