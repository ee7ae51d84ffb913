package ledger

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Stewards compare this hash after every block, so it must be the same in every build that runs the level.
// The values are those of 7df0df12.
func TestTheRulesDoNotChangeUnderOneVersion(t *testing.T) {
	const hash, snapshot = "072e6770bcafb76a8a321984779e234aad330472b8e55af49afc601df7b3c15c", "35731fc5d24247c7c2a024fd91a3b4d01ca91be48bc5170ac3dfaf1eac54c520"

	n, dice := newNetwork(t, 12, atLevel(record.Level4), func(g *proof.Genesis) { g.SeatsPerPeer = 4 }), rand.New(rand.NewPCG(1, 1))
	for range 300 {
		n.stir(dice)
	}
	if got := n.Hash().String(); got != hash {
		t.Errorf("a ledger at level 4 now ends at %s; put the change of rules under a test of Level", got)
	}
	if got := fmt.Sprintf("%x", sha256.Sum256(n.Snapshot())); got != snapshot {
		t.Errorf("the snapshot of a ledger at level 4 now hashes to %s; new state belongs in the section of a later level", got)
	}
}
