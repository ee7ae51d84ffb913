package store_test

import (
	"fmt"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
)

// A history is a block with many revisions, and an order to prune them all.
type history struct {
	length        int64
	oldest, order commit
}

// longHistory returns a store in memory, just opened, that has a history and not yet its order.
func longHistory(t *testing.T, length uint64) (*rig, history) {
	w, r := newWorld(), inMemory(t, store.Options{})
	h := history{int64(length), w.commit("atlas", 1, 0), w.commit("atlas", length+1, 0, keepFrom(length+1))}
	p := *h.oldest.Proof()
	for seq := range length {
		p.Proposal.Revision.Seq = 1 + seq
		check(r.AddUnverified(&p, nil))
	}
	r.reopen()
	return r, h
}

// wholeOrPruned fails unless the store has either all of the history, or only the order. It reports whether the latter.
func (h history) wholeOrPruned(r *rig) bool {
	r.t.Helper()
	want, ordered := h.length, errorOf(r.Order(h.order.Ref().Block)) == nil
	if ordered {
		want = 1
	}
	equal(r.t, fmt.Sprintf("the number of revisions (with the order: %v)", ordered), r.Usage().Revisions, want)
	equal(r.t, "the summary's count", int64(must(r.Summary(proof.Prefix{})).Count), want)
	equal(r.t, "whether the oldest counts as pruned", must(r.Pruned(h.oldest.Ref())), ordered)
	return ordered
}

func TestAPowerCutAtAnyWriteOfALargePruneLeavesAllOfItOrNone(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	r, h := longHistory(t, 30_000) // enough for the index to be saved twice on the way
	writes := 0
	for finished := false; !finished; writes++ {
		f := r.fork(func(*storetest.Disk) {})
		f.disk.FailAfter(writes)
		finished = errorOf(f.AddProof(h.order.Verified, nil)) == nil && f.Sync() == nil && f.SetNote("the disk", []byte("still works")) == nil
		for _, keep := range []int{0, 100, 1 << 20} {
			cut := f.fork(func(d *storetest.Disk) { d.Tear(keep) })
			ordered := h.wholeOrPruned(cut)
			equal(t, "whether a synced order was lost", finished && !ordered, false)
			equal(t, "the id", cut.ID(), r.ID())
			must(cut.AddProof(h.order.Verified, nil))
			equal(t, "being pruned at last", h.wholeOrPruned(cut), true)
		}
	}
	if writes < 5 {
		t.Fatalf("the prune made only %d writes", writes)
	}
}

func TestAnOrderThatTheDiskRefusesPrunesNothing(t *testing.T) {
	t.Parallel()
	r, h := longHistory(t, 1200)
	for name, fault := range map[string]func(*storetest.Disk){
		"full":          func(d *storetest.Disk) { d.SetCapacity(0) },
		"failed writes": func(d *storetest.Disk) { d.FailWrites(syscall.EIO) },
	} {
		t.Run(name, func(t *testing.T) {
			f := r.fork(func(*storetest.Disk) {})
			f.t = t
			fault(f.disk)
			err := errorOf(f.AddProof(h.order.Verified, nil))
			if equal(t, "the order's refusal", err != nil, true); name == "full" {
				wantError(t, err, store.ErrFull)
			}
			equal(t, "being pruned", h.wholeOrPruned(f), false)
			f.disk.SetCapacity(1 << 30)
			f.disk.FailWrites(nil)
			f.reopen()
			equal(t, "being pruned after a restart", h.wholeOrPruned(f), false)
			must(f.AddProof(h.order.Verified, nil))
			equal(t, "being pruned at last", h.wholeOrPruned(f), true)
		})
	}
}

func TestAnOrderThatCouldNotBeSyncedPrunesNothingForGood(t *testing.T) {
	r, h := longHistory(t, 1200)
	r.disk.FailSyncs(syscall.EIO)
	must(r.AddProof(h.order.Verified, nil))
	wantError(t, r.Sync(), syscall.EIO)
	wantError(t, r.settle(), syscall.EIO)
	r.disk.FailSyncs(nil)
	r.open()
	equal(t, "being pruned", h.wholeOrPruned(r), false)
}

// AddUnverified logs the order and drops only its first page, which is where others may come between.
func TestAPruneThatWasLeftHalfDoneIsFinished(t *testing.T) {
	t.Parallel()
	r, h := longHistory(t, 1200)
	for name, then := range map[string]func(*rig){
		"by a restart":   (*rig).reopen,
		"by a replay":    func(f *rig) { check(f.Sync()); f.disk.Crash(); f.open() },
		"by a rebuild":   (*rig).rebuild,
		"by upkeep":      func(f *rig) { check(f.settle()) },
		"by a new offer": func(f *rig) { must(f.AddProof(h.order.Verified, nil)) },
		"before its order is removed": func(f *rig) {
			check(f.Remove(h.order.Ref()))
			equal(f.t, "what is left", f.Usage().Revisions, 0)
			must(f.AddProof(h.order.Verified, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := r.fork(func(*storetest.Disk) {})
			f.t = t
			check(f.AddUnverified(h.order.Proof(), nil))
			equal(t, "whether some are left", f.Usage().Revisions > 1, true)
			wantError(t, errorOf(f.AddProof(h.oldest.Verified, nil)), store.ErrPruned)
			then(f)
			equal(t, "being pruned", h.wholeOrPruned(f), true)
		})
	}
}

func TestAFailedReadOfTheIndexLeavesNoPruneHalfDone(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	r, h := longHistory(t, 1200)
	for first, fired := 0, true; fired; first += 1 + first/16 {
		for _, failures := range []int{1, 3, 1 << 30} {
			f, reads := r.fork(func(*storetest.Disk) {}), 0
			f.disk.FailIndexReads(func() error {
				if reads++; reads > first && reads <= first+failures {
					return syscall.EIO
				}
				return nil
			})
			_, err := f.AddProof(h.order.Verified, nil)
			f.disk.FailIndexReads(nil)
			fired = reads > first
			for range 2 {
				_ = f.settle() // the first step may still report the fault
			}
			equal(t, "whether an order that was taken is gone", !h.wholeOrPruned(f) && err == nil, false)
		}
	}
}

// A rebuild would bring back proofs whose bytes compaction has deleted, and those would pass for losses.
func TestWhatAnEarlierReleasePrunedWithoutTheOrderStaysPruned(t *testing.T) {
	r, h := longHistory(t, 20)
	reached := h.order.Revision()
	reached.Seq = 10
	check(r.PruneWithoutOrder(h.order.Ref().Block, reached))
	id := r.ID()
	r.reopen()
	equal(t, "the number of revisions", r.Usage().Revisions, 11)
	equal(t, "the summary's count", must(r.Summary(proof.Prefix{})).Count, 11)
	wantError(t, errorOf(r.AddProof(h.oldest.Verified, nil)), store.ErrPruned)
	equal(t, "the id", r.ID(), id)
	must(r.AddProof(h.order.Verified, nil))
	equal(t, "being pruned at last", h.wholeOrPruned(r), true)
}

// The vote that has the oldest revision's bytes fills a file, so its proof goes into the next.
func TestARebuildDoesNotMissTheBytesOfWhatAnEarlierReleasePruned(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	oldest, newest := w.commit("atlas", 1, 70_000), w.commit("atlas", 2, 70_000)
	check(r.write(oldest))
	check(r.write(newest))
	check(r.PruneWithoutOrder(newest.Ref().Block, newest.Revision()))
	check(r.settle())
	r.reopen()
	equal(t, "the number of revisions that lack their bytes", r.Usage().Wanted, 0)
	r.rebuild()
	r.mustHave(newest)
	equal(t, "the number of revisions that lack their bytes after a rebuild", r.Usage().Wanted, 0)
}
