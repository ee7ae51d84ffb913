package e2e

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// dawdle takes a member's place. In a handover it lists old proposals, one every two seconds.
// If it is restless, it also keeps telling the ledger that it has restarted.
func (n *network) dawdle(member *testbed.Node, old []proof.Proposal, restless bool) {
	identity, _ := n.turn(member)
	node, err := transport.New(transport.Config{Network: n.Genesis.Network, Identity: identity, Listen: []string{"/ip4/127.0.0.1/tcp/0"}})
	n.Must(err)
	slices.SortFunc(old, func(a, b proof.Proposal) int { return a.Block().Compare(b.Block()) })
	node.Serve(rpc.HandlerFunc(func(_ proof.Key, request wire.Message) wire.Message {
		switch r := request.(type) {
		case *wire.AskClosed, *wire.Close:
			return new(wire.Closed)
		case *wire.ListPending:
			node.Aside(func() { time.Sleep(2 * time.Second) })
			if i := slices.IndexFunc(old, func(p proof.Proposal) bool { return p.Block().Compare(r.After) > 0 }); i >= 0 {
				return &wire.Pending{Proposals: old[i : i+1], More: true}
			}
		}
		return wire.Fail(wire.ErrBusy)
	}))
	var running sync.WaitGroup
	n.t.Cleanup(func() { running.Wait(); node.Close() })
	running.Go(func() {
		link, verifier := rpc.NewLink(n.t.Context(), node), proof.NewVerifier(n.Genesis, 16)
		for ; link.Err() == nil; rpc.Sleep(link, n.Genesis.Timing.Heartbeat.Std()) {
			lease, err := council.Any[*wire.Lease](link, verifier, new(wire.Heartbeat), nil)
			if err == nil && (restless || !slices.Equal(lease.Peer.Addrs, node.Addrs())) {
				enrol := &record.Enrol{Previous: lease.Peer.Enrolment, VotingKey: proof.NewSecret().Key(), Store: lease.Peer.Store, Addrs: node.Addrs()}
				_ = council.Submit(link, verifier, record.Sign(n.Genesis.Network, identity, enrol), true)
			}
		}
	})
}

// "A power cut everywhere mends itself." Six honest members come back with their disks, and the seventh is bad.
func TestOneMemberThatKeepsRestartingCannotKeepItsCohortClosed(t *testing.T) {
	slow.Test(t)
	for _, restless := range []bool{false, true} {
		t.Run(fmt.Sprint("restless=", restless), func(t *testing.T) {
			p := plan(7)
			p.Timing.Handover = 45 * p.Timing.Lease // as in the public timing
			n := start(t, p)
			var old []proof.Proposal
			for i := range 8 {
				old = append(old, n.save(fmt.Sprint("block ", i), "saved").Proof.Proposal)
			}
			liar, honest := n.Peers()[0], n.Peers()[1:]
			n.kill(n.Peers()...)
			n.each(honest, (*testbed.Node).Start)
			n.dawdle(liar, old, restless)

			writer, before := n.NewClient(), n.charter("atlas").Term
			for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
				_, err := writer.Put(n.within(2*time.Second), "atlas", content("after"), client.PutOptions{})
				if err == nil {
					t.Logf("a write was saved after %.0f s", time.Since(began).Seconds())
					break
				}
				if time.Since(began) > 15*p.Timing.Lease.Std() {
					t.Fatalf("for 15 leases, from epoch %d to %d, no term has opened: %v", before, n.charter("atlas").Term, err)
				}
			}
		})
	}
}
