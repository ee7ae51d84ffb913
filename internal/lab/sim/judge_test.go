package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/proof"
)

// calmWorld has cohorts of seven, and no fault but those that a test makes.
func calmWorld(t *testing.T) *world {
	w := newWorld(6, nil)
	t.Cleanup(w.end)
	w.found()
	return w
}

// saveEverywhere saves a revision that erases those below keepFrom, and returns it with the peers that have its stamp, who include all members.
func (w *world) saveEverywhere(t *testing.T, keepFrom proof.Revision) (*proof.Proposal, []*peer) {
	c, saved := w.clients[0], false
	c.spawn(3*time.Second, func(k *task) {
		saved = c.write(k, w.names[0], false, func(_ *task, q *quorum.Write) { q.Change.KeepFrom = keepFrom })
	})
	if w.runFor(10 * time.Second); !saved {
		t.Fatal("the write is not saved")
	}
	ref := w.truth.saved[len(w.truth.saved)-1]
	members := slices.DeleteFunc(slices.Clone(w.peers), func(p *peer) bool { return !p.entry(ref).Stamped })
	if len(members) < w.genesis.CohortSize || len(w.result.Violations) > 0 {
		t.Fatalf("%d peers have the stamp, after %v", len(members), w.result.Violations)
	}
	record, err := members[0].store.Proposal(ref)
	if err != nil {
		t.Fatal(err)
	}
	return record, members
}

func (w *world) hasViolation(text string) bool {
	return slices.ContainsFunc(w.result.Violations, func(v Violation) bool { return strings.Contains(v.Detail, text) })
}

// A round of release has seen a proposal. By its end the peer has neither that nor anything above it, since its newest proof has rotted.
func TestTheJudgeExcusesADroppedProposalOnlyIfThePeerHadAnOrderThatErasesIt(t *testing.T) {
	for name, c := range map[string]struct {
		isOrder, kept, otherBlock, unproven, rejected bool
	}{
		"the order erases it":         {isOrder: true},
		"the order keeps it":          {isOrder: true, kept: true, rejected: true},
		"it is of another block":      {isOrder: true, otherBlock: true, rejected: true},
		"the peer had only a vote":    {isOrder: true, unproven: true, rejected: true},
		"the rotten proof is a write": {rejected: true},
	} {
		w := calmWorld(t)
		first, _ := w.saveEverywhere(t, proof.Revision{})
		var keepFrom proof.Revision
		if c.isOrder {
			keepFrom = first.Revision
		}
		second, members := w.saveEverywhere(t, keepFrom)
		p, dropped := members[0], *first
		if !c.kept {
			dropped.Revision.Seq--
		}
		if c.otherBlock {
			dropped.Name = "another"
		}
		if c.unproven {
			content, _ := p.store.Bytes(second.Ref())
			if err := p.store.Remove(second.Ref()); err != nil {
				t.Fatal(err)
			} else if err := p.store.AddPending(second, content); err != nil {
				t.Fatal(err)
			}
		}
		if err := p.store.Remove(first.Ref()); err != nil {
			t.Fatal(err)
		}
		p.releasing = &release{charter: &w.ledger.state.Cohort(first.Block()).Charter, pendings: []proof.Proposal{dropped}}
		p.damage(second)
		if p.judgeRelease(p.releasing); w.hasViolation("dropped") != c.rejected {
			t.Errorf("%s, and the judge says %v", name, w.result.Violations)
		}
	}
}

func TestTheJudgeExcusesAClosingWithNoStampOnlyIfOneFaultHasTakenMoreThanF(t *testing.T) {
	for name, c := range map[string]struct {
		rotten, spared int // the other members have dropped their stamps before the fault, and the spared do so after it
		rejected       bool
	}{
		"all rot":          {rotten: 7},
		"the last f+1 rot": {rotten: 3},
		"the last f rot":   {rotten: 2, rejected: true},
		"one is spared":    {rotten: 6, spared: 1, rejected: true},
		"none rots":        {rejected: true},
	} {
		w := calmWorld(t)
		record, members := w.saveEverywhere(t, proof.Revision{})
		drop := func(peers []*peer) {
			for _, p := range peers {
				if err := p.store.Remove(record.Ref()); err != nil {
					t.Fatal(err)
				}
			}
		}
		drop(members[c.rotten+c.spared:])
		after := w.excuseRottenStamps()
		for _, p := range members[:c.rotten] {
			p.damage(record)
		}
		after()
		drop(members[c.rotten : c.rotten+c.spared])
		if w.judgeClosing(record.Ref()); w.hasViolation("was closed before") != c.rejected {
			t.Errorf("%s, and the judge says %v", name, w.result.Violations)
		}
	}
}
