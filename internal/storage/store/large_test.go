package store_test

import (
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
)

func TestTheFormatHoldsAHundredTerabytes(t *testing.T) {
	if segments, _ := store.SegmentsFor(20e12); segments > 25_000 {
		t.Errorf("20 TB take %d files", segments)
	}
	if segments, listable := store.SegmentsFor(100e12); !listable {
		t.Errorf("no record can list the %d files of 100 TB", segments)
	}
}

// numbered returns a proof like c's, of the i'th of many blocks. Its signatures do not hold.
func numbered(c commit, i int) *proof.Proof {
	p := *c.Proof()
	p.Proposal.Name, p.Proposal.Revision.Seq = fmt.Sprintf("block %d.", i), uint64(i+1)
	return &p
}

func TestALargeStoreFreesASegmentWithoutAPassOverItsIndex(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	const copies, inSegment = 70_000, 1000
	full, c := inMemory(t, store.Options{}), newWorldOf(5, 7).commit("template", 1, 32)
	big, first := newWorldOf(5, 7).commit("template", 1, 1500), inSegment
	of := func(i int) commit {
		if i/inSegment == 1 {
			return big
		}
		return c
	}
	for i := range copies {
		if check(full.AddUnverified(numbered(of(i), i), of(i).data)); i%inSegment == inSegment-1 {
			check(full.SetNote(fmt.Sprint("note ", i/inSegment), []byte("kept")))
			check(full.AddPending(&numbered(c, copies+i/inSegment).Proposal, c.data))
			check(full.Roll())
		}
	}
	for i := first; i < first+inSegment; i++ {
		if i%10 > 2 {
			check(full.Remove(numbered(big, i).Proposal.Ref()))
		}
	}
	full.reopen()
	for _, damaged := range []bool{false, true} {
		r := full.fork(func(d *storetest.Disk) {
			if damaged && !d.Corrupt([]byte(numbered(big, first+505).Proposal.Name)) { // in a dead record, which ends the skimming
				t.Fatal("found nothing to damage")
			}
		})
		before, steps := r.Usage().Bytes, 0
		for ; r.Usage().Bytes > before-1<<20 && steps < 20; steps++ {
			r.now = r.now.Add(time.Second)
			check(r.Maintain(r.now))
		}
		if steps == 20 || !damaged && steps > 1 {
			t.Errorf("damaged: %v; it took %d steps", damaged, steps)
		}
		r.rebuild()
		for i := first; i < first+inSegment; i += 10 {
			equal(t, "a copy", string(must(r.Bytes(numbered(big, i).Proposal.Ref()))), string(big.data))
		}
		equal(t, "the note", string(must(r.Note("note 1"))), "kept")
		equal(t, "holding the proposal", must(r.Holds(numbered(c, copies+1).Proposal.Ref())), true)
	}
}
