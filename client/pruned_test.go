package client

import (
	"errors"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/proof"
)

func TestAClientRemembersWhatAnOrderHidesUntilItSeesTheCancel(t *testing.T) {
	f, err := floors.Open(filepath.Join(t.TempDir(), "floors"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	c, block := &Client{floors: f}, proof.BlockID{1}
	revision := func(seq uint64) proof.Revision { return proof.Revision{Term: 1, Seq: seq} }
	hides := func(seq uint64) proof.Change { return proof.Change{HideBelow: revision(seq)} }
	for _, step := range []struct {
		seq    uint64
		change proof.Change
		want   proof.Revision
	}{
		{5, hides(4), revision(4)},
		{6, hides(2), revision(4)},
		{7, proof.Change{}, revision(4)},
		{8, proof.Change{Cancels: true}, proof.Revision{}},
		{5, hides(4), proof.Revision{}}, // read again by its number
		{9, hides(2), revision(2)},
	} {
		b := &Block{Proof: new(proof.Proof), Anchored: true}
		b.Proof.Proposal.Change = step.change
		b.Proof.Proposal.Revision = revision(step.seq)
		if err := c.noteOrders(block, b); err != nil {
			t.Fatal(err)
		}
		if got, err := c.knownHiding(block); got != step.want || err != nil {
			t.Errorf("after revision %d, all below %v is hidden, want %v: %v", step.seq, got, step.want, err)
		}
	}
}

func TestAClientRemembersThatAnOrderWasUnanchored(t *testing.T) {
	f, err := floors.Open(filepath.Join(t.TempDir(), "floors"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	c, block := &Client{floors: f}, proof.BlockID{1}
	revision := func(seq uint64) proof.Revision { return proof.Revision{Term: 1, Seq: seq} }
	order := func(keepFrom uint64, anchored bool) *Block {
		b := &Block{Proof: new(proof.Proof), Anchored: anchored}
		b.Proof.Proposal.KeepFrom = revision(keepFrom)
		return b
	}
	if err := c.noteOrders(block, order(2, true), order(3, false)); err != nil {
		t.Fatal(err)
	}
	known, err := c.knownPrunes(block)
	if err != nil {
		t.Fatal(err)
	}
	for seq, want := range map[uint64]struct{ absent, marked bool }{1: {true, false}, 2: {true, true}, 3: {}} {
		if err := known.absence(revision(seq)); errors.Is(err, ErrNoRevision) != want.absent || CaveatOf(err).Unanchored != want.marked {
			t.Errorf("revision %d gives %v, want %+v", seq, err, want)
		}
	}
}
