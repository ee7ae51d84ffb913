package client

import (
	"errors"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/proof"
)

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
