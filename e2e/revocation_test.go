package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// The writer never wrote, and was revoked before this term began. So no honest member can have voted for what it signs now.
// One member lies by showing that as pending, and two others die.
func TestAWriterRevokedBeforeATermBeganCannotWriteInIt(t *testing.T) {
	slow.Test(t)
	p := plan(9)
	p.Timing.Handover, p.Timing.WriteOff = 60*second, never
	n := start(t, p)
	network, writer := n.observer.Network(), proof.NewSecret()
	grant, err := network.Grant(n.within(time.Minute), n.Owner, writer.Key())
	n.Must(err, network.Revoke(n.within(time.Minute), n.Owner, writer.Key()))
	time.Sleep(2 * n.Genesis.Timing.Lease.Std())
	members, term := n.Members("atlas"), n.charter("atlas").Term
	members[1].Stop()
	n.Must(members[1].Start())
	n.Eventually("a term begins", func() bool { return n.charter("atlas").Term > term })
	var saved []*client.Block
	for i := range 3 {
		saved = append(saved, n.save(fmt.Sprint("atlas", i), "true"))
	}

	liar, ch, forged := members[0], n.charter("atlas"), content("forged")
	liar.Stop()
	disk, err := store.Open(home.StorePath(liar.Dir), store.Options{})
	n.Must(err)
	for _, b := range saved {
		p := n.propose(ch, b.Proof.Proposal.Name, b.Revision.Seq+1, forged)
		p.Grant = grant
		p.Sign(writer)
		n.Must(disk.CarryPending(&p, forged))
	}
	n.Must(disk.Sync(), disk.Close(), liar.Start())
	n.Eventually("the liar has a term", func() bool { return n.charter("atlas").Term > ch.Term })
	n.save("other", "the term is open")
	n.kill(members[5:]...)
	n.awaitUnseated("atlas", members[5:]...)
	n.save("other", "so is the next")

	for _, b := range saved {
		name := b.Proof.Proposal.Name
		_, err := n.NewClient().Put(n.within(20*time.Second), name, content("next"), client.PutOptions{IfRevision: b.Revision})
		if got, _ := n.NewClient().Get(n.within(5*time.Second), name, client.GetOptions{}); got != nil && bytes.Equal(got.Data, forged) {
			t.Errorf("%s has the revoked writer's bytes, signed by the owner: %v; its own write met a conflict: %v",
				name, got.Proof.Proposal.Grant == nil, errors.Is(err, client.ErrConflict))
		}
	}
}

// An oldRegistry has two stewards show a collection's entry as it once was, and answer sooner than the others.
type oldRegistry struct {
	rpc.Caller
	stewards proof.Council
	entry    *wire.Collections
}

func (o oldRegistry) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	switch {
	case !rpc.Is[*wire.FetchCollection](request):
		o.Caller.Go(to, request, timeout, done)
	case o.stewards.Seat(to.ID) >= 0:
		done(o.entry, nil)
	default:
		time.AfterFunc(50*time.Millisecond, func() { o.Caller.Go(to, request, timeout, done) })
	}
}

// Of four stewards, one lies and one has been cut off from the others since before the grant.
func TestARevocationThatSucceedsHasStoppedTheWriter(t *testing.T) {
	slow.Test(t)
	p := plan(7)
	p.Stewards = 4
	n := start(t, p)
	var before *wire.Collections
	n.Eventually("a steward shows the collection", func() bool {
		var err error
		before, err = testbed.Ask[*wire.Collections](t.Context(), n.Bed, n.Stewards()[0].Contact, &wire.FetchCollection{Owner: n.Owner.Key()})
		return err == nil
	})
	secret := proof.NewSecret()
	grant, err := n.observer.Network().Grant(n.within(time.Minute), n.Owner, secret.Key())
	n.Must(err)
	writer := n.observer.Network().Client(secret, nil).In(n.Owner.Key()).WithGrant(grant)
	n.Eventually("the writer writes", func() bool {
		_, err := writer.Put(t.Context(), "atlas", content("allowed"), client.PutOptions{})
		return err == nil
	})

	owners, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller {
		return oldRegistry{c, n.Genesis.Stewards[:2], before}
	}})
	n.Must(err)
	defer owners.Close()
	if err := owners.Revoke(n.within(10*time.Second), n.Owner, secret.Key()); err != nil {
		return
	}
	time.Sleep(2 * n.Genesis.Timing.Lease.Std())
	if saved, err := writer.Put(t.Context(), "atlas", content("revoked"), client.PutOptions{}); err == nil {
		t.Errorf("the revocation succeeded, and two leases later the writer has saved revision %v", saved.Revision)
	}
}

// A proofHoarder keeps the first proof that its writer would publish, and sends none.
type proofHoarder struct {
	rpc.Caller
	kept chan *wire.Publish
}

func (h proofHoarder) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	publish, ok := request.(*wire.Publish)
	if !ok {
		h.Caller.Go(to, request, timeout, done)
		return
	}
	select {
	case h.kept <- publish:
	default:
	}
	done(nil, rpc.ErrUnreachable)
}

// The writer loses its line between its votes and its publication, and publishes after the revocation.
func TestNoWriteOfARevokedKeyBecomesTheNewestLater(t *testing.T) {
	slow.Test(t)
	testNoLateWrite(t, func(n *network, writer proof.Key) {
		n.Must(n.observer.Network().Revoke(n.within(time.Minute), n.Owner, writer))
	})
}

// The grant that narrows the writer's limits is cut short once the ledger has it, and is then repeated.
func TestARepeatedGrantSettlesWhatTheFirstLeft(t *testing.T) {
	slow.Test(t)
	testNoLateWrite(t, func(n *network, writer proof.Key) {
		owner, limited := n.NewClient(), client.Writer{Key: writer, Prefix: "maps/"}
		first, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { _, err := owner.Grant(first, limited); ended <- err }()
		n.Eventually("the ledger has the limits", func() bool {
			r, err := owner.Registration(n.within(time.Minute))
			return err == nil && slices.Contains(r.Writers, limited)
		})
		if stop(); !errors.Is(<-ended, client.ErrUnknown) {
			t.Fatal("the first grant was not cut short")
		}
		_, err := owner.Grant(n.within(time.Minute), limited)
		n.Must(err)
	})
}

func testNoLateWrite(t *testing.T, stopWriter func(*network, proof.Key)) {
	n := start(t, plan(7))
	network, secret, kept := n.observer.Network(), proof.NewSecret(), make(chan *wire.Publish, 1)
	grant, err := network.Grant(n.within(time.Minute), n.Owner, secret.Key())
	n.Must(err)
	n.save("atlas", "the owner's")
	writers, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return proofHoarder{c, kept} }})
	n.Must(err)
	defer writers.Close()
	n.Eventually("the writer has its votes", func() bool {
		_, _ = writers.Client(secret, nil).In(n.Owner.Key()).WithGrant(grant).Put(n.within(2*time.Second), "atlas", content("late"), client.PutOptions{})
		return len(kept) > 0
	})

	stopWriter(n, secret.Key())
	before, err := n.NewClient().Get(n.within(10*time.Second), "atlas", client.GetOptions{Strict: true})
	n.Must(err)
	publish := <-kept
	for _, m := range n.Members("atlas") {
		_, _ = testbed.Ask[*wire.Ack](t.Context(), n.Bed, m.Contact, publish)
	}
	after, err := n.NewClient().Get(n.within(10*time.Second), "atlas", client.GetOptions{Strict: true})
	if n.Must(err); after.Revision != before.Revision || publish.Proof.Proposal.Revision.After(before.Revision) {
		t.Errorf("the block was at %v after the revocation, and is at %v once %v has been published", before.Revision, after.Revision, publish.Proof.Proposal.Revision)
	}
}
