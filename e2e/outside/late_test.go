package outside

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

// The flag -previous also shows that the two releases ask for an upgrade, and that the older one blames nobody. It is off because
// the repository does not hold that program. Give it after a change to how versions are told apart. See journal/levels.md.
var previous = flag.String("previous", "", "the program of 7748687b, which late nodes then run in place of staying off")

// The two releases cannot talk, so to the others a node that has yet to be upgraded is one that is off.
// The timing of this network waits for an outage and for a release as long as the public one does in a day.
func TestNodesThatAreUpgradedLateLoseNothingAndAreBlamedForNothing(t *testing.T) {
	slow.Test(t)
	n := unpackRelease(t, "7748687b")
	n.takeCommandLines()
	timing, peers := proof.LocalTiming(), n.withRole("peer")
	aDay, this := (max(timing.Outage, timing.Release) + timing.Silence).Std(), peers[0].Argv[0]
	late, later := peers[2:4], peers[4:6] // half of whom lost their power, and half were stopped in good order
	upgrade := func(nodes []*node) {
		for _, node := range nodes {
			if node.process != nil {
				n.shutDown(node)
			}
			node.Argv[0] = this
		}
		n.start(nodes...)
	}
	if *previous != "" {
		for _, node := range slices.Concat(late, later) {
			node.Argv[0] = *previous
			n.start(node)
		}
	}
	upgrade(slices.Concat(n.withRole("steward"), peers[:2], peers[6:]))

	// With half of the peers, no cohort can write.
	time.Sleep(aDay)
	s := script{t, n, n.Home}
	s.exits(refused, "put", "too early", s.file("input", []byte("text")), "--timeout", "5s")
	script{t, n, n.withRole("steward")[0].Dir}.exits(refused, "raise-level", "7")
	if *previous != "" {
		for _, node := range n.Nodes {
			if (node.Role == "steward" || node.Argv[0] != this) && !n.logged(node, "one end needs an upgrade") {
				t.Errorf("%s does not ask for an upgrade", node.Dir)
			}
		}
	}

	// Six of eight are enough to write, and to raise the level.
	upgrade(late)
	n.awaitLevels("the level can rise", func(l levels) bool { return l.CanRise })
	n.awaitStatus("every cohort is whole", func(s status) bool { return s.InHandover == 0 && s.Incomplete == 0 })
	n.keepsItsWriters("before the raise")
	n.raiseTo(7)
	time.Sleep(aDay)
	n.keepsItsWriters("after the raise")

	upgrade(later)
	n.awaitAllWell()
	eventually(t, "the last to be upgraded hold what was written without them", func() error {
		holders := n.whole("after the raise")
		if !slices.ContainsFunc(later, func(peer *node) bool { return slices.Contains(holders, peer) }) {
			return errors.New("they do not")
		}
		return nil
	})
	n.keepsAll("undated")
	n.blamesNobody()
}
