package ledger

import (
	"bytes"
	"errors"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// raise has the stewards take the network to the next level.
func (n *network) raise() {
	n.t.Helper()
	next := n.Level() + 1
	for _, steward := range n.stewards {
		n.send(steward, &record.Vote{Motion: record.Motion{Action: record.RaiseLevel, Level: next}})
	}
	if n.run(0); n.Level() != next {
		n.t.Fatalf("the network is at %+v after a vote for level %d", n.Levels(), next)
	}
}

// reopen replaces the ledger with one restored from its snapshot, and returns the snapshot's format.
func (n *network) reopen() byte {
	n.t.Helper()
	snapshot := n.Snapshot()
	restored, err := Restore(n.g, snapshot)
	if err != nil || restored.Levels() != n.Levels() || !bytes.Equal(restored.Snapshot(), snapshot) {
		n.t.Fatalf("the snapshot at %+v does not restore to the same ledger: %v", n.Levels(), err)
	}
	n.State = restored
	return snapshot[0]
}

func TestTheLevelRisesAtTheNamedEpochAndSurvivesSnapshots(t *testing.T) {
	n := newNetwork(t, 7, atLevel(record.Level4))
	from := n.Status().Epoch + 3
	raise := &record.Vote{Motion: record.Motion{Action: record.RaiseLevel, Level: record.Level5, Through: from}}
	for i, steward := range n.stewards[:3] {
		if format := n.reopen(); format != formatOfLevel4 || n.Levels().Next != 0 {
			t.Fatalf("after %d votes the format is %d, and the levels %+v", i, format, n.Levels())
		}
		if err := n.try(n.sign(steward, raise)); err != nil {
			t.Fatal(err)
		}
	}
	for n.Status().Epoch+1 < from {
		if n.reopen(); n.Levels() != (record.Levels{Now: record.Level4, Next: record.Level5, From: from}) {
			t.Fatalf("at epoch %d the levels are %+v", n.Status().Epoch, n.Levels())
		}
		n.send(n.stewards[0], &record.Stamps{})
		n.run(0)
	}
	if n.reopen(); n.Levels() != (record.Levels{Now: record.Level5, From: from}) {
		t.Errorf("just before epoch %d the levels are %+v", from, n.Levels())
	}
}

func TestTheLevelNeitherFallsNorSkips(t *testing.T) {
	n := newNetwork(t, 7, atLevel(record.Level4))
	vote := func(level record.Level) error {
		return n.try(n.sign(n.stewards[0], &record.Vote{Motion: record.Motion{Action: record.RaiseLevel, Level: level}}))
	}
	if err := vote(6); !errors.Is(err, ErrEvidence) {
		t.Errorf("a vote to skip a level: %v", err)
	}
	n.raise()
	for _, level := range []record.Level{0, 4, 5} {
		if err := vote(level); !errors.Is(err, ErrStale) {
			t.Errorf("a vote for level %d at level 5: %v", level, err)
		}
	}
}

func TestAProgramCountsTheVotesForALevelThatItLacksAndStopsBeforeIt(t *testing.T) {
	n := newNetwork(t, 7)
	for _, steward := range n.stewards[:3] {
		if err := n.Outgrown(); err != nil {
			t.Fatal(err)
		}
		if err := n.try(n.sign(steward, &record.Vote{Motion: record.Motion{Action: record.RaiseLevel, Level: record.NewestLevel + 1}})); err != nil {
			t.Fatal(err)
		}
	}
	if n.reopen(); !errors.Is(n.Outgrown(), record.ErrTooOld) {
		t.Errorf("it would go on at %+v", n.Levels())
	}
	n.Begin(n.now) // as a newer program does, whose checkpoint may reach this one
	if _, err := Restore(n.g, append(n.Snapshot(), "a new section"...)); !errors.Is(err, record.ErrTooOld) {
		t.Errorf("a snapshot of the next level gets %v", err)
	}
}

// raiseFrom has a quorum vote for level 6 from an epoch.
func (n *network) raiseFrom(level record.Level, from proof.Term) error {
	for _, steward := range n.stewards[:3] {
		if err := n.try(n.sign(steward, &record.Vote{Motion: record.Motion{Action: record.RaiseLevel, Level: level, Through: from}})); err != nil {
			return err
		}
	}
	return nil
}

// issueUpTo has epochs issued until that one is the newest.
func (n *network) issueUpTo(epoch proof.Term) {
	for n.Status().Epoch < epoch {
		n.send(n.stewards[0], &record.Stamps{})
		n.run(0)
	}
}

func TestAnotherVoteNamesAnotherEpochForARaise(t *testing.T) {
	n := newNetwork(t, 7, atLevel(record.Level5))
	start := n.Status().Epoch
	for _, step := range []struct{ at, from proof.Term }{{0, 5}, {3, 20}, {7, 12}} { // it is put off, and then brought forward
		n.issueUpTo(start + step.at)
		if err := n.raiseFrom(record.Level6, start+step.from); err != nil {
			t.Fatalf("at epoch %d, a vote for epoch %d gives %v", n.Status().Epoch, start+step.from, err)
		}
		if n.reopen(); n.Levels() != (record.Levels{Now: record.Level5, Next: record.Level6, From: start + step.from}) {
			t.Fatalf("after a vote for epoch %d the levels are %+v", start+step.from, n.Levels())
		}
	}
	if n.issueUpTo(start + 12); n.Levels() != (record.Levels{Now: record.Level6, From: start + 12}) {
		t.Errorf("at epoch %d the levels are %+v", start+12, n.Levels())
	}
}

func TestARaiseCanBePutOffInTheEpochBeforeTheNamedOne(t *testing.T) {
	if !knownbug.Open(t, "stewards-980", "at level 6 already") {
		putOffAtTheLastMoment(t, record.Level6)
	}
}

func TestTheRiseToLevel7ComesWithTheNamedEpoch(t *testing.T) { putOffAtTheLastMoment(t, record.Level7) }

func putOffAtTheLastMoment(t *testing.T, level record.Level) {
	n := newNetwork(t, 7, atLevel(level-1))
	from := n.Status().Epoch + 5
	if err := n.raiseFrom(level, from); err != nil {
		t.Fatal(err)
	}
	n.issueUpTo(from - 1)
	if err := n.raiseFrom(level, from+10); err != nil && n.Status().Epoch < from {
		t.Errorf("at epoch %d, a vote to put off the raise from epoch %d gives: %v", n.Status().Epoch, from, err)
	}
}

func TestFromLevel7ARaiseAtANamedEpochWaitsForAQuorumThatFindsItSafeThen(t *testing.T) {
	n := newNetwork(t, 7)
	from := n.Status().Epoch + 3
	for _, steward := range n.stewards[:3] {
		n.send(steward, &record.Vote{Motion: record.Motion{Action: record.RaiseLevel, Level: record.NewestLevel + 1, Through: from}})
	}
	if n.run(0); n.ConfirmRaise(n.stewards[0], true) != nil {
		t.Fatal("a steward confirms before the epoch")
	}
	for n.Status().Epoch <= from {
		n.send(n.stewards[0], &record.Stamps{})
		n.run(0)
	}
	say := func(steward int, safe, rises bool) {
		t.Helper()
		tx := n.ConfirmRaise(n.stewards[steward], safe)
		if tx == nil {
			t.Fatalf("the steward has nothing to say at %+v", n.Levels())
		}
		if err := n.try(tx); err != nil || n.Rising() != rises || n.ConfirmRaise(n.stewards[steward], safe) != nil {
			t.Fatalf("the levels are %+v, and the motions %+v: %v", n.Levels(), n.Motions(), err)
		}
		n.reopen()
	}
	say(0, true, false)
	say(1, true, false)
	say(1, false, false)
	say(2, true, false)
	n.run(n.g.Timing.Lease.Std()) // in which steward 0 has stopped
	say(1, true, false)
	say(2, true, false)
	say(3, true, true)
}
