package cohort_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func routeTo(c *prooftest.Cohort) *wire.Route {
	return &wire.Route{Charter: c.Charter, Addrs: make([][]string, len(c.Charter.Members))}
}

func firstMember(net *prooftest.Network, c *prooftest.Cohort, disk *storetest.Disk) *cohort.Member {
	return memberAt(net, c, 0, disk)
}

// memberAt returns the member in a seat of c. Only net.Owner's collection is registered,
// and all its other writers are revoked.
func memberAt(net *prooftest.Network, c *prooftest.Cohort, seat int, disk *storetest.Disk) *cohort.Member {
	return memberOn(net, c, seat, disk.Open())
}

func memberOn(net *prooftest.Network, c *prooftest.Cohort, seat int, s *store.Store) *cohort.Member {
	m := cohort.NewMember(cohort.Config{
		ID: c.Identities[seat].Key(), VotingKey: c.VotingKeys[seat], Store: s,
		Verifier: net.Verifier(), Uptime: func() time.Duration { return 0 },
		MayWrite: func(bid *proof.Bid, _ *proof.Change) error {
			if bid.Collection != net.Owner.Key() {
				return wire.ErrUnregistered
			}
			if bid.Grant != nil {
				return wire.ErrForbidden
			}
			return nil
		},
	})
	r := repair.New(repair.Config{Self: m.ID, Store: m.Store, Verifier: m.Verifier, Seats: m, Now: time.Now})
	m.Accept, m.Bytes = r.Accept, r.Bytes
	m.Pull = func(link rpc.Link, prefix proof.Prefix) cohort.Pull { return r.Pull(link, prefix) }
	return m
}

func open(t *testing.T, net *prooftest.Network, c *prooftest.Cohort, m *cohort.Member) {
	if _, err := m.TakeOver(rpctest.NewLink(net.Now.Std(), time.Minute, nil), routeTo(c), nil); err != nil {
		t.Fatal(err)
	}
	m.Lease(c.Charter.Prefix, c.Charter.Term, time.Hour)
}

func TestAbandonedReservationsNeitherBlockNewOnesNorAreBroken(t *testing.T) {
	slow.EvenIfShort(t)
	net := prooftest.New(3, 4)
	c := net.Seat(proof.Prefix{})
	m := firstMember(net, c, storetest.NewDisk(proof.StoreID{}))
	open(t, net, c, m)

	const many = 17_000
	for i := range uint64(many) {
		r := proof.Reservation{Bid: c.Propose(fmt.Sprint("block ", i), 10+i, nil).Bid}
		r.Sign(net.Owner)
		if reply, ok := m.Handle(proof.Key{}, &wire.Reserve{Reservation: r}).(*wire.Promise); !ok {
			t.Fatalf("reservation %d: no promise, but %v", i, reply)
		}
	}
	if _, ok := m.Handle(proof.Key{}, &wire.Propose{Proposal: *c.Propose("block 0", 9, nil)}).(*wire.Outbid); !ok {
		t.Error("the first promise was broken")
	}
	if _, ok := m.Handle(proof.Key{}, &wire.Propose{Proposal: *c.Propose("block 0", 10+many, nil)}).(*wire.Vote); !ok {
		t.Error("no vote above every promise")
	}
}

// After a power cut, a handover waits to hear from everyone. A liar that never
// stops listing proposals must neither prolong that nor get its own stored.
func TestALiarCannotDragOutAHandover(t *testing.T) {
	for _, registered := range []bool{true, false} {
		net := prooftest.New(3, 4)
		old, next := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
		ch := next.Charter.Charter
		ch.Term, ch.Previous, ch.Since = net.NextTerm(), old.Charter.Hash(), old.Charter.Term
		next.Charter = proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}
		m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))

		var junk []proof.Proposal
		for i := range 200 {
			p := old.Propose(fmt.Sprint("junk ", i), 1, nil)
			if stranger := prooftest.Secret("stranger"); !registered {
				p.Collection = stranger.Key()
				p.Sign(stranger)
			}
			junk = append(junk, *p)
		}
		slices.SortFunc(junk, func(a, b proof.Proposal) int { return a.Block().Compare(b.Block()) })

		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			switch r := request.(type) {
			case *wire.Close, *wire.AskClosed:
				return new(wire.Closed), time.Millisecond
			case *wire.ListPending:
				if old.Charter.Seat(to.ID) > 0 {
					return new(wire.Pending), time.Millisecond
				}
				junk = junk[1:]
				return &wire.Pending{Proposals: junk[:1], More: true}, time.Second
			case *wire.Urgent:
				return &wire.Compared{Differences: make([]wire.Difference, len(r.Compare.Spans))}, time.Millisecond
			}
			return new(wire.Bytes), time.Millisecond
		})
		_, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
		if took := link.Now().Sub(net.Now.Std()); err != nil || took > net.Genesis.Timing.Handover.Std() {
			t.Errorf("junk of a registered collection %v: after %v: %v", registered, took, err)
		}
		if stored := m.Store.Usage().Pendings; !registered && stored > 0 {
			t.Errorf("stored %d proposals of a collection that is not registered", stored)
		}
	}
}

func TestAStoreThatLosesAProofMidRequestVouchesForNothing(t *testing.T) {
	net := prooftest.New(3, 4)
	c, disk := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{})
	m := firstMember(net, c, disk)
	open(t, net, c, m)
	saved := c.Commit("atlas", 1, nil)
	m.Handle(proof.Key{}, &wire.Publish{Copy: wire.Copy{Proof: *saved}})

	m.MayWrite = func(*proof.Bid, *proof.Change) error { // as a scrub might, at this very moment
		disk.Corrupt(saved.Votes.Signatures[0][:])
		m.Store.Proof(saved.Proposal.Ref())
		return nil
	}
	r := proof.Reservation{Bid: c.Propose("atlas", 2, nil).Bid}
	r.Sign(net.Owner)
	if promise, ok := m.Handle(proof.Key{}, &wire.Reserve{Reservation: r}).(*wire.Promise); ok {
		t.Errorf("promised, showing %v as the newest proof", promise.Newest)
	}
}

// A writer who is about to be revoked could otherwise lock a block for the rest of the term.
func TestNoSeqIsTheLast(t *testing.T) {
	net := prooftest.New(3, 4)
	c := net.Seat(proof.Prefix{})
	m := firstMember(net, c, storetest.NewDisk(proof.StoreID{}))
	open(t, net, c, m)
	votesFor := func(seq uint64) bool {
		_, ok := m.Handle(proof.Key{}, &wire.Propose{Proposal: *c.Propose("atlas", seq, nil)}).(*wire.Vote)
		return ok
	}
	var highest uint64
	for bit := uint64(1) << 63; bit > 0; bit >>= 1 {
		if votesFor(highest | bit) {
			highest |= bit
		}
	}
	m.Uptime = func() time.Duration { return time.Millisecond }
	if !votesFor(highest + 16) {
		t.Errorf("no vote after seq %d", highest)
	}
}

// Once a proposal is with honest members, a conditional write will finish it.
func TestALiarCannotPassARevokedWritersProposalOnToTheNextTerm(t *testing.T) {
	for _, test := range []struct {
		shownBy, dead int
		unfinished    int // how many others show a genuine proposal of that writer's
		carried       bool
	}{{2, 0, 0, false}, {3, 0, 0, true}, {1, 2, 0, true}, {1, 0, 2, false}, {2, 0, 3, false}} {
		net := prooftest.New(5, 7)
		old, next := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
		ch := next.Charter.Charter
		ch.Term, ch.Previous, ch.Since = net.NextTerm(), old.Charter.Hash(), old.Charter.Term
		next.Charter = proof.SignedCharter{Charter: ch, Anchor: net.Epoch(ch.Hash())[0]}
		m := firstMember(net, next, storetest.NewDisk(proof.StoreID{}))

		guest, p, genuine := prooftest.Secret("guest"), old.Propose("atlas", 1, nil), old.Propose("folio", 1, nil)
		for _, p := range []*proof.Proposal{p, genuine} {
			p.Grant = proof.NewGrant(net.Genesis.Network, net.Owner, guest.Key())
			p.Sign(guest)
		}
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			seat := old.Charter.Seat(to.ID)
			if seat >= len(ch.Members)-test.dead {
				return nil, rpctest.Never
			}
			switch r := request.(type) {
			case *wire.Close, *wire.AskClosed:
				return &wire.Closed{Clean: true}, time.Millisecond
			case *wire.ListPending:
				if seat < test.shownBy {
					return &wire.Pending{Proposals: []proof.Proposal{*p}}, time.Millisecond
				}
				if seat < test.shownBy+test.unfinished {
					return &wire.Pending{Proposals: []proof.Proposal{*genuine}}, 10 * time.Millisecond
				}
				return new(wire.Pending), 10 * time.Millisecond
			case *wire.Urgent:
				return &wire.Compared{Differences: make([]wire.Difference, len(r.Compare.Spans))}, time.Millisecond
			}
			return new(wire.Bytes), time.Millisecond
		})
		progress, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)})
		whole := progress == record.Whole
		top, _ := m.Store.Top(p.Block())
		carried, took := !top.Pending.IsZero(), link.Now().Sub(net.Now.Std())
		if !whole || carried != test.carried || took > net.Genesis.Timing.Handover.Std() {
			t.Errorf("%+v: carried %v after %v, error %v", test, carried, took, err)
		}
	}
}
