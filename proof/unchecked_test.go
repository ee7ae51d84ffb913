package proof_test

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// replaceStewards returns a verifier that knows that one heir has replaced all the stewards.
func replaceStewards(t *testing.T, n *prooftest.Network) *proof.Verifier {
	next := proof.Succession{From: n.NextTerm(), History: proof.NewTree(n.Epochs).Root()}
	next.Stewards = proof.Council{{Contact: proof.Contact{ID: prooftest.Secret("heir").Key()}}}
	for i, steward := range n.Stewards[:3] {
		next.Retiring.Add(i, steward.Sign(next.Digest(n.Genesis.Network)))
	}
	v := n.Verifier()
	if err := v.Follow([]proof.Succession{next}); err != nil {
		t.Fatal(err)
	}
	return v
}

func TestAnExportedProofIsUncheckedOnceItsStewardsAreReplacedUntilItHasItsBridges(t *testing.T) {
	n := prooftest.New(5, 7)
	n.Closes = true
	cohort := n.Seat(proof.Prefix{})
	p, late := cohort.Commit("atlas", 1, nil), cohort.Commit("atlas", 2, nil)
	n.Stamp(p)
	n.Horizon.From = cohort.Charter.Term + 1
	n.Stamp(late)
	is := func(v *proof.Verifier, p *proof.Proof, verdict proof.Verdict, unchecked bool) {
		t.Helper()
		if got, err := v.Verify(p, n.Now); err != nil || got.Verdict() != verdict || got.Unchecked() != unchecked {
			t.Errorf("it is %v, and unchecked is %v: %v", got.Verdict(), got.Unchecked(), err)
		}
	}
	is(n.Verifier(), p, proof.Anchored, false)
	heirs := replaceStewards(t, n)
	is(heirs, late, proof.Unanchored, false) // which no bridge would change
	for _, e := range p.Epochs() {
		is(heirs, p, proof.Unanchored, true)
		e.Bridge = proof.NewTree(n.Epochs).Path(int(e.Number) - 1)
	}
	is(heirs, p, proof.Anchored, false)
}

func TestABridgeThatTheGenesisIsTooOldToCheckNeverPasses(t *testing.T) {
	n := prooftest.New(5, 7)
	p := n.Seat(proof.Prefix{}).Commit("atlas", 1, nil)
	n.Stamp(p)
	p.Charter.Anchor.Epoch.Bridge = proof.NewTree(n.Epochs).Path(0)
	p.Charter.Anchor.Epoch.Bridge.Siblings[0][0] ^= 1
	if v, err := n.Verifier().Verify(p, n.Now); err != nil || !v.Unchecked() {
		t.Errorf("the altered proof passes: %v", err)
	}
	if v, err := replaceStewards(t, n).Verify(p, n.Now); err != nil || v.CheckBridges() == nil {
		t.Errorf("the altered proof passes with a newer genesis: %v", err)
	}
}

func TestAnAlteredCouncilIsToldFromANewerOne(t *testing.T) {
	n := prooftest.New(5, 7)
	p := n.Seat(proof.Prefix{}).Commit("atlas", 1, nil)
	e := &p.Charter.Anchor.Epoch
	for _, altered := range []bool{true, false} {
		if e.Council = 64; !altered {
			e.Stewards = proof.Quorum{}
			e.Stewards.Add(0, prooftest.Secret("heir").Sign(e.Hash()))
		}
		_, err := n.Verifier().Verify(p, n.Now)
		if unknown, ok := errors.AsType[*proof.UnknownCouncilError](err); !ok || unknown.Altered() != altered || !errors.Is(err, proof.ErrInvalid) {
			t.Errorf("with altered %v: %v", altered, err)
		}
	}
}
