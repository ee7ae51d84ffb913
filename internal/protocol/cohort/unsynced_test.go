package cohort_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Three such claims make a block Kept, and an add then writes nothing.
func TestWhatAMemberShowsAsHeldSurvivesAPowerCut(t *testing.T) {
	if knownbug.Open(t, "store-1052", "was shown as held") {
		return
	}
	net := prooftest.New(3, 4)
	c, disk := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{})
	m := firstMember(net, c, disk)
	open(t, net, c, m)
	bytes := []byte("maps")
	p := c.Commit("atlas", 1, bytes)
	if _, err := m.Accept(p, bytes); err != nil { // as far as a Publish gets before its sync
		t.Fatal(err)
	}
	head := handle(m, &wire.Query{Block: p.Proposal.Block(), WithProof: true}).(*wire.Head)
	disk.Crash()
	if _, err := disk.Open().Entry(p.Proposal.Ref()); head.Held && err != nil {
		t.Errorf("a revision was shown as held, and after a power cut: %v", err)
	}
}
