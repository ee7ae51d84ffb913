package liar

import (
	"errors"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A flood that is refused for a cheaper reason than it is meant to tests nothing.
func TestEachFloodFailsWhereItShould(t *testing.T) {
	net := prooftest.New(5, 7)
	sound := net.Seat(proof.Prefix{}).Commit("atlas", 1, []byte("final"))
	net.Stamp(sound)
	receive := func(a ProofKind, n uint64) error {
		m, err := wire.Decode(wire.Append(nil, a.forge(sound, n)))
		if err == nil {
			_, err = net.Verifier().Verify(&m.(*wire.Publish).Proof, net.Now)
		}
		return err
	}
	if err := receive(Oversized, 0); !errors.Is(err, codec.ErrOversized) || !strings.Contains(err.Error(), "message of") {
		t.Errorf("oversized: %v", err)
	}
	if err := receive(Bloated, 0); !errors.Is(err, codec.ErrOversized) || strings.Contains(err.Error(), "message of") {
		t.Errorf("bloated: %v", err)
	}
	if err := receive(BadSignature, 0); err == nil || !strings.Contains(err.Error(), "a signature is wrong") {
		t.Errorf("bad signature: %v", err)
	}
	if err := receive(Replay, 0); err != nil {
		t.Errorf("replay: %v", err)
	}
}
