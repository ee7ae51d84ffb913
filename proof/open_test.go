package proof_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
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

func TestAnExportedProofStaysAnchoredWhenItsStewardsAreReplaced(t *testing.T) {
	if knownbug.Open(t, "protocol-479", "the exported proof is now unanchored") {
		return
	}
	n := prooftest.New(5, 7)
	p := n.Seat(proof.Prefix{}).Commit("atlas", 1, nil)
	n.Stamp(p)
	if v, err := n.Verifier().Verify(p, n.Now); err != nil || v.Verdict() != proof.Anchored {
		t.Fatalf("it was not anchored at first: %v", err)
	}
	v, err := replaceStewards(t, n).Verify(p, n.Now)
	if err != nil {
		t.Fatal(err)
	}
	if v.Verdict() != proof.Anchored {
		t.Errorf("the exported proof is now %v", v.Verdict())
	}
}

func TestAnAlteredBridgeIsNoticedWithAGenesisFromBeforeTheChange(t *testing.T) {
	if knownbug.Open(t, "protocol-490", "the altered proof passes") {
		return
	}
	n := prooftest.New(5, 7)
	p := n.Seat(proof.Prefix{}).Commit("atlas", 1, nil)
	n.Stamp(p)
	p.Charter.Anchor.Epoch.Bridge = proof.NewTree(n.Epochs).Path(0)
	p.Charter.Anchor.Epoch.Bridge.Siblings[0][0] ^= 1
	if v, err := n.Verifier().Verify(p, n.Now); err == nil && v.CheckBridges() == nil {
		t.Error("the altered proof passes")
	}
}
