package ledger

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// stampedProof commits under today's cohort, and has the proof stamped in a batch.
func (n *network) stampedProof() *proof.Proof {
	p := n.commit(n.Cohort(atlas), "map", 0, 1, 2, 3, 4)
	leaves := make([]proof.Hash, 4096)
	leaves[0] = p.StampLeaf()
	batch := proof.NewTree(leaves)
	n.Begin(n.now)
	if err := n.Apply(n.checked(n.sign(n.stewards[0], &record.Stamps{Root: batch.Root()}))); err != nil {
		n.t.Fatal(err)
	}
	out := n.End()
	n.note(out)
	p.Stamp = &proof.Stamp{Path: batch.Path(0), Anchor: n.anchor(out.Epoch.Number, out.Stamps[0].Path)}
	p.Stamp.Horizon = out.Horizons.Prove([]proof.BlockID{atlas})[0]
	return p
}

func TestFirstDaysProofVerifiesAfterAYearAtNoGreaterCost(t *testing.T) {
	slow.EvenIfShort(t)
	const peers = 13 // in one cohort, so that no path grows because charters shared an epoch
	n := newNetwork(t, peers, public, func(g *proof.Genesis) { g.SeatsPerPeer = 1 })
	dice, present := rand.New(rand.NewPCG(1, 1)), slices.Clone(n.nodes)
	hour, replaced := 0, 0
	rotate := func(hours int) {
		for range hours {
			for hour++; replaced < hour*peers/20; replaced++ {
				i := dice.IntN(peers)
				n.leave(present[i])
				present[i] = n.join("", 0)
			}
			n.shirking = hour%24 != 0 // shares of randomness would take most of the test's time
			n.run(59 * time.Minute)
			n.send(n.stewards[hour%4], &record.Stamps{Root: proof.Hash{byte(hour)}})
			n.run(time.Minute)
		}
	}
	rotate(12)
	first := n.stampedProof()
	rotate(364 * 24)
	recent := n.stampedProof()
	rotate(24)

	for _, m := range first.Charter.Members {
		if len(n.Seats(m.ID)) > 0 {
			t.Fatal("a first day's signer still has a seat")
		}
	}
	cost := func(p *proof.Proof) (size, signatures int) {
		file, _ := p.MarshalBinary()
		g, err := proof.ParseGenesis(n.g.File())
		if err != nil || p.UnmarshalBinary(file) != nil {
			t.Fatal("the genesis or the proof does not parse", err)
		}
		if v, err := proof.NewVerifier(g, 1).Verify(p, n.now); v.Verdict() != proof.Anchored || !v.Stamped() {
			t.Fatalf("the proof of term %d is %v: %v", p.Charter.Term, v.Verdict(), err)
		}
		signatures = 1 // the writer's
		for _, q := range []proof.Quorum{p.Votes, p.Charter.Anchor.Epoch.Stewards, p.Stamp.Anchor.Epoch.Stewards} {
			signatures += bits.OnesCount16(q.Signers)
		}
		return len(file), signatures
	}
	oldSize, oldSignatures := cost(first)
	newSize, newSignatures := cost(recent)
	t.Logf("after %d epochs: a year old, %d bytes and %d signatures; a day old, %d and %d",
		len(n.epochs), oldSize, oldSignatures, newSize, newSignatures)
	if oldSize > newSize || oldSignatures > newSignatures || oldSize > 4<<10 {
		t.Error("the old proof costs more")
	}
}
