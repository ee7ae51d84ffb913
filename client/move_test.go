package client

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A liar shows a proof from after the gap, and no bytes. So the revision from before it would come out on top.
func TestAnUnsavedRevisionDoesNotHideAGapFromAMove(t *testing.T) {
	net := prooftest.New(5, 7)
	history := []*Remnant{{Gap: true}, {Unsaved: true}}
	for _, r := range history {
		v, err := net.Verifier().Verify(net.Seat(proof.Prefix{}).Commit("letter", 1, []byte("text")), net.Now)
		if r.Verified = v; err != nil {
			t.Fatal(err)
		}
	}
	if err := (MoveOptions{}).check(history); !errors.Is(err, ErrGap) {
		t.Errorf("got %v, want ErrGap", err)
	}
}

// A writer chooses its revision's number, which may be too large for an id.
func TestAMovesMarkNeverPutsTwoRevisionsInTheWrongOrder(t *testing.T) {
	var places []place
	lastHonest := uint64(time.Duration(proof.PublicTiming().Charter).Microseconds())
	for _, term := range []proof.Term{1, 2, 1<<22 - 1, 1 << 22, 1<<22 + 1, 1 << 40, 1 << 63} {
		for _, seq := range []uint64{1, 2, lastHonest, 1<<seqBits - 1, 1 << seqBits, 1<<seqBits + 1, 1 << 63} {
			revision := proof.Revision{Term: term, Seq: seq}
			at := placeOfRef(proof.Ref{Revision: revision, Hash: proof.ContentRoot([]byte(revision.String()))})
			if term < 1<<22 && seq <= lastHonest && at&inexact != 0 {
				t.Errorf("the ordinary revision %v does not fit", revision)
			}
			for _, older := range places {
				if order := at.compare(older); at == older || order < 0 || order == 0 && at&older&inexact == 0 {
					t.Errorf("%v has the place %x, and an older revision has %x", revision, at, older)
				}
			}
			places = append(places, at)

			id := newMark(proof.Hash{1}, plainSeal, at, trace{1, 2, 3}, nil)
			if got, ok := placeIn(id, proof.Hash{1}); !ok || got != at || traceIn(id) != (trace{1, 2, 3}) {
				t.Errorf("the id %x does not show the place %x", id, at)
			}
			if _, ok := placeIn(id, proof.Hash{2}); ok {
				t.Errorf("the id %x passes for that of a move from another network", id)
			}
		}
	}
}

// Two copies of one revision can differ in only two bytes of their ids, and writes with the same id and content pass for one.
func TestAMoveNeverUsesAnIDThatIsInTheLog(t *testing.T) {
	taken := make(map[proof.WriteID]bool)
	for range 4000 {
		id := newMark(proof.Hash{1}, plainSeal, 1, trace{}, taken)
		if _, sealed := placeIn(id, proof.Hash{1}); taken[id] || !sealed {
			t.Fatalf("the id %x is taken, or has no seal", id)
		}
		taken[id] = true
	}
}
