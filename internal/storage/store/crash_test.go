package store_test

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
)

func TestWriteTornAtAnyOffsetLosesNothingSynced(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	w, r := newWorld(), inMemory(t, store.Options{})
	saved, torn, next := w.commit("saved", 1, 200), w.commit("torn", 1, 200), w.commit("next", 1, 200)
	check(r.write(saved))
	before := r.Usage().Bytes
	check(r.Sync())
	check(r.write(torn))
	unsynced := int(r.Usage().Bytes - before)
	for keep := 0; keep <= unsynced; keep++ {
		f := r.fork(func(d *storetest.Disk) { d.Tear(keep) })
		equal(t, "the last write's survival", f.has(torn), keep == unsynced)
		check(f.write(next))
		f.rebuild()
		f.mustHave(saved, next)
		equal(t, "the id", f.ID(), r.ID())
	}
}

// fragment fills several segments, and leaves a third of what is in them.
func fragment(w *world, r *rig) (kept, removed []commit) {
	check(r.SetNote("note", []byte("value")))
	for i := range 36 {
		c := w.commit(fmt.Sprint(i), 1, 8000)
		check(r.write(c))
		if i%2 == 0 {
			c = w.stamped(c)
			check(r.SetStamp(c.Ref(), c.Proof().Stamp))
		}
		if i%3 == 0 {
			kept = append(kept, c)
		} else {
			removed = append(removed, c)
		}
	}
	for _, c := range removed {
		check(r.Remove(c.Ref()))
	}
	check(r.Sync())
	return kept, removed
}

func TestCrashAtAnyPointOfCompactionLosesNothing(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	kept, _ := fragment(w, r)
	writes := 0
	for finished := false; !finished; writes++ {
		for _, keep := range []int{0, 5000, 1 << 20} {
			f := r.fork(func(*storetest.Disk) {})
			f.disk.FailAfter(writes)
			finished = f.settle() == nil
			f.disk.Tear(keep)

			rebuilt := f.fork((*storetest.Disk).LoseIndex)
			rebuilt.mustHave(kept...)
			equal(t, "the id after a rebuild", rebuilt.ID(), r.ID())

			f.open()
			check(f.settle())
			f.mustHave(kept...)
			equal(t, "the id", f.ID(), r.ID())
			equal(t, "the note", string(must(f.Note("note"))), "value")
			equal(t, "revisions", int(f.Usage().Revisions), len(kept))
			if got, was := f.Usage().Bytes, r.Usage().Bytes; got > was*2/3 {
				t.Fatalf("after a crash at write %d, %d bytes of %d are still used", writes, got, was)
			}
		}
	}
	if writes < len(kept) {
		t.Fatalf("compaction made only %d writes", writes)
	}
}

func TestFailedSyncIsNeverRetriedAsSuccess(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	saved, doubtful := w.commit("saved", 1, 100), w.commit("doubtful", 1, 100)
	check(r.write(saved))
	check(r.Sync())
	check(r.write(doubtful))
	r.disk.FailSyncs(syscall.EIO)
	wantError(t, r.Sync(), seglog.ErrSync)
	r.disk.FailSyncs(nil)
	r.now = w.Now.Std()
	wantError(t, r.settle(), seglog.ErrSync)
	wantError(t, r.Sync(), seglog.ErrSync)
	wantError(t, r.write(w.commit("later", 1, 100)), seglog.ErrSync)

	r.startAnew() // with the system's cache intact
	r.mustHave(saved)
	wantError(t, errorOf(r.Entry(doubtful.Ref())), store.ErrNotFound)
}

// fill writes until the store is full.
func fill(w *world, r *rig) (commits []commit) {
	for {
		c := w.commit(fmt.Sprint(w.random.Uint64()), 1, 20_000)
		err := r.AddPending(c.proposal(), c.data)
		if errors.Is(err, store.ErrFull) {
			equal(r.t, "the top of a refused block", must(r.Top(c.Ref().Block)), store.Top{})
			return commits
		}
		check(err)
		must(r.AddProof(c.Verified, nil)) // there is always room to finish a write
		commits = append(commits, c)
	}
}

func fullStoreRecovers(t *testing.T, w *world, r *rig, limit int64) {
	commits := fill(w, r)
	check(r.Sync())
	r.reopen()
	r.mustHave(commits...)
	if used := r.Usage().Bytes; used > limit || used < limit*3/4 {
		t.Fatalf("full at %d bytes of %d", used, limit)
	}
	var kept []commit
	for i, c := range commits {
		if i%4 == 0 {
			check(r.Remove(c.Ref()))
		} else {
			kept = append(kept, c)
		}
	}
	check(r.settle())
	if more := fill(w, r); len(more) < len(commits)/10 {
		t.Fatalf("removing a quarter of %d blocks made room for %d", len(commits), len(more))
	}
	r.mustHave(kept...)
}

func TestStoreAtItsLimitRefusesCleanlyUntilRoomReturns(t *testing.T) {
	const limit = 4 << 20
	onBoth(t, store.Options{MaxBytes: limit}, func(t *testing.T, w *world, r *rig) { fullStoreRecovers(t, w, r, limit) })
}

func TestNearlyFullDiskIsCompacted(t *testing.T) {
	const limit = 4 << 20
	r := inMemory(t, store.Options{}).fork(func(d *storetest.Disk) { d.SetCapacity(limit) })
	fullStoreRecovers(t, newWorld(), r, limit)
}

func TestDiskFilledByOthersStillServesAndRestarts(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	saved, refused, id := w.commit("saved", 1, 5000), w.commit("refused", 1, 5000), r.ID()
	check(r.write(saved))
	r.disk.SetCapacity(r.Usage().Bytes + 1000) // the next write gets part of the way
	wantError(t, r.write(refused), store.ErrFull)
	r.disk.SetCapacity(0)
	r.rebuild()
	r.mustHave(saved)
	wantError(t, r.write(refused), store.ErrFull)

	r.disk.SetCapacity(1 << 30)
	check(r.write(refused))
	r.reopen()
	r.mustHave(saved, refused)
	equal(t, "the id", r.ID(), id)
}

const childEnv = "STORE_TEST_CHILD_DIR"

var childOptions = store.Options{MaxBytes: 16 << 20}

// numbered returns the same commit in every process.
func (w *world) numbered(i int) commit {
	w.random.Seed([32]byte{byte(i), byte(i >> 8)})
	return w.commit(strconv.Itoa(i), 1, 1000+i%7*3000+i%40/39*60_000)
}

// writeForEver keeps every fourth commit, and prints its number once it is synced.
func writeForEver(dir string) {
	w, r := newWorld(), &rig{dir: dir, options: childOptions}
	r.open()
	go func() {
		for {
			check(r.settle())
		}
	}()
	for i := must(strconv.Atoi(os.Getenv("FROM"))); ; i++ {
		c := w.numbered(i)
		if check(r.write(c)); i%4 != 0 {
			check(r.Remove(c.Ref()))
			continue
		}
		check(r.Sync())
		fmt.Println(i)
	}
}

func TestKilledProcessLosesNothingSynced(t *testing.T) {
	slow.EvenIfShort(t)
	if dir := os.Getenv(childEnv); dir != "" {
		writeForEver(dir)
	}
	t.Parallel()
	w, r := newWorld(), onDisk(t, childOptions)
	id, next := r.ID(), 0
	var saved []commit
	for round := range 8 {
		check(r.Close())
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.Stderr = append(os.Environ(), childEnv+"="+r.dir, fmt.Sprint("FROM=", next)), os.Stderr
		lines := bufio.NewScanner(must(child.StdoutPipe()))
		check(child.Start())
		acknowledged := 0
		for ; lines.Scan(); acknowledged++ {
			if acknowledged == 5+3*round {
				if _, err := store.Open(r.dir, childOptions); err == nil {
					t.Error("two processes have the store open")
				}
				check(child.Process.Kill())
			}
			i := must(strconv.Atoi(lines.Text()))
			saved, next = append(saved, w.numbered(i)), i+1
		}
		if err := child.Wait(); acknowledged <= 5+3*round {
			t.Fatalf("the child ended by itself: %v", err)
		}
		r.open()
		r.mustHave(saved...)
		equal(t, "the id", r.ID(), id)
		equal(t, "the summary's count", int64(must(r.Summary(proof.Prefix{})).Count), r.Usage().Revisions)
	}
}

// The log cuts off what a failed sync has left in doubt, and with it the copies that compaction has just made.
func TestAFailedSyncDuringCompactionIsNotTakenForDamage(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	kept, _ := fragment(w, r)
	id := r.ID()
	r.reopen() // so that compaction can begin without a sync
	for range 3 {
		check(r.write(w.commit(fmt.Sprint(w.random.Uint64()), 1, 8000)))
	}
	r.disk.ForgetWhatSyncsFail()
	r.disk.FailSyncs(syscall.EIO)
	wantError(t, r.settle(), seglog.ErrSync)
	equal(t, "being full", r.Full(), true)
	for _, c := range kept {
		wantError(t, errorOf(r.Proof(c.Ref())), seglog.ErrSync)
	}
	r.disk.FailSyncs(nil)
	r.startAnew()
	r.mustHave(kept...)
	equal(t, "the id", r.ID(), id)
	equal(t, "a count of the damage", r.Recoveries(), 0)
}

func TestAStoreWhoseDiskRefusesWritesIsFullUntilItTakesThemAgain(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	c := w.commit("atlas", 1, 100)
	r.disk.FailWrites(syscall.EROFS)
	wantError(t, r.write(c), syscall.EROFS)
	equal(t, "being full and unwritable", r.Full() && r.Health() == store.Unwritable, true)
	wantError(t, r.Admits(c.Ref().Block, &c.proposal().Change), store.ErrFull)
	r.disk.FailWrites(nil)
	equal(t, "being full or unwritable", r.Full() || r.Health() == store.Unwritable, false)
	check(r.write(c))
	r.rebuild()
	r.mustHave(c)
}

func TestABackupThatCannotSaveItsNewIDIsCaughtAgain(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	backup := r.disk.Snapshot()
	check(r.write(w.commit("atlas", 1, 100)))
	check(r.Sync())
	backup.SetCapacity(0)
	for range 2 {
		s := must(backup.OpenWith(store.Options{Reached: r.Mark()}))
		if s.ID() == r.ID() || s.SavedID() != r.ID() || s.Mark() >= r.Mark() {
			t.Fatalf("the backup has the id %v, has saved %v, and is at %d of %d", s.ID(), s.SavedID(), s.Mark(), r.Mark())
		}
	}
}
