package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// leaveUnfinished has the first four members of a block's cohort vote for a write, which is too few.
func (n *network) leaveUnfinished(owner proof.Secret, name string, seq uint64, data []byte) {
	n.Eventually("four members vote for "+name, func() bool {
		route, err := n.Locate(n.within(10*time.Second), proof.NewBlockID(owner.Key(), name))
		n.Must(err)
		ch := &route.Charter
		request := &wire.Propose{Bytes: data, Proposal: proof.Proposal{Bid: proof.Bid{
			Network: ch.Network, Collection: owner.Key(), Name: name,
			Revision: proof.Revision{Term: ch.Term, Seq: seq}, Charter: ch.Hash(),
		}, Change: proof.Change{Size: uint32(len(data)), Content: proof.ContentRoot(data)}}}
		request.Proposal.Sign(owner)
		for seat := 0; seat < 4 && err == nil; seat++ {
			_, err = testbed.Ask[*wire.Vote](n.within(10*time.Second), n.Bed, route.Contact(seat), request)
		}
		return err == nil
	})
}

// The client proposes a large write only once five members have its bytes, so these are sent by hand.
func TestLargeUnfinishedWritesSpendAQuotaUntilTheyArePruned(t *testing.T) {
	slow.Test(t)
	const drafts = 7
	n, owner, large := start(t, patient(plan(7))), proof.NewSecret(), bytes.Repeat([]byte{1}, proof.MaxBlockBytes)
	offer := record.Offer{For: record.ForCollections, Uses: 1, QuotaBytes: 8e6}
	network := n.observer.Network()
	tenant := network.Client(owner, nil)
	_, err := tenant.Register(n.within(time.Minute), record.Invite(n.Genesis.Network, n.Owner, proof.NewSecret(), offer).String(), client.RegisterOptions{Retention: new(time.Duration)})
	n.Must(err)
	for i := range drafts {
		n.leaveUnfinished(owner, fmt.Sprint("draft ", i), 1, large)
	}

	if _, err := tenant.Put(n.within(10*time.Second), "last", large, client.PutOptions{}); !errors.Is(err, client.ErrForbidden) || !errors.Is(err, wire.ErrQuota) {
		t.Fatalf("with nothing saved and %d MiB unfinished, one more gives %v", drafts, err)
	}
	for i := range drafts {
		name := fmt.Sprint("draft ", i)
		tombstone, err := tenant.Delete(n.within(10*time.Second), name, client.PutOptions{})
		n.Must(err)
		_, err = tenant.Prune(n.within(10*time.Second), name, tombstone.Revision)
		n.Must(err)
	}
	n.Eventually("there is room again", func() bool {
		_, err := tenant.Put(n.within(10*time.Second), "last", large, client.PutOptions{})
		return err == nil
	})
}
