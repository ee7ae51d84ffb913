package e2e

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/proof"
)

func TestABlockOutlivesAllItsMembersWhileTheStewardsAreDownAndComesHome(t *testing.T) {
	slow.Test(t)
	p := plan(18)
	p.SeatsPerPeer = 3
	n := start(t, p)
	// A new reader needs one seed that runs.
	seed := n.Genesis.Seeds[0].ID
	isSeed := func(peer *testbed.Node) bool { return peer.ID == seed }
	name := "atlas"
	for i := 0; slices.ContainsFunc(n.Members(name), isSeed); i++ {
		name = fmt.Sprint("atlas ", i)
	}
	first := n.save(name, "draft")
	saved := n.Put(name, bytes.Repeat(content("final"), 200)) // which comes in pieces
	n.awaitCopies(saved.Proof)
	members, running := n.Members(name), slices.Clone(n.Peers())

	holders := func() []*testbed.Node {
		return slices.DeleteFunc(slices.Clone(running), func(peer *testbed.Node) bool {
			return !n.entry(peer, saved.Proof).Held || !n.entry(peer, first.Proof).Held
		})
	}
	lose := func(peers ...*testbed.Node) {
		n.kill(peers...)
		running = slices.DeleteFunc(running, func(peer *testbed.Node) bool { return slices.Contains(peers, peer) })
		began := time.Now()
		n.Eventually("six peers hold the block again", func() bool { return len(holders()) >= 6 })
		t.Logf("%d holders after %v", len(holders()), time.Since(began))
	}
	n.kill(n.Stewards()...)
	lose(members[:4]...)
	lose(members[4:]...)
	lose(slices.DeleteFunc(holders(), isSeed)[:1]...)
	n.awaitStatus("spare copies", func(s *client.Status) bool { return s.Spares > 0 })

	for _, want := range []struct {
		proof *proof.Proof
		client.GetOptions
	}{{saved.Proof, client.GetOptions{}}, {first.Proof, client.GetOptions{Revision: first.Revision}}} {
		began := time.Now()
		got, err := n.NewClient().Get(n.within(time.Minute), name, want.GetOptions)
		n.Must(err)
		t.Logf("a new reader took %v", time.Since(began))
		if n.expect(got, want.proof); got.Fresh || !got.Doubts().Unconfirmed {
			t.Errorf("a read from spare copies is not marked as unconfirmed: %+v", got.Doubts())
		}
	}
	if _, err := n.NewClient().Get(n.within(time.Second), name, client.GetOptions{Strict: true}); err == nil {
		t.Error("a strict read is answered")
	}

	n.each(n.Stewards(), (*testbed.Node).Start)
	n.awaitUnseated(name, members...)
	n.awaitCopies(first.Proof, saved.Proof)
	n.read(saved.Proof, client.GetOptions{})
	n.expectNoFinding("loss")
	n.Eventually("only the members hold the block", func() bool { return len(holders()) == 7 })
}
