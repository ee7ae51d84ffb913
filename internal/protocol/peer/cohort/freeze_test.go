package cohort_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/cohort"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func refusalOf(m *cohort.Member, request wire.Message) error {
	if failure, ok := m.Handle(proof.Key{}, request).(*wire.Failure); ok {
		return failure
	}
	return nil
}

func setFreeze(net *prooftest.Network, owner proof.Secret, serial uint64) *wire.SetFreeze {
	return &wire.SetFreeze{Freeze: wire.NewFreeze(net.Genesis.Network, owner, serial)}
}

func TestAFrozenMemberKeepsAProofButSignsNothing(t *testing.T) {
	net := prooftest.New(3, 4)
	c, disk := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{})
	if err := refusalOf(firstMember(net, c, disk), setFreeze(net, net.Owner, 1)); err != nil {
		t.Fatal(err)
	}
	disk.Crash()
	m, bytes := firstMember(net, c, disk), []byte("maps")
	open(t, net, c, m)
	underWay, next := c.Commit("atlas", 1, bytes), c.Commit("atlas", 2, bytes)
	publish := &wire.Publish{Copy: wire.Copy{Proof: *underWay, Bytes: bytes}}
	requests := []wire.Message{&wire.MayWrite{Bid: next.Proposal.Bid}, &wire.Propose{Proposal: next.Proposal, Bytes: bytes}}
	if ack, ok := m.Handle(proof.Key{}, publish).(*wire.Ack); !ok || ack.Open || ack.Signature != (proof.Signature{}) {
		t.Errorf("a write that was under way gets %+v", ack)
	}
	for _, request := range append(requests, &wire.Reserve{Reservation: proof.Reservation{Bid: next.Proposal.Bid}}) {
		if err := refusalOf(m, request); !errors.Is(err, wire.ErrForbidden) {
			t.Errorf("%T gives %v", request, err)
		}
	}
	if e, err := m.Store.Entry(underWay.Proposal.Ref()); !e.Held {
		t.Errorf("the copy is not kept: %v", err)
	}

	if err := refusalOf(m, setFreeze(net, net.Owner, 2)); err != nil {
		t.Fatal(err)
	} else if refusalOf(m, setFreeze(net, net.Owner, 1)) == nil {
		t.Error("a replay of the freeze passes")
	}
	for _, request := range requests {
		if err := refusalOf(m, request); err != nil {
			t.Errorf("after the thaw %T gives %v", request, err)
		}
	}
	if ack, ok := m.Handle(proof.Key{}, publish).(*wire.Ack); !ok || !ack.Open {
		t.Errorf("after the thaw the write gets %+v", ack)
	}
}

func TestOnlyThePresentOwnerOfARealCollectionCanFreezeIt(t *testing.T) {
	net := prooftest.New(3, 4)
	c := net.Seat(proof.Prefix{})
	m, stranger, sample := firstMember(net, c, storetest.NewDisk(proof.StoreID{})), proof.NewSecret(), c.Commit("atlas", 1, nil)
	open(t, net, c, m)
	forged, borrowed, unproven := setFreeze(net, stranger, 1), setFreeze(net, stranger, 1), setFreeze(net, stranger, 1)
	forged.Collection, borrowed.Sample, unproven.Sample = net.Owner.Key(), sample, new(*sample)
	unproven.Sample.Proposal.Collection = stranger.Key()
	for name, request := range map[string]*wire.SetFreeze{
		"another's signature": forged, "a made-up collection": setFreeze(net, stranger, 1), "another's proof": borrowed, "a false proof": unproven,
		"another network's": {Freeze: wire.NewFreeze(proof.Hash{1}, net.Owner, 1)},
	} {
		if refusalOf(m, request) == nil {
			t.Errorf("%s passes", name)
		}
	}

	registry, proven := m.MayWrite, setFreeze(net, net.Owner, 1)
	m.MayWrite, proven.Sample = func(*proof.Bid, *proof.Change) error { return wire.ErrUnregistered }, sample
	if err := refusalOf(m, proven); err != nil {
		t.Errorf("a peer that has not heard from the stewards gives %v", err)
	}
	m.MayWrite, m.Guard = registry, func(proof.Key) record.Guard { return record.Guard{Successor: stranger.Key()} }
	if err := refusalOf(m, &wire.MayWrite{Bid: sample.Proposal.Bid}); err != nil {
		t.Errorf("the freeze of a replaced key still holds: %v", err)
	} else if err := refusalOf(m, setFreeze(net, net.Owner, 3)); !errors.Is(err, wire.ErrForbidden) {
		t.Errorf("another freeze by that key gives %v", err)
	}
}

// One source has the freezes, which take three pages. It answers last, and the handover cannot do without it.
func TestANewMemberTakesOverEveryFreeze(t *testing.T) {
	net := prooftest.New(5, 7)
	old := net.Seat(proof.Prefix{})
	next := succeed(net, old, false)
	holder, m := memberAt(net, old, 6, storetest.NewDisk(proof.StoreID{})), firstMember(net, next, storetest.NewDisk(proof.StoreID{}))
	owners := make([]proof.Secret, 2*wire.MaxFreezes+1)
	holder.MayWrite = func(*proof.Bid, *proof.Change) error { return nil }
	m.MayWrite = func(bid *proof.Bid, _ *proof.Change) error {
		if bid.Collection == owners[0].Key() {
			return wire.ErrUnregistered
		}
		return nil
	}
	for i := range owners {
		owners[i] = proof.NewSecret()
		if err := refusalOf(holder, setFreeze(net, owners[i], 3)); err != nil {
			t.Fatal(err)
		}
	}
	if err := refusalOf(m, setFreeze(net, owners[1], 4)); err != nil {
		t.Fatal(err)
	}
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch seat := old.Charter.Seat(to.ID); {
		case seat < 2:
			return nil, rpctest.Never
		case seat == 6 && !rpc.Is[*wire.Urgent](request):
			return holder.Handle(m.ID, request), 100 * time.Millisecond
		}
		return handOver(request, true), time.Millisecond
	})
	if progress, err := m.TakeOver(link, routeTo(next), []wire.Route{*routeTo(old)}); progress != record.Whole || err != nil {
		t.Fatal(progress, err)
	}
	for i, owner := range owners {
		want := []uint64{0, 4, 3}[min(i, 2)] // it is made up; it has been thawed since; it is frozen
		if f, err := m.SyncedFreeze(owner.Key()); f.Serial != want {
			t.Fatalf("collection %d has the serial %d, want %d: %v", i, f.Serial, want, err)
		}
	}
}
