package client

import (
	"testing"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestALogHasAGapUntilAnOrderHasPrunedAllFromBeforeIt(t *testing.T) {
	net := prooftest.New(3, 4)
	first, second := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	old, later := first.Commit("atlas", 1, nil), second.Commit("atlas", 1, nil)
	keeping := func(p *proof.Proof) *proof.Proof {
		order := second.Propose("atlas", 2, nil)
		order.KeepFrom = p.Proposal.Revision
		order.Sign(net.Owner)
		return second.Prove(order)
	}
	open, writtenOff := proof.Gap{From: first.Charter.Term, To: second.Charter.Term}, proof.Gap{To: second.Charter.Term}
	for name, c := range map[string]struct {
		gap              proof.Gap
		listed           []*proof.Proof
		listGap, settled bool
	}{
		"no gap":                           {proof.Gap{}, []*proof.Proof{later, old}, false, true},
		"written in an incomplete term":    {open, []*proof.Proof{later}, true, false},
		"written after a write-off":        {writtenOff, []*proof.Proof{later}, true, true},
		"an old revision is left":          {writtenOff, []*proof.Proof{later, old}, true, true},
		"pruned to a revision that's lost": {writtenOff, []*proof.Proof{keeping(old), later}, true, true},
		"pruned to a later revision":       {writtenOff, []*proof.Proof{keeping(later), later}, false, true},
		"pruned in an incomplete term":     {open, []*proof.Proof{keeping(later), later}, false, true},
	} {
		var proofs []proof.Verified
		for _, p := range c.listed {
			v, err := net.Verifier().Verify(p, net.Now)
			if err != nil {
				t.Fatal(err)
			}
			proofs = append(proofs, v)
		}
		log := newLog(proofs, c.gap, true)
		if newest := log[0]; newest.Gap || newest.Fresh == c.listGap || newest.Settled != c.settled {
			t.Errorf("%s: the newest has gap %v, fresh %v, settled %v", name, newest.Gap, newest.Fresh, newest.Settled)
		}
		for _, b := range log {
			if b.ListGap != c.listGap {
				t.Errorf("%s: revision %v has ListGap %v", name, b.Revision, b.ListGap)
			}
		}
	}
}
