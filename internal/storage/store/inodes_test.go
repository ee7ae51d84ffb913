package store_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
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
					if saved != "midway" && got > was*3/4 { // which would need a spare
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
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20, KeepsSpare: true})
	check(r.Maintain(w.Now.Std()))
	r.reopen()
	kept, _ := fragment(w, r)
	r.disk.TakeFreeInodes()
	kept, before := append(kept, fillLastFile(w, r)...), r.Usage().Bytes
	r.persevere()
	r.mustHave(kept...)
	if after := r.Usage().Bytes; after > before*3/4 {
		t.Errorf("%d bytes of %d are still used", after, before)
	}
}

// outOfInodes returns a store with room to spare, whose last file is full, on a disk that makes no other.
func outOfInodes(t *testing.T) (*world, *rig, []commit) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 8 << 20})
	kept := []commit{w.commit("atlas", 1, 8000), w.commit("atlas", 2, 8000)}
	check(errors.Join(r.write(kept[0]), r.write(kept[1])))
	equal(t, "full at first", r.Full(), false)
	r.disk.SetMaxFiles(len(r.disk.Files()))
	return w, r, append(kept, fillLastFile(w, r)...)
}

func TestAStoreWithNoFreeInodesIsFullUntilItHasOne(t *testing.T) {
	w, r, kept := outOfInodes(t)
	plain, order := w.commit("atlas", 3, 1), w.commit("atlas", 3, 8000, keepFrom(3))
	files, mark := r.disk.Files(), r.Mark()
	for range 3 {
		equal(t, "full", r.Full(), true)
		equal(t, "unwritable", r.Health() == store.Unwritable, true)
		wantError(t, r.Admits(plain.Ref().Block, &plain.proposal().Change), store.ErrFull)
		check(r.Admits(order.Ref().Block, &order.proposal().Change))
		check(r.ReserveAdmits(&order.proposal().Change))
	}
	r.disk.SetMaxFiles(len(files) + 1)
	equal(t, "full with one inode", r.Full(), false)
	equal(t, "unwritable with one inode", r.Health() == store.Unwritable, false)
	equal(t, "the files", fmt.Sprint(r.disk.Files()), fmt.Sprint(files))
	equal(t, "the mark", r.Mark(), mark)
	check(r.write(plain))
	r.mustHave(append(kept, plain)...)
}

// cutPowerDuring runs do with the power failing at each write in turn, and at last not at all. It gives verify each store that is left.
func cutPowerDuring(r *rig, prepare func(*rig), do func(*rig) error, verify func(after *rig, finished bool)) {
	for writes, finished := 0, false; !finished; writes++ {
		f := r.fork(func(*storetest.Disk) {})
		prepare(f)
		f.disk.FailAfter(writes)
		err := do(f)
		if finished = err == nil; !finished && writes > 100 {
			r.t.Fatal(err)
		}
		for _, keep := range []int{0, 30, 5000} {
			after := f.fork(func(d *storetest.Disk) { d.Tear(keep) })
			equal(r.t, "the id", after.ID(), r.ID())
			verify(after, finished)
		}
	}
}

func TestAPowerCutWhileAStoreLooksForAFreeInodeLosesNothing(t *testing.T) {
	w, r, kept := outOfInodes(t)
	next := w.commit("atlas", 3, 8000)
	cutPowerDuring(r, func(f *rig) {
		wantError(t, f.write(next), store.ErrFull)
		f.disk.SetMaxFiles(0)
	}, func(f *rig) error {
		if f.Full() {
			return store.ErrFull
		}
		return cmp.Or(f.write(next), f.Sync())
	}, func(after *rig, _ bool) {
		check(after.write(next))
		after.mustHave(append(kept, next)...)
	})
}

func TestAStoreWithNoFreeInodesTakesPartInAHandover(t *testing.T) {
	w, r, kept := outOfInodes(t)
	pending, proven := w.commit("pending", 1, 8000), w.commit("proven", 1, 8000)
	cutPowerDuring(r, func(*rig) {}, func(f *rig) error {
		if err := f.CarryPending(pending.proposal(), pending.data); err != nil {
			return err
		} else if _, err := f.CarryProof(proven.Verified, proven.data); err != nil {
			return err
		}
		return cmp.Or(f.NoteReady(proof.Prefix{}, 7), f.Sync())
	}, func(after *rig, finished bool) {
		after.mustHave(kept...)
		if finished {
			must(after.Bytes(pending.Ref()))
			must(after.Proof(proven.Ref()))
		}
	})
}

func TestHandoversAndNotesLeaveRoomToPruneWithNoFreeInodes(t *testing.T) {
	w, r, _ := outOfInodes(t)
	for i := 0; ; i++ {
		c := w.commit(fmt.Sprint("carried ", i), 1, 500_000)
		if err := r.CarryPending(c.proposal(), c.data); err != nil || i == 5 {
			wantError(t, err, store.ErrFull)
			break
		}
	}
	wantError(t, r.SetNote("note", []byte("value")), store.ErrFull)
	order := w.commit("atlas", 3, 8000, keepFrom(3))
	check(r.Admits(order.Ref().Block, &order.proposal().Change))
	check(r.write(order))
}

// release does to a store what a former member does to drop a copy.
func release(r *rig, c commit) error {
	if err := r.NoteDropped(proof.Prefix{}, 7); err != nil {
		return err
	}
	return cmp.Or(r.Remove(c.Ref()), r.Sync())
}

func TestAStoreWithNoFreeInodesReleasesACopyAndNotesThatFirst(t *testing.T) {
	_, r, kept := outOfInodes(t)
	cutPowerDuring(r, func(*rig) {}, func(f *rig) error { return release(f, kept[0]) }, func(after *rig, finished bool) {
		after.mustHave(kept[1:]...)
		if has := after.has(kept[0]); has && finished || !has && !after.DroppedSince(proof.Prefix{}, 7) {
			t.Errorf("finished: %v; the copy is there: %v", finished, has)
		}
	})
}

func TestAStoreWithNoFreeByteReleasesACopy(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{KeepsSpare: true})
	c := w.commit("atlas", 1, 8000)
	check(errors.Join(r.Maintain(w.Now.Std()), r.write(c), r.Sync()))
	r.disk.TakeFreeBytes()
	r.persevere()
	r.MakeRoomToRemove()
	if err := release(r, c); err != nil {
		t.Error(err)
	}
}

func TestPrunesLeaveRoomForAHandoverWithNoFreeInodes(t *testing.T) {
	w, r, _ := outOfInodes(t)
	seq := uint64(3)
	for r.write(w.commit("atlas", seq, 8000, keepFrom(seq))) == nil && seq < 1000 {
		seq++
	}
	if seq < 200 || seq == 1000 {
		t.Fatalf("the prunes ended at revision %d, and not when they had used their room", seq)
	}
	c := w.commit("carried", 1, 500_000)
	check(r.CarryPending(c.proposal(), c.data))
	check(r.SetNote("note", []byte("value")))
}

func TestAStoreWithNoFreeInodesAdmitsNoWriteThatItCannotKeep(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 64 << 20})
	check(r.write(w.commit("atlas", 1, 8000)))
	r.disk.SetMaxFiles(len(r.disk.Files()))
	for seq := range uint64(1000) {
		c := w.commit(fmt.Sprint("page ", seq), 1, 8000)
		if r.Admits(c.Ref().Block, &c.proposal().Change) != nil {
			return
		}
		if err := r.write(c); err != nil {
			t.Fatalf("write %d was admitted, and then failed: %v", seq, err)
		}
	}
}
