package proof_test

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestVerifierNoticesTwoEpochsOfOneNumber(t *testing.T) {
	net, forgetful := prooftest.New(3, 4), prooftest.New(3, 4)
	forgetful.Now++
	first, second := net.Seat(proof.Prefix{}).Commit("atlas", 1, nil), forgetful.Seat(proof.Prefix{}).Commit("atlas", 1, nil)
	forged := second.Charter.Anchor.Epoch
	forged.Time++

	v := net.Verifier()
	for range 2 {
		if _, err := v.Verify(first, net.Now); err != nil {
			t.Fatal(err)
		}
	}
	if v.Witness(forged) == nil || v.Equivocation() != nil {
		t.Fatal("one epoch seen twice, or a forged one, passed for an equivocation")
	}
	if _, err := v.Verify(second, net.Now); err != nil || len(v.Equivocation()) != 2 {
		t.Fatalf("after a proof from a second history: %v, and the pair %v", err, v.Equivocation())
	}

	net.Stamp(first)
	if _, err := v.Verify(first, net.Now); err != nil {
		t.Fatal(err)
	}
	other := net.Verifier()
	if err := other.Witness(v.Witnessed()...); err != nil || other.Equivocation() == nil || other.HighestEpoch() != 2 {
		t.Errorf("another verifier was not convinced: %v, highest epoch %d", err, other.HighestEpoch())
	}
}

// A steward that has just started, or a reader with an old genesis, is shown epochs before it knows who has retired.
func TestWhatRetiredStewardsForgeIsForgottenOnceTheyAreKnownToHaveRetired(t *testing.T) {
	n := prooftest.New(3, 4)
	genuine := n.Epoch(proof.Hash{1})[0].Epoch
	s := proof.Succession{From: n.NextTerm(), History: proof.NewTree(n.Epochs).Root()}
	s.Stewards = proof.Council{{Contact: proof.Contact{ID: prooftest.Secret("heir").Key()}}}
	forge := func(number proof.Term) (e proof.SignedEpoch) {
		e.Epoch = proof.Epoch{Network: n.Genesis.Network, Number: number}
		for seat, steward := range n.Stewards[:3] {
			e.Stewards.Add(seat, steward.Sign(e.Hash()))
		}
		return e
	}
	for seat, steward := range n.Stewards[:3] {
		s.Retiring.Add(seat, steward.Sign(s.Digest(n.Genesis.Network)))
	}

	for order, shown := range [][]proof.SignedEpoch{{genuine, forge(1), forge(1 << 60)}, {forge(1 << 60), forge(1)}} {
		v := n.Verifier()
		if err := errors.Join(v.Witness(shown...), v.Follow([]proof.Succession{s}), v.Witness(genuine)); err != nil {
			t.Fatal(err)
		}
		if v.HighestEpoch() != genuine.Number || v.Equivocation() != nil {
			t.Errorf("order %d: the highest epoch is %d, and %d epochs clash", order, v.HighestEpoch(), len(v.Equivocation()))
		}
	}
}
