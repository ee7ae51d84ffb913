package ledger

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
)

// withRoom counts the members of the first cohort that are neither full nor among the dead.
func (n *network) withRoom(dead ...*node) (count int) {
	for _, p := range n.members(n.first()) {
		if known, _ := n.Peer(p.id); !known.Full && !slices.Contains(dead, p) {
			count++
		}
	}
	return count
}

func TestFullMembersDoNotCountAsAbleToWrite(t *testing.T) {
	for _, level := range []record.Level{record.Level4, record.Level5} {
		for full := 2; full <= 5; full++ {
			n := newNetwork(t, 12, public, atLevel(level))
			n.run(time.Hour)
			members := n.members(n.first())
			n.setFull(true, members[:full]...)
			dead := members[full:max(full, 3)]
			n.run(time.Second)
			n.kill(dead...)
			n.run(30 * time.Second)
			if back := n.withRoom(dead...) >= n.g.Threshold; back != (level == record.Level5) {
				t.Errorf("at level %d, with %d full and %d dead, %d members can write after 30 s", level, full, len(dead), n.withRoom(dead...))
			}
		}
	}
}

// Two liars say that they are full. That alone starts no term.
func TestTwoFullMembersWaitForTheirTurn(t *testing.T) {
	n := newNetwork(t, 12, public)
	n.run(time.Hour)
	term := n.first().Term
	n.setFull(true, n.members(n.first())[:2]...)
	if n.run(time.Minute); n.first().Term != term {
		t.Error("they have started a term")
	}
}

func TestFillingDiskAfterDiskDoesNotReplaceAWholeCohortAtOnce(t *testing.T) {
	n := newNetwork(t, 60, public)
	n.run(6 * time.Hour)
	old := n.members(n.first())
	for range 10 {
		for _, p := range n.members(n.first()) {
			if known, _ := n.Peer(p.id); !known.Full {
				n.setFull(true, p)
			}
		}
		n.run(time.Minute)
	}
	if left := slices.DeleteFunc(old, func(p *node) bool { return n.first().Seat(p.id) < 0 }); len(left) != n.g.CohortSize-n.g.Threshold {
		t.Errorf("%d of the members who have the bytes are left", len(left))
	}
}
