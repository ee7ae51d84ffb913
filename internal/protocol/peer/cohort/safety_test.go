package cohort_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// handle answers as the peer around m would.
func handle(m *cohort.Member, request wire.Message) wire.Message {
	if reply := m.Handle(proof.Key{}, request); reply != nil {
		return reply
	}
	return repair.New(repair.Config{Self: m.ID, Store: m.Store, Verifier: m.Verifier, Seats: m, Now: time.Now}).Handle(proof.Key{}, request)
}

// Seat 0 lies, 1 loses its disk, 2 is slow and 3 missed the writes. So only seat 2 can hand them over.
func TestAMemberThatLosesItsDiskDuringAHandoverDoesNotCount(t *testing.T) {
	for answers := range 3 { // that it gives first: it has closed, its proposals, its proofs
		net := prooftest.New(3, 4)
		old := net.Seat(proof.Prefix{})
		saved, pending := old.Commit("atlas", 1, nil), old.Propose("folio", 1, nil)
		next := succeed(net, old, false)
		var members [4]*cohort.Member
		for seat := range members {
			members[seat] = memberAt(net, old, seat, storetest.NewDisk(proof.StoreID{}))
			if open(t, net, old, members[seat]); seat == 1 || seat == 2 {
				handle(members[seat], &wire.Publish{Copy: wire.Copy{Proof: *saved}})
				handle(members[seat], &wire.Propose{Proposal: *pending})
			}
			members[seat].Learn(routeTo(next))
		}
		left := answers
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			seat := old.Charter.Seat(to.ID)
			if seat == 2 {
				return handle(members[seat], request), time.Second / 2
			}
			if _, bytes := request.(*wire.FetchBytes); seat == 1 && !bytes {
				if left--; left == -1 {
					members[seat] = memberAt(net, old, seat, storetest.NewDisk(proof.StoreID{1}))
				}
			}
			return handle(members[seat], request), time.Millisecond
		})
		m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
		_, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
		if has := m.Store.Usage(); err != nil || has.Revisions != 1 || has.Pendings != 1 {
			t.Errorf("wiped after %d answers: ready with %d proofs and %d proposals; %v", answers, has.Revisions, has.Pendings, err)
		}
	}
}

// The first three members have voted for a proposal. One lies, one is slow, and the third has dropped it, since the new term has
// long been open. A member that takes over only now must still get it, because writers go by what one honest member lacks.
func TestALateMemberDoesNotTakeOverFromOneThatHasDroppedItsProposals(t *testing.T) {
	net := prooftest.New(3, 4)
	old, next := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	ch := next.Charter.Charter
	ch.Term, ch.Previous, ch.Since = net.NextTerm(), old.Charter.Hash(), old.Charter.Term
	next.Charter = proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}
	var members [4]*cohort.Member
	for seat := range members {
		members[seat] = memberAt(net, old, seat, storetest.NewDisk(proof.StoreID{}))
		if open(t, net, old, members[seat]); seat == 1 || seat == 2 {
			handle(members[seat], &wire.Propose{Proposal: *old.Propose("atlas", 1, nil)})
		}
		members[seat].Learn(routeTo(next))
	}

	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if survey, ok := request.(*wire.Survey); ok {
			standing := wire.Standing{Term: ch.Term, Open: ch.Seat(to.ID) > 0}
			return &wire.Surveyed{Standing: standing, Custody: slices.Repeat([]wire.Custody{wire.Lacks}, len(survey.Holdings))}, time.Millisecond
		}
		seat := old.Charter.Seat(to.ID)
		if seat == 1 {
			return handle(members[seat], request), time.Second / 2
		}
		return handle(members[seat], request), time.Millisecond
	})
	former := repair.New(repair.Config{
		Self: members[2].ID, Store: members[2].Store, Verifier: net.Verifier(), Seats: members[2], Now: link.Now, Rand: rand.NewChaCha8([32]byte{}),
		Locate: func(rpc.Link, proof.BlockID) (*wire.Route, error) { return routeTo(next), nil },
	})
	for members[2].Store.Usage().Pendings > 0 {
		rest, err := former.Release(link)
		if err = errors.Join(err, rpc.Sleep(link, rest)); err != nil {
			t.Fatal(err)
		}
	}

	late := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
	if _, err := late.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)}); err != nil || late.Store.Usage().Pendings != 1 {
		t.Errorf("ready with %d proposals; %v", late.Store.Usage().Pendings, err)
	}
}

func TestWhatAMemberVouchesForSurvivesAPowerCut(t *testing.T) {
	net := prooftest.New(3, 4)
	old := net.Seat(proof.Prefix{})
	saved, next := old.Commit("atlas", 1, []byte("maps")), succeed(net, old, false)
	publish := &wire.Publish{Copy: wire.Copy{Proof: *saved, Bytes: []byte("maps")}}
	for name, vouch := range map[string]func(m *cohort.Member){
		"a vote": func(m *cohort.Member) {
			open(t, net, old, m)
			handle(m, &wire.Propose{Proposal: saved.Proposal, Bytes: publish.Bytes})
		},
		"an acknowledgement": func(m *cohort.Member) {
			open(t, net, old, m)
			handle(m, publish)
		},
		"a handover": func(m *cohort.Member) {
			source := memberAt(net, old, 1, storetest.NewDisk(proof.StoreID{}))
			open(t, net, old, source)
			handle(source, publish)
			link := rpctest.NewLink(net.Now.Std(), time.Minute, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
				return handle(source, request), time.Millisecond
			})
			m.ID, m.VotingKey = next.Identities[0].Key(), next.VotingKeys[0]
			m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
		},
	} {
		disk := storetest.NewDisk(proof.StoreID{})
		vouch(firstMember(net, old, disk))
		disk.Crash()
		if has := disk.Open().Usage(); has.Revisions+has.Pendings != 1 {
			t.Errorf("after %s, the store has %+v", name, has)
		}
	}
}

// The bytes of a pending proposal complete a copy if its proof has come meanwhile,
// and the handover may go on for a long time before it syncs everything.
func TestACopyThatAHandoverCompletesIsSyncedAtOnce(t *testing.T) {
	net := prooftest.New(3, 4)
	old := net.Seat(proof.Prefix{})
	saved, next := old.Commit("atlas", 1, []byte("maps")), succeed(net, old, false)
	disk := storetest.NewDisk(proof.StoreID{})
	m := firstMember(net, next, disk)
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if old.Charter.Seat(to.ID) == 0 { // the rest are down, so the handover never ends
			switch request.(type) {
			case *wire.AskClosed:
				return new(wire.Closed), time.Millisecond
			case *wire.ListPending:
				return &wire.Pending{Proposals: []proof.Proposal{saved.Proposal}}, time.Millisecond
			case *wire.FetchBytes:
				m.Accept(saved, nil)
				return &wire.Bytes{Bytes: []byte("maps")}, time.Millisecond
			}
		}
		return nil, rpctest.Never
	})
	if _, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)}); err == nil {
		t.Fatal("the handover ended, and so synced anyway")
	}
	disk.Crash()
	if e, err := disk.Open().Entry(saved.Proposal.Ref()); !e.Held {
		t.Errorf("a power cut took the copy: %v", err)
	}
}

// The new members may have copied its store before the request was in it.
func TestATermThatClosesMidRequestVouchesForNothing(t *testing.T) {
	net := prooftest.New(3, 4)
	old := net.Seat(proof.Prefix{})
	saved, next := old.Commit("atlas", 1, nil), succeed(net, old, false)
	for _, request := range []wire.Message{&wire.Propose{Proposal: saved.Proposal}, &wire.Publish{Copy: wire.Copy{Proof: *saved}}} {
		m := memberAt(net, old, 1, storetest.NewDisk(proof.StoreID{}))
		open(t, net, old, m)
		// The term closes once the request is in the store, and before the member has answered.
		closed, accept := false, m.Accept
		m.HoldVote = func(*wire.Propose) { closed = m.Learn(routeTo(next)) == nil }
		m.Accept = func(p *proof.Proof, bytes []byte) (store.Entry, error) {
			defer m.HoldVote(nil)
			return accept(p, bytes)
		}
		reply := m.Handle(proof.Key{}, request)
		_, voted := reply.(*wire.Vote)
		if ack, ok := reply.(*wire.Ack); voted || ok && ack.Open || !closed {
			t.Errorf("%T got %+v", request, reply)
		}
	}
}

func TestARestartedMemberTakesNoPartInTheTermsOfItsLastLife(t *testing.T) {
	net := prooftest.New(3, 4)
	c := net.Seat(proof.Prefix{})
	m := firstMember(net, c, storetest.NewDisk(proof.StoreID{}))
	m.VotingKey = prooftest.Secret("next life")
	if _, err := m.TakeOver(rpctest.NewLink(net.Now.Std(), time.Minute, nil), routeTo(c), nil); err == nil {
		t.Error("it got ready")
	}
}

func TestAHandoverWaitsOutTheLeasesThatItCannotRuleOut(t *testing.T) {
	for name, c := range map[string]struct{ crashed, unshown, waits bool }{
		"t members have closed":         {},
		"they may have twins":           {crashed: true, waits: true},
		"the missing term is not shown": {unshown: true, waits: true},
	} {
		net := prooftest.New(3, 4)
		old := net.Seat(proof.Prefix{})
		next, past := succeed(net, old, c.unshown), []wire.Route{*routeTo(old)}
		if c.unshown {
			past = nil
		}
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			if old.Charter.Seat(to.ID) == 0 {
				return nil, rpctest.Never
			}
			return handOver(request, !c.crashed), time.Millisecond
		})
		_, err := firstMember(net, next, storetest.NewDisk(proof.StoreID{})).TakeOver(link, routeTo(next), past)
		if took := link.Now().Sub(net.Now.Std()); err != nil || took >= net.Genesis.Timing.LeaseWait() != c.waits {
			t.Errorf("%s: ready after %v; %v", name, took, err)
		}
	}
}

func TestAPromiseHoldsUntilSomethingAsHighIsProven(t *testing.T) {
	net := prooftest.New(3, 4)
	c := net.Seat(proof.Prefix{})
	m := firstMember(net, c, storetest.NewDisk(proof.StoreID{}))
	open(t, net, c, m)
	reserve := func(seq uint64, nonce byte) *wire.Reserve {
		r := proof.Reservation{Bid: c.Propose("atlas", seq, nil).Bid, Nonce: proof.WriteID{nonce}}
		r.Sign(net.Owner)
		return &wire.Reserve{Reservation: r}
	}
	handle(m, reserve(9, 1))
	handle(m, &wire.Publish{Copy: wire.Copy{Proof: *c.Commit("atlas", 1, nil)}})
	for _, request := range []wire.Message{
		reserve(5, 1), reserve(9, 2),
		&wire.Propose{Proposal: *c.Propose("atlas", 7, nil)},
		&wire.Propose{Proposal: *c.Propose("atlas", 9, nil)},
		&wire.Propose{Proposal: *c.Propose("atlas", 9, nil), Reserved: new(proof.Signature)},
	} {
		reply := handle(m, request)
		if _, ok := reply.(*wire.Outbid); !ok {
			t.Errorf("%+v got %T", request, reply)
		}
	}
}

func TestAMemberVotesOnlyUnderItsOpenCharterAndAcknowledgesOnlyWithTheBytes(t *testing.T) {
	net := prooftest.New(3, 4)
	old, c := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	m := firstMember(net, c, storetest.NewDisk(proof.StoreID{}))
	open(t, net, c, m)
	if _, ok := handle(m, &wire.Propose{Proposal: *old.Propose("atlas", 1, nil)}).(*wire.Vote); ok {
		t.Error("it voted in an earlier term")
	}
	misfiled := c.Propose("atlas", 1, nil)
	misfiled.Charter = old.Charter.Hash()
	misfiled.Sign(net.Owner)
	if _, ok := handle(m, &wire.Propose{Proposal: *misfiled}).(*wire.Vote); ok {
		t.Error("it voted in its own term under another charter")
	}
	if _, ok := handle(m, &wire.Publish{Copy: wire.Copy{Proof: *c.Commit("atlas", 1, []byte("maps"))}}).(*wire.Ack); ok {
		t.Error("it acknowledged a bare proof")
	}
}

func TestAMemberThatHasLostAVoteVouchesForEveryBlockButThatOne(t *testing.T) {
	net := prooftest.New(3, 4)
	c, disk := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{})
	m := firstMember(net, c, disk)
	open(t, net, c, m)
	voted := c.Propose("atlas", 5, nil)
	handle(m, &wire.Propose{Proposal: *voted})
	disk.Corrupt(voted.Signature[:])
	m.Store.Proposal(voted.Ref())

	vouches := func(p *proof.Proposal) bool { return handle(m, &wire.Query{Block: p.Block()}).(*wire.Head).Open }
	votes := func(p *proof.Proposal) bool { return rpc.Is[*wire.Vote](handle(m, &wire.Propose{Proposal: *p})) }
	handsOver := func() bool {
		return rpc.Is[*wire.Pending](handle(m, &wire.ListPending{Before: 9, Store: m.Store.ID()}))
	}
	r := proof.Reservation{Bid: c.Propose("atlas", 6, nil).Bid}
	r.Sign(net.Owner)
	if vouches(voted) || handsOver() || votes(c.Propose("atlas", 5, []byte{})) || rpc.Is[*wire.Promise](handle(m, &wire.Reserve{Reservation: r})) {
		t.Error("it acts as if it had never voted")
	}
	if other := c.Propose("folio", 1, nil); !vouches(other) || !votes(other) || !votes(c.Propose("atlas", 7, nil)) {
		t.Error("it refuses what the lost vote has no bearing on")
	}
	if handle(m, &wire.Publish{Copy: wire.Copy{Proof: *c.Commit("atlas", 7, nil)}}); !vouches(voted) || !handsOver() {
		t.Error("a later proof has not made up for the lost vote")
	}
}

// Until the block has a proof at least as new, the member confirms no read of it, not even a read by revision.
func TestAMemberThatHasLostAProofDoesNotConfirmThatThereIsNoSuchRevision(t *testing.T) {
	net := prooftest.New(5, 7)
	c, disk := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{})
	m := firstMember(net, c, disk)
	open(t, net, c, m)
	saved := c.Commit("atlas", 1, nil)
	ref := saved.Proposal.Ref()
	if _, ok := m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *saved}}).(*wire.Ack); !ok {
		t.Fatal("no acknowledgement")
	}
	disk.Corrupt(saved.Votes.Signatures[0][:])
	if _, err := m.Store.Proof(ref); err == nil || len(m.Store.Lost(proof.Prefix{})) != 1 {
		t.Fatalf("the damage was not noted: %v", err)
	}
	for _, revision := range []proof.Revision{{}, ref.Revision} {
		if head, ok := m.Handle(proof.Key{}, &wire.Query{Block: ref.Block, Revision: revision}).(*wire.Head); ok && head.Open {
			t.Errorf("asked for revision %v, it knows that it has lost %v, and vouches that it has %v", revision, ref.Revision, head.Revision)
		}
	}
}

func TestANewerProofDoesNotMakeAMemberForgetThatItHasLostAnOlderOne(t *testing.T) {
	net := prooftest.New(5, 7)
	c, disk := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{})
	m := firstMember(net, c, disk)
	open(t, net, c, m)
	old, newer := c.Commit("atlas", 1, nil), c.Commit("atlas", 2, nil)
	ref := old.Proposal.Ref()
	expect := func(when string, want bool) {
		t.Helper()
		head := m.Handle(proof.Key{}, &wire.Query{Block: ref.Block, Revision: ref.Revision}).(*wire.Head)
		page := m.Handle(proof.Key{}, &wire.Log{Block: ref.Block}).(*wire.Proofs)
		if head.Open != want || page.Standing.Open != want {
			t.Errorf("%s, it vouches for the revision: %v, and for the log: %v", when, head.Open, page.Standing.Open)
		}
	}
	m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *old}})
	m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *newer}})
	disk.Corrupt(old.Votes.Signatures[0][:])
	if _, err := m.Store.Proof(ref); err == nil {
		t.Fatal("the proof is not damaged")
	}
	expect("with the proof lost", false)
	m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *old}})
	expect("with the proof back", true)
}
