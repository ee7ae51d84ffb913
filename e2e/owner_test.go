package e2e

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestPrunedRevisionsDoNotComeBackFromOldDisks(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	draft, final := n.save("atlas", "draft"), n.save("atlas", "final")
	members := n.Members("atlas")
	rollBack := n.backUp(members[1:]...)
	order, err := n.NewClient().Prune(n.within(time.Minute), "atlas", final.Revision)
	n.Must(err)
	n.awaitCopies(order.Proof)

	// Six disks have the draft and not the order, and only one has the order.
	rollBack()
	n.awaitCopies(order.Proof, final.Proof)
	for _, m := range members {
		_, _ = testbed.Ask[*wire.Ack](t.Context(), n.Bed, m.Contact, &wire.Publish{Copy: wire.Copy{Proof: *draft.Proof, Bytes: content("draft")}})
	}
	time.Sleep(3 * n.Genesis.Timing.Reconcile.Std())
	n.readAfterLoss(order.Proof)
	for _, m := range members {
		if !n.entry(m, draft.Proof).IsZero() {
			t.Errorf("%s has the pruned revision", m)
		}
	}
	n.expectNoFinding("omission")
	n.awaitEvicted()
}

func TestOnlyTheOwnerPrunesEvenWithTheWholeCohortsHelp(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	draft, final := n.save("atlas", "draft"), n.save("atlas", "final")
	writer := proof.NewSecret()
	grant, err := n.observer.Network().Grant(n.within(time.Minute), n.Owner, writer.Key())
	n.Must(err)

	c := n.conspire("atlas")
	for _, grant := range []*proof.Grant{grant, nil} {
		order := proof.Proof{Proposal: n.propose(c.charter, "atlas", final.Revision.Seq+1, nil), Charter: *c.charter}
		order.Proposal.Grant, order.Proposal.KeepFrom = grant, final.Revision
		order.Proposal.Sign(writer)
		for seat := range n.Genesis.Threshold {
			order.Votes.Add(seat, c.keys[seat].Sign(proof.VoteDigest(order.Proposal.Hash())))
		}
		for _, request := range []wire.Message{&wire.Propose{Proposal: order.Proposal}, &wire.Publish{Copy: wire.Copy{Proof: order}}} {
			// Each has a sender of its own, since one who has sent a forgery is not listened to.
			sender, err := transport.New(transport.Config{Network: n.Genesis.Network})
			n.Must(err)
			defer sender.Close()
			n.Eventually("a member calls the order invalid", func() bool {
				reply, err := rpc.Call[wire.Message](rpc.NewLink(t.Context(), sender), c.members[0].Contact, request, time.Minute)
				if _, closed := reply.(*wire.NotOpen); err == nil && !closed {
					t.Fatalf("%T was answered with %T", request, reply)
				}
				return errors.Is(err, wire.ErrInvalid)
			})
		}
	}
	n.awaitCopies(draft.Proof)
}

func TestRevokedWriterIsRefusedEvenByMembersThatRestartEmpty(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	network, secret := n.observer.Network(), proof.NewSecret()
	grant, err := network.Grant(n.within(time.Minute), n.Owner, secret.Key())
	n.Must(err)
	writer := network.Client(secret, nil).In(n.Owner.Key()).WithGrant(grant)
	var allowed *client.Block
	n.Eventually("the writer writes", func() bool {
		allowed, err = writer.Put(t.Context(), "atlas", content("allowed"), client.PutOptions{})
		return err == nil
	})
	n.awaitCopies(allowed.Proof)
	rollBack := n.backUp(n.Members("atlas")[2:]...)

	n.Must(network.Revoke(n.within(time.Minute), n.Owner, secret.Key()))
	n.Eventually("the members have heard", func() bool {
		_, err := writer.Put(t.Context(), "probe", nil, client.PutOptions{})
		return errors.Is(err, client.ErrForbidden)
	})
	rollBack()
	n.wipe(n.Members("atlas")[:2]...)
	n.Eventually("the writer is told no", func() bool {
		_, err := writer.Put(t.Context(), "atlas", content("revoked"), client.PutOptions{})
		if err == nil {
			t.Fatal("a revoked writer has written")
		}
		return errors.Is(err, client.ErrForbidden)
	})
	n.readAfterLoss(allowed.Proof)
}
