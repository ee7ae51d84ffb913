package ledger

import (
	"math/rand/v2"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

// Stewards compare this hash after every block, so it must be the same in every build with these rules.
func TestTheRulesDoNotChangeUnderOneVersion(t *testing.T) {
	pinned := map[int]string{3: "6754a7c69d030cf4d171e3cbfbd952d2b7056c9c6f74ce3dbb6cf5debe4e9627"}

	n, dice := newNetwork(t, 12, func(g *proof.Genesis) { g.SeatsPerPeer = 4 }), rand.New(rand.NewPCG(1, 1))
	for range 300 {
		n.stir(dice)
	}
	if got := n.Hash().String(); got != pinned[Rules] {
		t.Errorf("the ledger now ends at %s. If the rules have changed, and a network runs the old ones, raise Rules; then pin this", got)
	}
}
