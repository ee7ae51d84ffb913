package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// One file of the log is emptied while the store is closed. The saved index is whole, and has its own copy of the charter.
func TestAnEmptiedSegmentCostsOnlyTheRevisionsThatWereInIt(t *testing.T) {
	w, r := newWorld(), onDisk(t, store.Options{MaxBytes: 64 << 20})
	var inFirst, elsewhere []commit
	for i := range 400 {
		c := w.stamped(w.commit(fmt.Sprint("block ", i), 1, 64<<10))
		must(r.AddProof(c.Verified, c.data))
		if len(r.segments()) == 1 {
			inFirst = append(inFirst, c)
		} else {
			elsewhere = append(elsewhere, c)
		}
	}
	check(r.Close())
	segments := r.segments()
	check(os.Truncate(segments[0], 0))
	r.open()

	served := 0
	for _, c := range elsewhere {
		if r.has(c) {
			served++
		}
	}
	check(r.settle())
	if served < len(elsewhere)-1 {
		t.Errorf("1 of %d segments was emptied, with %d revisions in it. Of the %d in the intact segments only %d are served, and after upkeep the store takes %d kB",
			len(segments), len(inFirst), len(elsewhere), served, r.Usage().Bytes/1000)
	}
}

// A file of the log is missing at one start, as after a copy that was cut short. Its owner then puts it back.
func TestASegmentThatIsPutBackIsReadAndNotDeleted(t *testing.T) {
	w, r := newWorld(), onDisk(t, store.Options{MaxBytes: 64 << 20})
	for i := range 200 {
		c := w.commit(fmt.Sprint("block ", i), 1, 64<<10)
		must(r.AddProof(c.Verified, c.data))
	}
	check(r.Close())
	segment, aside := r.segments()[2], filepath.Join(t.TempDir(), "aside")
	check(os.Rename(segment, aside))
	r.open()
	check(r.Close())

	check(os.Rename(aside, segment))
	r.open()
	check(r.settle())
	if _, err := os.Stat(segment); r.Usage().Revisions != 200 {
		t.Errorf("the store has %d of its 200 revisions; the file that was put back: %v", r.Usage().Revisions, err)
	}
}

// A halfwayFolder creates a file and then fails, as when the disk drops out before the folder is synced.
type halfwayFolder struct {
	*disk.Folder
	failing *bool
}

func (f halfwayFolder) Open(name string) (seglog.File, int64, error) {
	file, size, err := f.Folder.Open(name)
	if err == nil && *f.failing {
		return nil, 0, errors.Join(syscall.EIO, file.Close())
	}
	return file, size, err
}

func TestAFileThatWasHalfCreatedDoesNotKeepTheStoreFromOpening(t *testing.T) {
	w, failing := newWorld(), false
	r := &rig{t: t, options: store.Options{MaxBytes: 2 << 20}, dir: t.TempDir()}
	r.Store = must(store.OpenOn(halfwayFolder{disk.New(r.dir), &failing}, r.options))
	first, second := w.commit("atlas", 1, 100_000), w.commit("atlas", 2, 100)
	must(r.AddProof(first.Verified, first.data))
	failing = true
	wantError(t, r.write(second), syscall.EIO)
	failing = false
	check(r.write(second))
	id := r.ID()
	r.reopen()
	defer r.Close()
	r.mustHave(first, second)
	equal(t, "the id", r.ID(), id)
}

// Compaction begins a file before the last one is full. That fails half way, and the power fails during a later write.
func TestAFileThatWasHalfCreatedDoesNotMakeATornWriteALoss(t *testing.T) {
	w, failing := newWorld(), false
	r := &rig{t: t, options: store.Options{MaxBytes: 2 << 20}, dir: t.TempDir()}
	r.Store = must(store.OpenOn(halfwayFolder{disk.New(r.dir), &failing}, r.options))
	removed, saved := w.commit("removed", 1, 30_000), w.commit("saved", 1, 100)
	check(r.write(removed))
	check(r.Remove(removed.Ref()))
	failing = true
	wantError(t, r.settle(), syscall.EIO)
	failing = false
	check(r.write(saved))
	id := r.ID()
	check(r.Close())
	for _, path := range r.segments() {
		if log := must(os.ReadFile(path)); bytes.Contains(log, saved.data) {
			check(os.WriteFile(path, append(log, "torn"...), 0o600))
		}
	}
	r.open()
	defer r.Close()
	r.mustHave(saved)
	equal(t, "the id", r.ID(), id)
}

// An uncutFolder is a halfwayFolder whose files are not cut short while it fails, as when the power goes before that has reached the disk.
type uncutFolder struct{ halfwayFolder }

type uncutFile struct {
	seglog.File
	failing *bool
}

func (f uncutFolder) Open(name string) (seglog.File, int64, error) {
	file, size, err := f.halfwayFolder.Open(name)
	return uncutFile{file, f.failing}, size, err
}

func (f uncutFile) Truncate(size int64) error {
	if *f.failing {
		return nil
	}
	return f.File.Truncate(size)
}

// A heartbeat asks whether the store is full while the file cannot be opened. Then the disk recovers, or the power fails.
func TestAFileThatWasHalfCreatedIsWhatTheStoreProbes(t *testing.T) {
	for _, recovers := range []bool{true, false} {
		w, failing := newWorld(), false
		r := &rig{t: t, options: store.Options{MaxBytes: 2 << 20}, dir: t.TempDir()}
		r.Store = must(store.OpenOn(uncutFolder{halfwayFolder{disk.New(r.dir), &failing}}, r.options))
		removed, saved, id := w.commit("removed", 1, 30_000), w.commit("saved", 1, 100), r.ID()
		check(r.write(removed))
		check(r.write(saved))
		check(r.Remove(removed.Ref()))
		failing = true
		wantError(t, r.settle(), syscall.EIO)
		equal(t, "full and unwritable", r.Full() && r.Health() == store.Unwritable, true)
		if failing = !recovers; recovers {
			equal(t, "full or unwritable", r.Full() || r.Health() == store.Unwritable, false)
			check(r.write(w.commit("later", 1, 100)))
		}
		r.reopen()
		r.mustHave(saved)
		equal(t, "the id", r.ID(), id)
		check(r.Close())
	}
}

// An inodelessFolder can write to the files that it has, but makes no new one while it is failing.
type inodelessFolder struct {
	*disk.Folder
	failing *bool
}

func (f inodelessFolder) Open(name string) (seglog.File, int64, error) {
	if *f.failing && !slices.Contains(must(f.List()), name) {
		return nil, 0, syscall.ENOSPC
	}
	return f.Folder.Open(name)
}

// Most revisions are removed, among them the newest, so the last file is worth compacting too. The older ones hold nothing any more.
func TestCompactionFreesSpaceOnADiskWithNoFreeInodes(t *testing.T) {
	for name, runsOut := range map[string]bool{"control": false, "no inodes": true} {
		t.Run(name, func(t *testing.T) {
			w, failing := newWorld(), false
			r := &rig{t: t, options: store.Options{MaxBytes: 16 << 20}, dir: t.TempDir()}
			r.Store = must(store.OpenOn(inodelessFolder{disk.New(r.dir), &failing}, r.options))
			defer r.Close()
			var all []commit
			for i := range 50 {
				all = append(all, w.commit(fmt.Sprint("block ", i), 1, 50_000))
				check(r.write(all[i]))
			}
			for _, c := range all[:49] {
				check(r.Remove(c.Ref()))
			}
			failing = runsOut
			before, err := r.Usage().Bytes, r.settle()
			r.mustHave(all[49])
			if after := r.Usage().Bytes; after > before/2 {
				t.Errorf("the store took %d bytes, and takes %d in %d files after upkeep: %v", before, after, len(r.segments()), err)
			}
		})
	}
}

// An unlistedFolder is an uncutFolder that cannot be listed either while it fails.
type unlistedFolder struct{ uncutFolder }

func (f unlistedFolder) List() ([]string, error) {
	if *f.failing {
		return nil, syscall.EIO
	}
	return f.uncutFolder.List()
}

func TestAFileThatWasHalfCreatedIsProbedThoughTheFolderCannotBeListed(t *testing.T) {
	w, failing := newWorld(), false
	r := &rig{t: t, options: store.Options{MaxBytes: 2 << 20}, dir: t.TempDir()}
	r.Store = must(store.OpenOn(unlistedFolder{uncutFolder{halfwayFolder{disk.New(r.dir), &failing}}}, r.options))
	removed, saved, id := w.commit("removed", 1, 30_000), w.commit("saved", 1, 100), r.ID()
	check(r.write(removed))
	check(r.write(saved))
	check(r.Remove(removed.Ref()))
	failing = true
	wantError(t, r.settle(), syscall.EIO)
	wantError(t, r.write(w.commit("later", 1, 100)), syscall.EIO)
	if !r.Full() || r.Health() != store.Unwritable {
		t.Error("it says that it takes writes")
	}
	r.reopen()
	defer r.Close()
	r.mustHave(saved)
	equal(t, "the id", r.ID(), id)
}
