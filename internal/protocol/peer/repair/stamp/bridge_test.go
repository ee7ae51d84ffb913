package stamp_test

import (
	"testing"
	"time"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAProofIsJudgedAgainOnceItHasItsBridges(t *testing.T) {
	w, peers := newClosingWorld(t)
	p := peers[0]
	stamped, bare, straggler := w.Commit("atlas", 1, 10), w.Commit("diary", 1, 10), w.Commit("letter", 1, 10)
	w.Network.Stamp(stamped.Proof, straggler.Proof)
	history := proof.NewTree(w.Epochs)
	next := proof.Succession{From: w.NextTerm(), History: history.Root(), Stewards: proof.Council{{Contact: proof.Contact{ID: prooftest.Secret("heir").Key()}}}}
	for i, steward := range w.Stewards[:3] {
		next.Retiring.Add(i, steward.Sign(next.Digest(w.Genesis.Network)))
	}
	if err := p.Config.Verifier.Follow([]proof.Succession{next}); err != nil {
		t.Fatal(err)
	}
	heir := rpctest.NewLink(w.Clock, time.Minute, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply := new(wire.Bridges)
		for _, epoch := range request.(*wire.FetchBridges).Epochs {
			reply.Paths = append(reply.Paths, history.Path(int(epoch)-1))
		}
		return reply, time.Millisecond
	})

	Must(p.Take(stamped.Proof, stamped.Bytes, false))
	Must(p.Take(bare.Proof, bare.Bytes, false))
	if Must(p.Review(nil)); len(p.Book.Open(findings.Unanchored)) != 2 {
		t.Fatalf("without bridges the findings are %v", p.Book.List())
	}
	Must(p.Bridge(heir))
	Must(p.Review(nil))
	Must(p.Take(straggler.Proof, straggler.Bytes, false))
	for _, r := range []Revision{stamped, bare, straggler} {
		if e := Must(p.Store.Entry(r.Ref())); e.Unanchored || e.Stamped != (r.Proof.Stamp != nil) {
			t.Errorf("%s is kept as %+v", r.Proof.Proposal.Name, e)
		}
	}
	if open, due := p.Book.Open(findings.Unanchored), Must(p.Store.Unstamped(proof.Ref{}, 3)); len(open) > 0 || len(due) != 1 {
		t.Errorf("%d findings are open, and %d proofs wait for a stamp", len(open), len(due))
	}
}
