package ledger

import (
	"math/rand/v2"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

// Stewards compare this hash after every block, so it must be the same in every build with these rules.
func TestTheRulesDoNotChangeUnderOneVersion(t *testing.T) {
	pinned := map[int]string{2: "48ddb465e96b86b30db1efbb671327186ac4b901ed847408f48decdc4d41b9b1"}

	n, dice := newNetwork(t, 12, func(g *proof.Genesis) { g.SeatsPerPeer = 4 }), rand.New(rand.NewPCG(1, 1))
	for range 300 {
		n.stir(dice)
	}
	if got := n.Hash().String(); got != pinned[Rules] {
		t.Errorf("the ledger now ends at %s. If the rules have changed, and a network runs the old ones, raise Rules; then pin this", got)
	}
}
