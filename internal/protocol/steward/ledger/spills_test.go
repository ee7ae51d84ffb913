package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// loseNamed has three members file the losses of so many more blocks.
func (n *network) loseNamed(label string, count int) (lost []findings.Finding) {
	for i := range count {
		f := loss(1)
		f.Label.Name = fmt.Sprint(label, i)
		f.Ref.Block = proof.NewBlockID(f.Label.Collection, f.Label.Name)
		lost = append(lost, f)
	}
	for batch := range slices.Chunk(lost, record.MaxFindings) {
		n.tell(n.nodes[:3], batch...)
	}
	n.run(time.Second)
	return lost
}

// ended returns a member's word, as of now, that the first cohort lacks only the losses that the ledger names.
func (n *network) ended() *record.LossesEnded {
	prefix := n.first().Prefix
	return &record.LossesEnded{Prefix: prefix, Named: record.NamedLosses(n.UnresolvedLosses(), prefix), Epoch: n.Status().Epoch}
}

func (n *network) say(peers []*node, body record.Body) (refusal error) {
	for _, p := range peers {
		refusal = n.try(record.Sign(n.g.Network, p.identity, body))
	}
	return refusal
}

func TestLossesThatMakeWayEndWhenTMembersLackNoneOfThem(t *testing.T) {
	n := newNetwork(t, 7)
	early := n.ended()
	n.tell(n.nodes[:3], loss(1)) // of a damaged proof, which later members will know nothing of
	lost := n.loseNamed("page", maxCases+50)
	n.expectFiled("after many more", loss(1), true, false)
	if n.reopen(); len(n.spills) != 1 || n.spills[0].count != 51 || n.cases.find(unnamedLosses.Subject()) != nil {
		t.Fatalf("the ledger counts %+v", n.spills.filed())
	}

	early.Named = n.ended().Named
	if err := n.say(n.nodes, early); !errors.Is(err, ErrStale) {
		t.Errorf("words from before the losses: %v", err)
	}
	misled := n.ended()
	misled.Named = record.NamedLosses(append(n.UnresolvedLosses(), record.Filed{Finding: lost[0]}), misled.Prefix)
	if err := n.say(n.nodes, misled); !errors.Is(err, ErrSender) {
		t.Errorf("words that go by a false list: %v", err)
	}
	n.say(n.nodes[:4], n.ended())
	n.say(n.nodes[:4], n.ended())
	n.loseNamed("one more", 1)
	if n.say(n.nodes[3:], n.ended()); len(n.spills) != 1 {
		t.Fatal("four members, or words from before the last loss, have ended them")
	}
	if n.say(n.nodes[:1], n.ended()); len(n.spills) != 0 {
		t.Errorf("after five members, the ledger counts %+v", n.spills.filed())
	}
}

func TestLossesThatMakeWayCanBeAcknowledgedAndTheNextStillCount(t *testing.T) {
	n := newNetwork(t, 7)
	n.loseNamed("page", maxCases+1)
	if err := n.carry(record.Motion{Action: record.Acknowledge, Through: n.Status().Epoch}); err != nil || len(n.openLosses()) != 0 {
		t.Fatalf("%d are open: %v", len(n.openLosses()), err)
	}
	if n.loseNamed("later", 1); len(n.openLosses()) != 1 {
		t.Errorf("%d are open after one more", len(n.openLosses()))
	}
	if n.loseNamed("many later", 2*maxCases); n.spills[0].acknowledged {
		t.Error("losses that came after the vote pass for acknowledged")
	}
	if err := n.tell(n.nodes[:3], findings.LossesUnder(n.first().Prefix)); !errors.Is(err, ErrSender) {
		t.Errorf("members have filed the ledger's own finding: %v", err)
	}
}

func TestOneHalfOfACohortCannotEndTheLossesOfTheOther(t *testing.T) {
	low, high := proof.Prefix{}.Halves()
	quarter, other := low.Halves()
	l := spills{{count: 3, confirmedAt: 9, enders: []proof.Key{{1}}}}
	l.narrow(quarter)
	for i, prefix := range []proof.Prefix{high, quarter, other} {
		if sp := l[i]; len(l) != 3 || sp.prefix != prefix || sp.count != 3 || sp.confirmedAt != 9 || sp.acknowledged || sp.enders != nil {
			t.Errorf("of %d, the one for %v is %+v", len(l), prefix, sp)
		}
	}
}

func TestNoLossSpillsAtLevel4(t *testing.T) {
	n := newNetwork(t, 7, atLevel(record.Level4))
	if n.loseNamed("page", maxCases+1); len(n.spills) > 0 || n.cases.find(unnamedLosses.Subject()) == nil {
		t.Errorf("the ledger counts %+v", n.spills.filed())
	}
}
