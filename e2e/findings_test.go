package e2e

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
)

// The members meet both sides of a fork while the stewards are restarting.
func TestAForkThatIsFoundWhileTheStewardsAreDownStillEvictsItsSigners(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(10))
	seq := n.save("atlas", "draft").Revision.Seq + 1
	c := n.conspire("atlas")
	sides, guilty := []*wire.Copy{c.prove("atlas", seq, "left", 0), c.prove("atlas", seq, "right", 2)}, c.members[2:5]

	n.kill(n.Stewards()...)
	for _, m := range c.members {
		n.hand(m, sides[0])
		n.hand(m, sides[1])
	}
	time.Sleep(10 * time.Second)
	n.each(n.Stewards(), (*testbed.Node).Start)
	n.awaitFinding("fork", byLedger)

	evicted := func(m *testbed.Node) bool { return n.roster()[m.ID] == record.Evicted }
	for end := time.Now().Add(30 * time.Second); !all(guilty, evicted); time.Sleep(time.Second) {
		if time.Now().After(end) {
			t.Fatal("30 s after the ledger has listed the fork, those who signed twice still have their seats")
		}
	}
}

// The members acknowledge an unanchored proof, and the power fails everywhere just after.
func TestAnUnanchoredAcceptanceIsReportedThoughThePowerFailsJustAfter(t *testing.T) {
	slow.Test(t)
	atBothLevels(t, 7, unanchoredThenPowerCut)
}

func unanchoredThenPowerCut(t *testing.T, n *network) {
	c := n.conspire("atlas")
	found := c.prove("atlas", 1, "committed, and then lost from sight", 0)
	c.retire("atlas")
	n.awaitCopies(n.Put("almanac", content("ordinary")).Proof)

	n.kill(n.Stewards()...)
	for _, m := range c.members {
		m.Stop()
	}
	for _, m := range c.members { // one at a time, so that each has the same moment between the two
		n.Must(m.Start())
		n.hand(m, found)
		m.Kill()
	}
	n.each(n.Nodes(), (*testbed.Node).Start)
	n.awaitCopies(&found.Proof, n.Put("almanac", content("after the power cut")).Proof)
	time.Sleep(5 * n.Genesis.Timing.Reconcile.Std())

	got, err := n.NewClient().Get(t.Context(), "atlas", client.GetOptions{})
	n.Must(err)
	if !got.Anchored && !slices.ContainsFunc(n.findings("unanchored"), about(&found.Proof)) {
		t.Error("all seven members hold and serve an unanchored revision, and nobody reports it")
	}
}
