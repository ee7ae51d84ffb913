package cohort_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Three such claims make a block Kept, and an add then writes nothing.
func TestWhatAMemberShowsAsHeldSurvivesAPowerCut(t *testing.T) {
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

func TestAnUnsyncedRevisionIsServedAtOnceAndVouchedForAfterUpkeep(t *testing.T) {
	for _, bytesComeLate := range []bool{false, true} {
		net := prooftest.New(3, 4)
		c := net.Seat(proof.Prefix{})
		m := firstMember(net, c, storetest.NewDisk(proof.StoreID{}))
		open(t, net, c, m)
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		now, bytes := time.Unix(1<<30, 0), []byte("maps")
		must(m.Store.Maintain(now)) // so that no save of the index is due
		p := c.Commit("atlas", 1, bytes)
		if bytesComeLate {
			_, err := m.Accept(p, nil)
			must(err)
			must(m.Store.Sync())
		}
		_, err := m.Accept(p, bytes)
		must(err)
		held := func(q wire.Query) bool {
			q.Block = p.Proposal.Block()
			return handle(m, &q).(*wire.Head).Held
		}
		if !held(wire.Query{TakesCaches: true}) || !held(wire.Query{WithProof: true, MaxBytes: 100}) {
			t.Errorf("late bytes %v: a reader is not offered bytes that await their sync", bytesComeLate)
		}
		if held(wire.Query{}) {
			t.Errorf("late bytes %v: the member vouches for what it has not synced", bytesComeLate)
		}
		if must(m.Store.Maintain(now)); !held(wire.Query{}) {
			t.Errorf("late bytes %v: upkeep has left the revision unsynced", bytesComeLate)
		}
	}
}
