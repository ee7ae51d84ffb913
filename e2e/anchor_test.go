package e2e

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// atBothLevels runs a test where charters expire in seconds, and where they never expire but are closed by horizons.
func atBothLevels(t *testing.T, peers int, test func(*testing.T, *network)) {
	t.Parallel()
	expiring := plan(peers)
	expiring.Rules, expiring.Timing.Charter = int(record.Level4), 8*second
	t.Run("expiry", func(t *testing.T) { test(t, start(t, expiring)) })
	t.Run("horizon", func(t *testing.T) { test(t, start(t, plan(peers))) })
}

// retire waits until a later charter than the cabal's is in force, and stamps come too late for the cabal's.
func (c *cabal) retire(name string) {
	c.t.Helper()
	if c.charter.Closes {
		c.members[6].Stop()
		c.Must(c.members[6].Start())
		block := proof.NewBlockID(c.Owner.Key(), name)
		c.Eventually("the term is closed", func() bool {
			return all(c.members, func(m *testbed.Node) bool {
				head, err := testbed.Ask[*wire.Head](c.t.Context(), c.Bed, m.Contact, &wire.Query{Block: block})
				return err == nil && (head.Horizon > c.charter.Term || head.Term > c.charter.Term && c.network.charter(name).Seat(m.ID) < 0)
			})
		})
		return
	}
	c.Eventually("the charter has expired", func() bool {
		return c.network.charter(name).Anchor.Epoch.Time > c.charter.Expires && time.Now().After(c.charter.Expires.Std())
	})
}

func TestProofNeverStampedIsAcceptedServedAsUnanchoredAndReported(t *testing.T) {
	slow.EvenIfShort(t)
	atBothLevels(t, 7, proofNeverStamped)
}

func proofNeverStamped(t *testing.T, n *network) {
	c := n.conspire("atlas")
	found := c.prove("atlas", 1, "committed, and then lost from sight", 0)
	c.retire("atlas")

	n.hand(c.members[0], found)
	n.awaitCopies(&found.Proof)
	n.awaitFinding("unanchored", func(f client.Finding) bool { return about(&found.Proof)(f) && f.Reporters == 7 && !f.Resolved })

	// Later rounds of stamps do not launder it.
	later := n.save("almanac", "ordinary")
	n.Eventually("every member has stamped since", func() bool {
		return all(c.members, func(m *testbed.Node) bool { return n.entry(m, later.Proof).Stamped })
	})
	if !n.read(&found.Proof, client.GetOptions{Strict: true}).Unanchored() {
		t.Error("it is not served as unanchored")
	}

	// Findings are durable.
	n.each(c.members, func(m *testbed.Node) error { m.Stop(); return nil })
	n.each(c.members, (*testbed.Node).Start)
	n.awaitFinding("unanchored", func(f client.Finding) bool { return about(&found.Proof)(f) && f.Reporters == 7 && f.Ledger })
	n.kill(c.members...)
	n.awaitFinding("unanchored", about(&found.Proof))
}

func TestRetiredKeysNeverPassAsAnchoredNorOutrankALaterTerm(t *testing.T) {
	slow.EvenIfShort(t)
	atBothLevels(t, 8, retiredKeys)
}

func retiredKeys(t *testing.T, n *network) {
	early, c := n.save("almanac", "early"), n.conspire("almanac")
	c.charter = &early.Proof.Charter
	n.Eventually("the early write is stamped", func() bool {
		return all(c.members, func(m *testbed.Node) bool { return n.entry(m, early.Proof).Stamped })
	})
	early = n.read(early.Proof, client.GetOptions{})
	c.retire("atlas")
	later := n.save("atlas", "later")

	backdated := c.prove("atlas", 1<<62, "backdated", 0)
	verifier := proof.NewVerifier(n.Genesis, 16)
	_, link := n.turn(n.spares("atlas")[0])
	var late *proof.Stamp
	n.Eventually("the stewards stamp it", func() bool {
		var blocks []proof.BlockID
		if c.charter.Closes {
			blocks = append(blocks, backdated.Proof.Proposal.Block())
		}
		var horizons []proof.Horizon
		if late, horizons, _ = council.Stamp(link, verifier, backdated.Proof.StampLeaf(), blocks); len(horizons) > 0 {
			late.Horizon = horizons[0]
		}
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
	if !n.read(&backdated.Proof, client.GetOptions{Revision: backdated.Proof.Proposal.Revision}).Unanchored() {
		t.Error("the backdated revision is not served as unanchored")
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

// Without stewards nobody can get a stamp, late or not, so the members' heads alone must tell the two apart.
func TestReadersTellAYoungProofFromABackdatedOneThoughNeitherHasAStamp(t *testing.T) {
	slow.EvenIfShort(t)
	p := plan(7)
	p.Timing.Lease, p.Timing.Handover, p.Timing.Release = 6*second, 8*second, 8*second
	n := start(t, p)
	c := n.conspire("atlas")
	c.retire("atlas")
	young, backdated := n.save("almanac", "young"), c.prove("atlas", 1, "backdated", 0)
	n.kill(n.Stewards()...)
	for _, m := range c.members {
		n.hand(m, backdated)
	}
	if got := n.read(&backdated.Proof, client.GetOptions{}); got.Proof.Stamp != nil || !got.Unanchored() {
		t.Errorf("the backdated revision is read with the stamp %v, and unanchored = %v", got.Proof.Stamp, got.Unanchored())
	}
	if log, err := n.NewClient().Log(t.Context(), "atlas"); err != nil || !log[0].Unanchored() {
		t.Errorf("the log does not mark the backdated revision (%v)", err)
	}
	if got := n.read(young.Proof, client.GetOptions{}); !young.Anchored || got.Unanchored() || got.Fresh && !got.Anchored {
		t.Errorf("the young revision is anchored = %v as written, and is read as %+v", young.Anchored, got)
	}
}

func TestForkIsKeptReportedAndItsDoubleSignersEvicted(t *testing.T) {
	slow.EvenIfShort(t)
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
