package cohort

import (
	"testing"

	"lanternpost.org/lanternpost/proof"
)

func TestVotesMayBeOutOfTurnOnlyUntilAHigherOneLeaves(t *testing.T) {
	at := func(seq uint64, content byte) proof.Ref {
		return proof.Ref{Revision: proof.Revision{Term: 1, Seq: seq}, Hash: proof.Hash{content}}
	}
	var s shard
	expect := func(ref proof.Ref, want bool) {
		t.Helper()
		if s.fits(ref) != want {
			t.Errorf("%v fits: %v, want %v", ref.Revision, !want, want)
		}
	}
	s.begin(at(30, 'a'), at(10, 'a').Revision)
	expect(at(10, 'b'), false) // voted long ago
	expect(at(30, 'b'), false) // two proposals at one revision
	expect(at(20, 'a'), true)

	s.begin(at(20, 'a'), at(30, 'a').Revision)
	s.end(at(30, 'a'))
	expect(at(25, 'a'), false) // 30 may be proven by now

	s.end(at(20, 'a'))
	if len(s.unsent) != 0 {
		t.Error("a block with no votes under way is remembered")
	}
}
