package proof_test

import (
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
