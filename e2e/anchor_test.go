package e2e

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/protocol/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// awaitExpiry waits until the cabal's charter has expired, and a later one is in force.
func (c *cabal) awaitExpiry(name string) {
	c.t.Helper()
	c.Eventually("the charter has expired", func() bool {
		return c.network.charter(name).Anchor.Epoch.Time > c.charter.Expires && time.Now().After(c.charter.Expires.Std())
	})
}

func TestProofNeverStampedIsAcceptedServedAsUnanchoredAndReported(t *testing.T) {
	p := plan(7)
	p.Timing.Charter = 8 * second
	n := start(t, p)
	c := n.conspire("atlas")
	found := c.prove("atlas", 1, "committed, and then lost from sight", 0)
	c.awaitExpiry("atlas")

	n.hand(c.members[0], found)
	n.awaitCopies(&found.Proof)
	n.awaitFinding("unanchored", func(f client.Finding) bool { return about(&found.Proof)(f) && f.Reporters == 7 && !f.Resolved })

	// Later rounds of stamps do not launder it.
	later := n.save("almanac", "ordinary")
	n.Eventually("every member has stamped since", func() bool {
		return all(c.members, func(m *testbed.Node) bool { return n.entry(m, later.Proof).Stamped })
	})
	if n.read(&found.Proof, client.GetOptions{Strict: true}).Anchored {
		t.Error("it is served as anchored")
	}

	// Findings are durable.
	n.each(c.members, func(m *testbed.Node) error { m.Stop(); return nil })
	n.each(c.members, (*testbed.Node).Start)
	n.awaitFinding("unanchored", func(f client.Finding) bool { return about(&found.Proof)(f) && f.Reporters == 7 && f.Ledger })
	n.kill(c.members...)
	n.awaitFinding("unanchored", about(&found.Proof))
}

func TestRetiredKeysNeverPassAsAnchoredNorOutrankALaterTerm(t *testing.T) {
	p := plan(8)
	p.Timing.Charter = 8 * second
	n := start(t, p)
	early, c := n.save("almanac", "early"), n.conspire("almanac")
	c.charter = &early.Proof.Charter
	n.Eventually("the early write is stamped", func() bool {
		return all(c.members, func(m *testbed.Node) bool { return n.entry(m, early.Proof).Stamped })
	})
	early = n.read(early.Proof, client.GetOptions{})
	c.awaitExpiry("atlas")
	later := n.save("atlas", "later")

	backdated := c.prove("atlas", 1<<62, "backdated", 0)
	verifier := proof.NewVerifier(n.Genesis, 16)
	_, link := n.turn(n.spares("atlas")[0])
	var late *proof.Stamp
	n.Eventually("the stewards stamp it", func() bool {
		late, _ = council.Stamp(link, verifier, proof.NewTree([]proof.Hash{backdated.Proof.StampLeaf()}).Root())
		return late != nil
	})
	stamped := func(stamp *proof.Stamp) *wire.Copy {
		dressed := *backdated
		dressed.Proof.Stamp = stamp
		if v, err := verifier.Verify(&dressed.Proof, proof.At(time.Now())); err == nil && v.Verdict() == proof.Anchored {
			t.Errorf("it is anchored with the stamp %+v", stamp)
		}
		return &dressed
	}
	for _, m := range c.members {
		n.Eventually(m.Name+" refuses it with another proof's stamp", func() bool {
			_, err := testbed.Ask[*wire.Ack](t.Context(), n.Bed, m.Contact, &wire.Publish{Copy: *stamped(early.Proof.Stamp)})
			return errors.Is(err, wire.ErrInvalid)
		})
	}
	for i, m := range c.members {
		stamps := []*proof.Stamp{late, nil}
		if i%2 == 0 {
			slices.Reverse(stamps) // so that the late stamp comes as an upgrade
		}
		for _, stamp := range stamps {
			n.hand(m, stamped(stamp))
		}
		if n.entry(m, &backdated.Proof).Stamped {
			t.Errorf("%s takes a late stamp for a timely one", m.Name)
		}
	}
	n.awaitCopies(&backdated.Proof)
	n.read(later.Proof, client.GetOptions{})
	if n.read(&backdated.Proof, client.GetOptions{Revision: backdated.Proof.Proposal.Revision}).Anchored {
		t.Error("the backdated revision is served as anchored")
	}

	// Nor does it displace an anchored rival, even with the lower hash.
	rival := c.prove("almanac", early.Revision.Seq, "rival", 0)
	for rival.Proof.Proposal.Hash().Compare(early.Proof.Proposal.Hash()) > 0 {
		rival = c.prove("almanac", early.Revision.Seq, "rival", 0)
	}
	for _, m := range c.members {
		n.hand(m, rival)
	}
	if got := n.read(early.Proof, client.GetOptions{}); !got.Anchored {
		t.Error("the early write has lost its anchor")
	}
}

func TestForkIsKeptReportedAndItsDoubleSignersEvicted(t *testing.T) {
	n := start(t, plan(10))
	draft := n.save("atlas", "draft")
	c := n.conspire("atlas")
	seq := draft.Revision.Seq + 1
	sides := []*wire.Copy{c.prove("atlas", seq, "left", 0), c.prove("atlas", seq, "right", 2)}
	guilty := c.members[2:5]

	// No one peer is shown both: repair has to bring them together.
	n.hand(c.members[0], sides[0])
	n.hand(c.members[6], sides[1])
	n.awaitEvicted(guilty...)
	n.awaitUnseated("atlas", guilty...)
	n.awaitCopies(&sides[0].Proof, &sides[1].Proof)

	for _, kind := range []string{"fork", "eviction"} {
		named := n.findings(kind)
		if len(named) != len(guilty) || !all(guilty, func(m *testbed.Node) bool { return slices.ContainsFunc(named, naming(m)) }) {
			t.Errorf("want findings of %s to name %v, have %+v", kind, guilty, named)
		}
	}
	served := slices.MinFunc(sides, func(a, b *wire.Copy) int { return a.Proof.Proposal.Hash().Compare(b.Proof.Proposal.Hash()) })
	reader := n.NewClient()
	n.Eventually("a read is marked as forked", func() bool {
		got, err := reader.Get(t.Context(), "atlas", client.GetOptions{})
		if err == nil {
			n.expect(got, &served.Proof)
		}
		return err == nil && got.Forked
	})
	if n.read(n.save("atlas", "final").Proof, client.GetOptions{}).Forked {
		t.Error("the next write did not end the fork")
	}

	n.awaitFinding("fork", byLedger)
	n.kill(n.Peers()...)
	n.awaitFinding("fork", byLedger)
}
