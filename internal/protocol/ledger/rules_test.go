package ledger

import (
	"math/rand/v2"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

// Stewards compare this hash after every block, so it must be the same in every build with these rules.
func TestTheRulesDoNotChangeUnderOneVersion(t *testing.T) {
	pinned := map[int]string{4: "2a3964537e90f3efa6263662f9791bfaae445553d809f370238243f594a0a10e"}

	n, dice := newNetwork(t, 12, func(g *proof.Genesis) { g.SeatsPerPeer = 4 }), rand.New(rand.NewPCG(1, 1))
	for range 300 {
		n.stir(dice)
	}
	if got := n.Hash().String(); got != pinned[Rules] {
		t.Errorf("the ledger now ends at %s. If the rules have changed, and a network runs the old ones, raise Rules; then pin this", got)
	}
}
