package quorum_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// A history is a random series of a guest's writes, its revocation and handovers, in a cohort whose first seats lie.
// It knows what no member can: which proposals have been proven, and which were signed too late.
type history struct {
	*liveCohort
	rand  *rand.Rand
	first proof.Verified // which every member has

	left    map[proof.Key]*cohort.Member
	past    []wire.Route // the newest first, back to the last term that was ready
	ready   int          // honest members that have taken over in the present term
	seq     uint64
	signed  []*wire.Propose
	proven  bool
	revoked bool
}

const historyLiars = 2

// propose has the guest sign a write, which reaches some members. Once it is revoked, it may name any term.
func (h *history) propose() {
	h.seq++
	if h.revoked {
		present := h.Charter
		h.Charter = h.past[h.rand.IntN(len(h.past))].Charter
		h.signed, h.Charter = append(h.signed, h.byGuest(h.seq, "forged")), present
		return
	}
	r, votes := h.byGuest(h.seq, "in time"), historyLiars
	for _, i := range h.rand.Perm(len(h.members) - historyLiars)[:h.rand.IntN(4)] {
		if rpc.Is[*wire.Vote](h.handle(historyLiars+i, proof.Key{}, r)) {
			votes++
		}
	}
	h.signed, h.proven = append(h.signed, r), h.proven || votes >= h.net.Genesis.Threshold
}

// lie returns what the liars show one caller: nothing, or any proposal, with all the lower ones beneath it.
func (h *history) lie() (shown *wire.Propose, stack wire.Stack) {
	if len(h.signed) == 0 || h.rand.IntN(2) == 0 {
		return nil, stack
	}
	shown = h.signed[h.rand.IntN(len(h.signed))]
	for _, r := range slices.Backward(h.signed) {
		if shown.Proposal.Revision.After(r.Proposal.Revision) && len(stack.Beneath) < wire.MaxBeneath {
			stack.Beneath = append(stack.Beneath, wire.HeldOf(&r.Proposal))
		}
	}
	return shown, stack
}

// nextTerm has the members take over one after another. So many honest ones never get to that.
func (h *history) nextTerm(late int) {
	if h.ready+historyLiars >= h.net.Genesis.Threshold {
		h.past = h.past[:1]
	}
	ch, spare := h.Charter.Charter, h.net.Seat(proof.Prefix{})
	ch.Previous, ch.Since, ch.Term = ch.Hash(), h.past[len(h.past)-1].Charter.Term, h.net.NextTerm()
	ch.Members = slices.Clone(ch.Members)
	for _, i := range h.rand.Perm(len(h.members) - historyLiars)[:h.rand.IntN(6)] {
		seat := historyLiars + i
		ch.Members[seat] = spare.Charter.Members[seat]
		h.replace(seat, ch.Members[seat].ID, spare.VotingKeys[seat])
	}
	h.Charter, h.ready = proof.SignedCharter{Charter: ch, Anchor: h.net.Epoch(ch.Hash())[0]}, 0
	for seat := range historyLiars {
		h.takeOver(seat)
	}
	for _, i := range h.rand.Perm(len(h.members) - historyLiars)[late:] {
		if h.takeOver(historyLiars + i) {
			h.ready++
		}
	}
	h.past = slices.Insert(h.past, 0, *h.route())
}

// replace gives a seat to a newcomer. The member that had it still hands over.
func (h *history) replace(seat int, id proof.Key, votingKey proof.Secret) {
	config := h.members[seat].Config
	config.ID, config.VotingKey, config.Store = id, votingKey, storetest.NewDisk(proof.StoreID{}).Open()
	m := cohort.NewMember(config)
	r := repair.New(repair.Config{Self: id, Store: m.Store, Verifier: m.Verifier, Seats: m, Now: func() time.Time { return h.now }})
	m.Accept, m.Bytes, m.Stage = r.Accept, r.Bytes, nil
	m.Pull = func(link rpc.Link, prefix proof.Prefix) cohort.Pull { return r.Pull(link, prefix) }
	_, _ = r.Accept(h.first.Proof(), []byte("first edition"))
	h.left[h.members[seat].ID], h.members[seat] = h.members[seat], m
}

// takeOver is one member's handover, for which up to two honest members are too slow.
func (h *history) takeOver(seat int) bool {
	m, ch := h.members[seat], &h.Charter.Charter
	unheard := h.rand.Perm(len(h.members) - historyLiars)[:h.rand.IntN(3)]
	shown, stack := h.lie()
	link := rpctest.NewLink(h.now, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		source, from, trip := h.left[to.ID], ch.Seat(to.ID), time.Duration(1+h.rand.IntN(20))*time.Millisecond
		if from >= 0 {
			source = h.members[from]
		}
		for _, old := range h.past {
			from = max(from, old.Charter.Seat(to.ID))
		}
		if from < 0 || slices.Contains(unheard, from-historyLiars) {
			return nil, rpctest.Never
		}
		if r, ok := request.(*wire.Urgent); ok { // all have the same proofs
			return &wire.Compared{Differences: make([]wire.Difference, len(r.Compare.Spans))}, trip
		}
		if from >= historyLiars {
			return source.Handle(m.ID, request), trip
		}
		switch request.(type) {
		case *wire.ListPending:
			if shown == nil {
				return new(wire.Pending), trip
			}
			return &wire.Pending{Proposals: []proof.Proposal{shown.Proposal}, Unvouched: []proof.Revision{stack.Unvouched}}, trip
		case *wire.FetchBytes:
			return &wire.Bytes{Bytes: shown.Bytes}, trip
		}
		return &wire.Closed{Clean: true, Ready: true}, trip
	})
	_, err := m.TakeOver(link, h.route(), h.past)
	m.Lease(ch.Prefix, ch.Term, 1000*time.Hour)
	return err == nil
}

func (h *history) revokeGuest() {
	h.revoke()
	h.revoked = true
	if since := h.net.NextTerm(); h.rand.IntN(2) == 0 {
		for _, m := range h.members {
			m.WritersSince = func(proof.Key) proof.Term { return since }
		}
	}
}

func (h *history) run() {
	revokeAt := 1 + h.rand.IntN(4)
	for step := range revokeAt + 3 {
		if step == revokeAt {
			h.revokeGuest()
		}
		for range h.rand.IntN(3) {
			h.propose()
		}
		if h.rand.IntN(3) > 0 {
			h.nextTerm(h.rand.IntN(4))
		}
	}
	for h.ready+historyLiars < h.net.Genesis.Threshold {
		h.nextTerm(0)
	}
	shown, stack := h.lie()
	for seat := range h.members {
		h.trips[seat] = time.Duration(2+h.rand.IntN(100)) * time.Millisecond
	}
	for seat := range historyLiars {
		h.fronts[h.id(seat)] = func(request wire.Message, honest func() wire.Message, respond func(wire.Message)) {
			switch {
			case !rpc.Is[*wire.Reserve](request):
				respond(honest())
			case shown == nil:
				respond(new(wire.Promise))
			default:
				respond(&wire.Promise{Pending: &shown.Proposal, Bytes: shown.Bytes, Stack: stack})
			}
		}
	}
}

func TestNoHistoryFinishesAForgeryOrPassesOverAProvenProposal(t *testing.T) {
	slow.Test(t)
	outcomes := make(map[string]int)
	for seed := range uint64(150) {
		c := newLiveCohort(t)
		first := c.save(t, "atlas", []byte("first edition"))
		h := &history{liveCohort: c, rand: rand.New(rand.NewPCG(seed, 0)), past: []wire.Route{*c.route()}, ready: 5, seq: first.Revision().Seq}
		h.first, h.left = first, make(map[proof.Key]*cohort.Member)
		h.run()
		found, err := c.writeOn(t, first, "second edition")
		if outcomes[found]++; found == "forged" || h.proven && found == "second edition" {
			t.Errorf("seed %d: the block has %q; %v", seed, found, err)
		}
	}
	if t.Log(outcomes); len(outcomes) != 3 {
		t.Error("no write was saved, or none finished the guest's, or none was refused")
	}
}
