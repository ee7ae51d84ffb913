package e2e

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// One delete of the writer's is saved. It loses its line between the votes for another and their publication, so the revocation finishes that.
func TestARevokedKeysDeletesStayItsOwnAndVoid(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	network, secret, kept := n.observer.Network(), proof.NewSecret(), make(chan *wire.Publish, 1)
	grant, err := network.Grant(n.within(time.Minute), n.Owner, secret.Key())
	n.Must(err)
	n.save("atlas", "the owner's")
	n.save("deed", "the owner's")
	writers, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return proofHoarder{c, kept} }})
	n.Must(err)
	defer writers.Close()
	n.Eventually("the writer has its votes", func() bool {
		_, _ = writers.Client(secret, nil).In(n.Owner.Key()).WithGrant(grant).Delete(n.within(2*time.Second), "atlas", client.PutOptions{})
		return len(kept) > 0
	})
	_, err = network.Client(secret, nil).In(n.Owner.Key()).WithGrant(grant).Delete(n.within(time.Minute), "deed", client.PutOptions{})
	n.Must(err, network.Revoke(n.within(time.Minute), n.Owner, secret.Key()))
	_, err = network.Grant(n.within(time.Minute), n.Owner, secret.Key())
	n.Must(err)

	a := archive.New(n.NewClient(), 0)
	orders, err := a.Orders(n.within(time.Minute))
	if n.Must(err); len(orders) != 2 {
		t.Fatalf("the orders are %+v", orders)
	}
	for _, o := range orders {
		if !o.Void || o.Writer != secret.Key() {
			t.Errorf("the delete of %q is in force, or is not the writer's: %+v", o.Name, o)
		}
		// Its stamp may have come before the new grant, so only its own mark shows that it stays void.
		if log, err := n.NewClient().Log(n.within(time.Minute), o.Name); err != nil || string(log[0].Proof.Proposal.ID[:4]) != "void" {
			t.Errorf("the delete of %q is not marked: %v", o.Name, err)
		}
		_, err := a.CancelSome(n.within(time.Minute), o.Name, client.Choice{By: secret.Key()})
		n.Must(err)
		_, err = n.NewClient().Get(n.within(time.Minute), o.Name, client.GetOptions{})
		n.Must(err)
	}
}
