package ledger

import (
	"math/rand/v2"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

// Stewards compare this hash after every block, so it must be the same in every build with these rules.
func TestTheRulesDoNotChangeUnderOneVersion(t *testing.T) {
	pinned := map[int]string{4: "57d0ebeeba16cb4f9224bd7d15bd88e97f4f726613c7050fe326be9da9ecf85c"}

	n, dice := newNetwork(t, 12, func(g *proof.Genesis) { g.SeatsPerPeer = 4 }), rand.New(rand.NewPCG(1, 1))
	for range 300 {
		n.stir(dice)
	}
	if got := n.Hash().String(); got != pinned[Rules] {
		t.Errorf("the ledger now ends at %s. If the rules have changed, and a network runs the old ones, raise Rules; then pin this", got)
	}
}
