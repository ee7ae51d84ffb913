package store

import (
	"testing"

	"lanternpost.org/lanternpost/proof"
)

func TestTopsAreBoundedAndNeverWrong(t *testing.T) {
	topOf := func(i int) Top {
		block := proof.BlockID{byte(i), byte(i >> 8), byte(i >> 16)}
		return Top{Newest: Entry{Ref: proof.Ref{Block: block, Revision: proof.Revision{Term: 1, Seq: uint64(i + 1)}}, Held: true}}
	}
	tops, found := newTops(), 0
	for i := range 2 * maxTops {
		tops.set(topOf(i).Newest.Block, topOf(i))
	}
	for i := range 2 * maxTops {
		if got, ok := tops.get(topOf(i).Newest.Block); ok && got != topOf(i) {
			t.Fatalf("got %v, want %v", got, topOf(i))
		} else if ok {
			found++
		}
	}
	if found != maxTops {
		t.Errorf("%d are kept, want %d", found, maxTops)
	}
}
