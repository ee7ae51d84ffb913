package client

import (
	"errors"
	"testing"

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
