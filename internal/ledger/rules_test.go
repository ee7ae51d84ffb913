package ledger

import (
	"math/rand/v2"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

// Stewards compare this hash after every block, so it must be the same in every build with these rules.
func TestTheRulesDoNotChangeUnderOneVersion(t *testing.T) {
	pinned := map[int]string{2: "b9d55ecf5d554b08c84c97235b7065cdc84d3e32b9c890a309e7499e9fd092d7"}

	n, dice := newNetwork(t, 12, func(g *proof.Genesis) { g.SeatsPerPeer = 4 }), rand.New(rand.NewPCG(1, 1))
	for range 300 {
		n.stir(dice)
	}
	if got := n.Hash().String(); got != pinned[Rules] {
		t.Errorf("the ledger now ends at %s. If the rules have changed, and a network runs the old ones, raise Rules; then pin this", got)
	}
}
