package store_test

import (
	"errors"
	"fmt"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
)

// persevere is settle for a peer, which goes on after an error. It reports whether the power has lasted.
func (r *rig) persevere() bool {
	for range 5 {
		if errors.Is(r.settle(), storetest.ErrCrashed) {
			return false
		}
	}
	return true
}

// fillLastFile writes until a new file is needed, on a disk that makes none.
func fillLastFile(w *world, r *rig) (kept []commit) {
	for {
		c := w.commit(fmt.Sprint("filler ", len(kept)), 1, 8000)
		if err := r.write(c); err != nil {
			wantError(r.t, err, store.ErrFull)
			check(r.Sync())
			return kept
		}
		kept = append(kept, c)
	}
}

// Neither a file of the log nor a saved index can be made, the last file is full, and every file holds something.
func TestCrashAtAnyPointOfCompactionWithNoFreeInodesLosesNothing(t *testing.T) {
	slow.Test(t)
	for _, saved := range []string{"never", "midway", "last"} {
		t.Run("the index was saved "+saved, func(t *testing.T) {
			t.Parallel()
			w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
			if saved == "midway" { // and the file in which it ends is the emptiest
				for i := range 18 {
					if i == 10 {
						r.reopen()
					}
					c := w.commit(fmt.Sprint("early ", i), 1, 8000)
					check(errors.Join(r.write(c), r.Remove(c.Ref())))
				}
			}
			kept, _ := fragment(w, r)
			if saved == "last" {
				r.reopen()
			}
			r.disk.SetMaxFiles(len(r.disk.Files()))
			kept = append(kept, fillLastFile(w, r)...)
			for writes, finished := 0, false; !finished; writes++ {
				f := r.fork(func(*storetest.Disk) {})
				f.disk.FailAfter(writes)
				finished = f.persevere()
				for _, keep := range []int{0, 5000} {
					after := f.fork(func(d *storetest.Disk) { d.Tear(keep) })
					after.mustHave(kept...)
					equal(t, "the id", after.ID(), r.ID())
					equal(t, "the note", string(must(after.Note("note"))), "value")
				}
				if got, was := f.Usage().Bytes, r.Usage().Bytes; finished {
					if saved != "midway" && got > was*3/4 { // see store-100
						t.Errorf("%d bytes of %d are still used", got, was)
					}
					f.disk.FailAfter(1 << 20)
					f.persevere()
					equal(t, "the size after more tries", f.Usage().Bytes, got)
				}
			}
		})
	}
}

func TestAnOrderToPruneFreesSpaceThoughTheLastFileIsFullAndNoOtherCanBeMade(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	for seq := range uint64(36) {
		check(r.write(w.commit("atlas", seq+1, 8000)))
	}
	r.disk.SetMaxFiles(len(r.disk.Files()))
	kept, before, id := fillLastFile(w, r), r.Usage().Bytes, r.ID()
	order := w.commit("atlas", 37, 8000, keepFrom(37))
	check(r.write(order))
	r.persevere()
	if after := r.Usage().Bytes; after > before/2 {
		t.Errorf("%d bytes of %d are still used", after, before)
	}
	r.disk.Crash()
	r.open()
	r.mustHave(append(kept, order)...)
	equal(t, "the id", r.ID(), id)
	equal(t, "revisions", int(r.Usage().Revisions), len(kept)+1)
}

// The index was last saved when the store was empty.
func TestFilesWrittenSinceTheIndexWasSavedAreFreedWithNoFreeInodes(t *testing.T) {
	if knownbug.Open(t, "store-100") {
		return
	}
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	r.reopen()
	kept, _ := fragment(w, r)
	r.disk.SetMaxFiles(len(r.disk.Files()))
	kept, before := append(kept, fillLastFile(w, r)...), r.Usage().Bytes
	r.persevere()
	r.mustHave(kept...)
	if after := r.Usage().Bytes; after > before*3/4 {
		t.Errorf("%d bytes of %d are still used", after, before)
	}
}
