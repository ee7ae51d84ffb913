package proof_test

import (
	"testing"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func (v *vectors) addHorizons() {
	const genesis = "five of seven"
	n := prooftest.New(5, 7)
	n.Closes = true
	c := n.Seat(proof.Prefix{})
	born, block := n.Now, proof.NewBlockID(n.Owner.Key(), "atlas")
	stamped := func(h proof.Horizon) *proof.Proof {
		p := c.Commit("atlas", 1, content)
		n.Horizon = h
		n.Stamp(c.Commit("folio", 1, nil), p)
		return p
	}
	open, closed := proof.Horizon{Prefix: block.Prefix(3), From: c.Charter.Term}, proof.Horizon{Prefix: block.Prefix(3), From: c.Charter.Term + 1}

	v.proof("closing: no stamp", genesis, c.Commit("atlas", 1, content), born, proof.Undated)
	v.proof("closing: no stamp, a year later", genesis, c.Commit("atlas", 1, content), born.Add(year), proof.Undated)
	v.proof("closing: stamped at the horizon", genesis, stamped(open), born.Add(year), proof.Anchored)
	v.proof("closing: stamped under a horizon of 64 bits", genesis, stamped(proof.Horizon{Prefix: block.Prefix(64)}), born, proof.Anchored)
	v.proof("closing: stamped behind the horizon, long before its charter expires", genesis, stamped(closed), born, proof.Unanchored)
	v.proof("closing: with the horizon of other blocks", genesis, stamped(proof.Horizon{Prefix: block.Prefix(3).Sibling()}), born, proof.Invalid)

	early, late := stamped(open), stamped(closed)
	late.Stamp.Horizon.From--
	v.proof("closing: with a horizon that was lowered", genesis, late, born, proof.Invalid)
	late.Stamp.Horizon = early.Stamp.Horizon
	v.proof("closing: with the horizon of an earlier epoch", genesis, late, born, proof.Invalid)

	// Stewards do not see what they stamp, so a forger can put any horizon in its own batch.
	planted := c.Commit("atlas", 1, content)
	batch := proof.NewTree([]proof.Hash{planted.StampLeaf(), open.Leaf()})
	anchor := n.Epoch(proof.BatchLeaf(batch.Root()), closed.Leaf())[0]
	planted.Stamp = &proof.Stamp{Path: batch.Path(0), Anchor: anchor, Horizon: open}
	planted.Stamp.Horizon.Path = batch.Path(1).Join(anchor.Path)
	v.proof("closing: with a horizon from inside the batch", genesis, planted, born, proof.Invalid)

	stripped := stamped(closed)
	stripped.Charter.Closes = false
	stripped.Proposal.Charter = stripped.Charter.Hash()
	stripped.Proposal.Sign(n.Owner)
	stripped.Votes, stripped.Stamp = c.Prove(&stripped.Proposal).Votes, nil
	v.proof("closing: passed off as a charter that only expires", genesis, stripped, born, proof.Invalid)

	n.Now = born.Add(year)
	v.proof("closing: stamped at the horizon, after its charter has expired", genesis, stamped(open), n.Now, proof.Anchored)

	next := proof.Succession{From: n.NextTerm(), History: proof.NewTree(n.Epochs).Root()}
	next.Stewards = proof.Council{{Contact: proof.Contact{ID: prooftest.Secret("heir 0").Key()}}}
	for i, steward := range n.Stewards[:3] {
		next.Retiring.Add(i, steward.Sign(next.Digest(n.Genesis.Network)))
	}
	after := *n.Genesis
	after.Successions = []proof.Succession{next}
	v.genesis("closing: all stewards replaced", &after, true)
	history, bare := proof.NewTree(n.Epochs), c.Commit("atlas", 1, content)
	v.proof("closing: by retired stewards, with no stamp or bridge", "closing: all stewards replaced", bare, born, proof.Unanchored)
	early.Charter.Anchor.Epoch.Bridge = history.Path(0)
	v.proof("closing: by retired stewards, with no bridge for the stamp", "closing: all stewards replaced", early, born, proof.Unanchored)
	early.Stamp.Anchor.Epoch.Bridge = history.Path(int(early.Stamp.Anchor.Epoch.Number) - 1)
	v.proof("closing: by retired stewards, with both bridges", "closing: all stewards replaced", early, born, proof.Anchored)
}

func TestAKnownHorizonSettlesOnlyAnUndatedProof(t *testing.T) {
	n := prooftest.New(5, 7)
	n.Closes = true
	c := n.Seat(proof.Prefix{})
	bare, timely, late := c.Commit("atlas", 1, nil), c.Commit("atlas", 2, nil), c.Commit("atlas", 3, nil)
	n.Stamp(timely)
	n.Horizon.From = c.Charter.Term + 1
	n.Stamp(late)
	for p, want := range map[*proof.Proof][2]proof.Verdict{
		bare: {proof.Anchored, proof.Unanchored}, timely: {proof.Anchored, proof.Anchored}, late: {proof.Unanchored, proof.Unanchored},
	} {
		v, err := n.Verifier().Verify(p, n.Now)
		if got := [2]proof.Verdict{v.Under(c.Charter.Term).Verdict(), v.Under(c.Charter.Term + 1).Verdict()}; err != nil || got != want {
			t.Errorf("revision %v is %v while its term is open and closed (%v), want %v", v.Revision(), got, err, want)
		}
	}
}
