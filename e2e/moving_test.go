package e2e

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// awaitAddresses waits until each running peer names every member of a block's cohort where it now is.
func (n *network) awaitAddresses(name string) {
	n.t.Helper()
	for _, peer := range n.Peers() {
		n.Eventually(fmt.Sprintf("%v knows where the members for %s are", peer, name), func() bool {
			located, err := testbed.Ask[*wire.Located](n.within(time.Second), n.Bed, peer.Contact, &wire.Locate{Block: n.Block(name)})
			if err != nil {
				return false
			}
			members := located.Hints
			if len(members) == 0 && located.Route != nil {
				members = located.Route.Contacts()
			}
			return len(members) > 0 && !slices.ContainsFunc(members, func(m proof.Contact) bool { return !slices.Equal(m.Addrs, n.Node(m.ID).Addrs) })
		})
	}
}

// Every peer moves in the end, half of them at a time, so that each half comes back to find the other gone from where it was founded.
func TestWithTheStewardsDownNewReadersFindEveryBlockWhileAllPeersMove(t *testing.T) {
	slow.EvenIfShort(t)
	p := patient(plan(10))
	p.SeatsPerPeer = 4
	n := start(t, p)
	var saved []*client.Block
	for i := range 8 {
		saved = append(saved, n.save(fmt.Sprint("block-", i), fmt.Sprint("content-", i)))
	}
	awaitAll := func() {
		for _, b := range saved {
			n.awaitAddresses(b.Proof.Proposal.Name)
		}
	}
	// Each block is read by a reader of its own, at the first attempt.
	readAll := func(g *proof.Genesis) (last *client.Network) {
		for _, b := range saved {
			network, err := client.Dial(client.Config{Genesis: g})
			n.Must(err)
			t.Cleanup(func() { network.Close() })
			got, err := network.Client(n.Owner, nil).AllowCaveats().Get(n.within(30*time.Second), b.Proof.Proposal.Name, client.GetOptions{})
			n.Must(err)
			n.expect(got, b.Proof)
			last = network
		}
		return last
	}
	move := func(peers []*testbed.Node) {
		n.each(peers, func(peer *testbed.Node) error {
			peer.Stop()
			return peer.Move()
		})
		n.each(peers, (*testbed.Node).Start)
		awaitAll()
	}
	awaitAll()
	members := n.Members("block-0")
	n.kill(n.Stewards()...)

	peers := n.Peers()
	move(peers[:5])
	visitor := readAll(n.Genesis)
	reseeded, err := visitor.Reseed(n.within(time.Minute))
	n.Must(err)
	move(peers[5:]) // after which no address in the first genesis is right
	readAll(reseeded)

	// Repair reaches the movers too.
	n.rot("content-0", members[0])
	n.Eventually("the copy is back", func() bool {
		_, err := testbed.Ask[*wire.Bytes](n.within(time.Second), n.Bed, members[0].Contact, &wire.FetchBytes{Ref: saved[0].Proof.Proposal.Ref()})
		return err == nil
	})
}

// A mover makes it seem that one member is at a former address until it has moved, and only at its true one afterwards.
type mover struct {
	rpc.Caller
	member           proof.Key
	moved, published *atomic.Bool
}

var formerAddrs = []string{"/ip4/127.0.0.1/tcp/1"}

func (m mover) Go(to proof.Contact, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	switch former, moved := slices.Equal(to.Addrs, formerAddrs), m.moved.Load(); {
	case to.ID != m.member:
	case former == moved:
		time.AfterFunc(timeout, func() { done(nil, rpc.ErrUnreachable) })
		return
	case former:
		go done(nil, wire.ErrBusy)
		return
	case rpc.Is[*wire.Publish](request):
		m.published.Store(true)
	}
	m.Caller.Go(to, request, timeout, func(reply wire.Message, err error) {
		if located, ok := reply.(*wire.Located); ok && !m.moved.Load() {
			m.backdate(located)
		}
		done(reply, err)
	})
}

func (m mover) backdate(located *wire.Located) {
	for i, hint := range located.Hints {
		if hint.ID == m.member {
			located.Hints[i].Addrs = formerAddrs
		}
	}
	if r := located.Route; r != nil && r.Charter.Seat(m.member) >= 0 {
		r.Addrs[r.Charter.Seat(m.member)] = formerAddrs
	}
}

// The writes succeed without the member, and its term goes on, so nothing forces the writer to ask the way again.
func TestASteadyWriterFindsAMemberThatHasMoved(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	n.save("letter", "first")
	member, moved, published := n.Members("letter")[0].ID, new(atomic.Bool), new(atomic.Bool)
	network, err := client.Dial(client.Config{Genesis: n.Genesis, WrapCaller: func(c rpc.Caller) rpc.Caller { return mover{c, member, moved, published} }})
	n.Must(err)
	defer network.Close()
	writer := network.Client(n.Owner, nil)
	write := func() {
		_, err := writer.Put(n.within(time.Minute), "letter", []byte("next"), client.PutOptions{})
		n.Must(err)
	}
	write()
	moved.Store(true)
	n.Eventually("the member is sent a write where it now is", func() bool {
		write()
		return published.Load()
	})
}
