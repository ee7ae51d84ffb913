package repair

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAProofIsJudgedAgainOnceItHasItsBridges(t *testing.T) {
	w, peers := newClosingWorld(t)
	p := peers[0]
	stamped, bare, straggler := w.commit("atlas", 1, 10), w.commit("diary", 1, 10), w.commit("letter", 1, 10)
	w.Network.Stamp(stamped.proof, straggler.proof)
	history := proof.NewTree(w.Epochs)
	next := proof.Succession{From: w.NextTerm(), History: history.Root(), Stewards: proof.Council{{Contact: proof.Contact{ID: prooftest.Secret("heir").Key()}}}}
	for i, steward := range w.Stewards[:3] {
		next.Retiring.Add(i, steward.Sign(next.Digest(w.Genesis.Network)))
	}
	if err := p.cfg.Verifier.Follow([]proof.Succession{next}); err != nil {
		t.Fatal(err)
	}
	heir := rpctest.NewLink(w.now, time.Minute, func(_ proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply := new(wire.Bridges)
		for _, epoch := range request.(*wire.FetchBridges).Epochs {
			reply.Paths = append(reply.Paths, history.Path(int(epoch)-1))
		}
		return reply, time.Millisecond
	})

	must(p.accept(stamped.proof, stamped.bytes, false))
	must(p.accept(bare.proof, bare.bytes, false))
	if must(p.Review(nil)); len(p.book.Open(findings.Unanchored)) != 2 {
		t.Fatalf("without bridges the findings are %v", p.book.List())
	}
	must(p.Bridge(heir))
	must(p.Review(nil))
	must(p.accept(straggler.proof, straggler.bytes, false))
	for _, r := range []revision{stamped, bare, straggler} {
		if e := must(p.store.Entry(r.ref())); e.Unanchored || e.Stamped != (r.proof.Stamp != nil) {
			t.Errorf("%s is kept as %+v", r.proof.Proposal.Name, e)
		}
	}
	if open, due := p.book.Open(findings.Unanchored), must(p.store.Unstamped(proof.Ref{}, 3)); len(open) > 0 || len(due) != 1 {
		t.Errorf("%d findings are open, and %d proofs wait for a stamp", len(open), len(due))
	}
}
