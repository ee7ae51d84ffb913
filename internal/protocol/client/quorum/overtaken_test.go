package quorum_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A put over a tombstone has brought its proof, but not its bytes, to one member when the read begins, and is saved a moment later.
func TestAReadThatMeetsAPutOverATombstoneAsksAgain(t *testing.T) {
	net := prooftest.New(5, 7)
	cohort, data := net.Seat(proof.Prefix{}), []byte("second edition")
	deletion := cohort.Propose("atlas", 1, nil)
	deletion.Deleted = true
	deletion.Sign(net.Owner)
	tombstone, put := cohort.Prove(deletion), cohort.Commit("atlas", 2, data)
	client := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = client.Learn(routeTo(cohort))
	var link *rpctest.Link
	link = rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		shown, held := wire.Copy{Proof: *tombstone}, true
		if link.Now().Sub(net.Now.Std()) > 150*time.Millisecond {
			shown = wire.Copy{Proof: *put, Bytes: data}
		} else if cohort.Charter.Seat(to.ID) == 0 {
			shown, held = wire.Copy{Proof: *put}, false
		}
		if rpc.Is[*wire.Fetch](request) {
			return &shown, hop
		}
		p := &shown.Proof.Proposal
		return &wire.Head{Standing: wire.Standing{Term: cohort.Charter.Term, Open: true}, Revision: p.Revision, Hash: p.Hash(), Size: p.Size, Held: held, Copy: &shown}, hop
	})
	if got, err := client.Read(link, quorum.Read{Block: put.Proposal.Ref().Block}); err != nil || string(got.Bytes) != string(data) {
		t.Errorf("the read gives revision %v (settled: %v) after %v, and %v", got.Revision(), got.Settled, link.Now().Sub(net.Now.Std()), err)
	}
}
