package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestMemoryIsBoundedAndKeepsWhatIsRead(t *testing.T) {
	const size, limit = 60 << 10, 1 << 20
	m, cohort, data := newMemory(limit, time.Hour), prooftest.New(3, 4).Seat(proof.Prefix{}), make([]byte, size)
	var busiest proof.BlockID
	for i := range 100 {
		p := cohort.Commit(fmt.Sprint("atlas", i/2), uint64(1+i), data)
		if m.keep(p.Proposal.Block(), &Block{Proof: p, Data: data}); i == 0 {
			busiest = p.Proposal.Block()
		}
		if m.recall(busiest) == nil {
			t.Fatalf("after %d other reads, the busiest block is lost", i)
		}
	}
	kept := 0
	for i := range 50 {
		if m.recall(cohort.Propose(fmt.Sprint("atlas", i), 1, nil).Block()) != nil {
			kept++
		}
	}
	if kept != 16 {
		t.Errorf("%d blocks are kept, where 16 fit", kept)
	}
}

func TestACopyWithoutAStampIsFetchedAgainOnceItShouldHaveOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, cohort := newMemory(1<<20, time.Minute), prooftest.New(3, 4).Seat(proof.Prefix{})
		bare, stamped := cohort.Commit("bare", 1, nil), cohort.Commit("stamped", 1, nil)
		stamped.Stamp = new(proof.Stamp)
		m.keep(bare.Proposal.Block(), &Block{Proof: bare})
		m.keep(stamped.Proposal.Block(), &Block{Proof: stamped})
		time.Sleep(2 * time.Minute)
		if m.recall(bare.Proposal.Block()) != nil || m.recall(stamped.Proposal.Block()) == nil {
			t.Error("only the copy with a stamp should still be used")
		}
	})
}
