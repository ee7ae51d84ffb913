package quorum_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Each letter is a member. These have the revision:
//
//	o  has a lease, and says that its term is open to stamps
//	h  has heard the same, but has no lease now
//	H  is like h, but slow
//	b  is like o, but serves only the proof
//	?  has heard nothing since it started
//	S  is slow, has heard that the term is closed, and has the stamp
//	c  has heard that too, and has no stamp
//
// These lack it:
//
//	n  has the term open, and no order to prune
//	w  has yet to take over
//	u  shows an order that has missed its stamp
//	p  shows the same order with its stamp
//	-  is silent
func TestAReadByNumberSaysWhatItCouldNotRuleOut(t *testing.T) {
	net := prooftest.New(5, 7)
	net.Closes = true
	old, now := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	bare, proposal := old.Commit("atlas", 1, nil), old.Propose("atlas", 2, nil)
	proposal.KeepFrom = proposal.Revision
	proposal.Sign(net.Owner)
	stamped, bareOrder, order := old.Commit("atlas", 1, nil), old.Prove(proposal), old.Prove(proposal)
	large := old.Commit("atlas", 1, []byte("draft"))
	net.Stamp(stamped, large, order)
	for _, tc := range []struct {
		members string
		held    *proof.Proof
		want    string
	}{
		{"ooooo--", stamped, "sure"},
		{"oonnn--", stamped, "sure"},
		{"???????", stamped, "sure"},
		{"oo-----", stamped, "unsure"},
		{"oooo---", stamped, "unsure"},
		{"oowwwww", stamped, "unsure"},
		{"hhhhh??", bare, "sure"},
		{"hhhHHHH", bare, "sure"},
		{"hhhh???", bare, "unsure"},
		{"???????", bare, "unsure"},
		{"???SSSS", bare, "unsure"},
		{"???cccc", bare, "unanchored"},
		{"chhhhhh", bare, "unsure"},
		{"cc?????", bare, "unsure"},
		{"ooooocc", bare, "sure"},
		{"ouwwwww", stamped, "pruned by an order that may be unanchored"},
		{"bpppppp", large, "pruned"},
		{"oouuuup", stamped, "pruned"},
		{"oouuuuu", stamped, "pruned by an unanchored order"},
	} {
		client := quorum.NewClient(net.Verifier(), 8, nil)
		_, _ = client.Learn(routeTo(now))
		ref := tc.held.Proposal.Ref()
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			seat := now.Charter.Seat(to.ID)
			if seat < 0 || tc.members[seat] == '-' {
				return nil, rpctest.Never
			}
			kind, delay := tc.members[seat], hop+time.Duration(seat)*time.Microsecond
			head, orders := &wire.Head{Standing: wire.Standing{Term: now.Charter.Term, Open: true}, Horizon: old.Charter.Term}, new(wire.Proofs)
			switch kind {
			case 'n':
			case 'w':
				head.Open = false
			case 'u':
				head.Horizon, orders.Proofs = now.Charter.Term, []proof.Proof{*bareOrder}
			case 'p':
				head.Horizon, orders.Proofs = now.Charter.Term, []proof.Proof{*order}
			default:
				head.Open, head.Revision, head.Hash, head.Held, head.Copy = kind == 'o' || kind == 'b', ref.Revision, ref.Hash, true, &wire.Copy{Proof: *tc.held}
			}
			switch kind {
			case '?':
				head.Horizon = 0
			case 'S':
				head.Horizon, head.Copy, delay = now.Charter.Term, &wire.Copy{Proof: *stamped}, 300*time.Millisecond
			case 'c':
				head.Horizon = now.Charter.Term
			case 'H':
				delay = 300 * time.Millisecond
			}
			switch request.(type) {
			case *wire.FetchOrders:
				return orders, delay
			case *wire.Fetch:
				return head.Copy, delay
			}
			return head, delay
		})
		reading, err := client.Read(link, quorum.Read{Block: ref.Block, Revision: ref.Revision})
		got := "sure"
		switch {
		case errors.Is(err, quorum.ErrNoRevision) && tally.CaveatOf(err).Unanchored:
			got = "pruned by an unanchored order"
		case errors.Is(err, quorum.ErrNoRevision) && tally.CaveatOf(err).Unconfirmed:
			got = "pruned by an order that may be unanchored"
		case errors.Is(err, quorum.ErrNoRevision):
			got = "pruned"
		case err != nil:
			got = err.Error()
		case reading.Verdict() == proof.Unanchored:
			got = "unanchored"
		case reading.Unsure:
			got = "unsure"
		}
		if got != tc.want {
			t.Errorf("with the members %q the read is %s, want %s", tc.members, got, tc.want)
		}
	}
}

func TestARevisionThatEveryMemberHasDroppedForAnUnanchoredOrderIsMarked(t *testing.T) {
	net := prooftest.New(5, 7)
	net.Closes = true
	old, now := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	dropped, proposal := old.Commit("atlas", 1, nil).Proposal.Ref(), old.Propose("atlas", 2, nil)
	proposal.KeepFrom = proposal.Revision
	proposal.Sign(net.Owner)
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(now))
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if _, ok := request.(*wire.FetchOrders); ok {
			return &wire.Proofs{Proofs: []proof.Proof{*old.Prove(proposal)}}, hop
		}
		return &wire.Head{Standing: wire.Standing{Term: now.Charter.Term, Open: true}, Horizon: now.Charter.Term}, hop
	})
	if _, err := client.Read(link, quorum.Read{Block: dropped.Block, Revision: dropped.Revision}); !errors.Is(err, quorum.ErrNoRevision) {
		t.Errorf("the read gives %v", err)
	} else if !tally.CaveatOf(err).Unanchored {
		t.Errorf("the revision is absent with no mark: %v", err)
	}
}
