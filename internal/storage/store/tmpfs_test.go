//go:build linux

package store_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
)

const tmpfsEnv = "STORE_TEST_TMPFS_DIR"

// onTmpfs runs the calling test again, in a process with a small file system of its own.
func onTmpfs(t *testing.T, size int, test func(dir string)) {
	if dir := os.Getenv(tmpfsEnv); dir != "" {
		if err := syscall.Mount("none", dir, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
			t.Skip("cannot mount: ", err)
		}
		test(dir)
		return
	}
	t.Parallel()
	child := exec.Command(os.Args[0], "-test.v", "-test.timeout=2m", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), tmpfsEnv+"="+t.TempDir())
	child.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	out, err := child.CombinedOutput()
	if errors.Is(err, os.ErrPermission) {
		t.Skip("needs leave to make a mount namespace")
	} else if err != nil {
		t.Fatalf("%v\n%s", err, out)
	} else if strings.Contains(string(out), "--- SKIP: "+t.Name()+" ") {
		t.Skip("cannot mount") // or a marked test would seem to pass
	}
}

// Pebble, which the disk in memory leaves out, is at its worst on a full disk.
func TestReallyFullDiskServesRestartsAndRecovers(t *testing.T) {
	slow.EvenIfShort(t)
	const size = 16 << 20
	onTmpfs(t, size, func(dir string) {
		w, r := newWorld(), &rig{t: t, dir: filepath.Join(dir, "store")}
		r.open()
		id, filler := r.ID(), filepath.Join(dir, "filler")
		var saved []commit
		for spare := int64(0); spare < 200<<10; spare += 12 << 10 {
			c := w.commit(fmt.Sprint(spare), 1, 5000)
			check(r.write(c))
			saved = append(saved, c)
			for _, restart := range []func(){r.reopen, r.reopen, r.rebuild} {
				wantError(t, os.WriteFile(filler, make([]byte, size), 0o600), syscall.ENOSPC)
				check(os.Truncate(filler, must(os.Stat(filler)).Size()-spare))
				restart()
				wantError(t, r.write(w.commit("refused", 1, 300_000)), store.ErrFull)
				r.mustHave(saved...)
			}
			check(os.Remove(filler))
			check(r.write(w.commit("after", uint64(1+spare), 10)))
			check(r.Maintain(w.Now.Std()))
		}
		equal(t, "the id", r.ID(), id)
		fullStoreRecovers(t, w, r, size)
	})
}

// Pebble needs several new files to save the index, and more if it has never been saved.
func TestCompactionFreesSpaceOnARealDiskWithNoFreeInodes(t *testing.T) {
	onTmpfs(t, 16<<20, func(dir string) {
		check(syscall.Mount("none", dir, "tmpfs", syscall.MS_REMOUNT, "nr_inodes=200"))
		for _, saved := range []bool{false, true} {
			folder := must(os.MkdirTemp(dir, ""))
			w, r := newWorld(), &rig{t: t, dir: filepath.Join(folder, "store")}
			r.open()
			var all []commit
			for i := range 50 {
				all = append(all, w.commit(fmt.Sprint(i), 1, 50_000))
				check(r.write(all[i]))
			}
			if saved {
				r.reopen()
			}
			for i := 0; os.WriteFile(filepath.Join(folder, fmt.Sprint(i)), nil, 0o600) == nil; i++ {
			}
			for _, c := range all[:49] {
				check(r.Remove(c.Ref()))
			}
			kept, id, before := append(fillLastFile(w, r), all[49]), r.ID(), r.Usage().Bytes
			r.persevere()
			if after := r.Usage().Bytes; after > before/2 {
				t.Errorf("the store took %d bytes, and takes %d: %v", before, after, r.settle())
			}
			r.reopen()
			r.mustHave(kept...)
			for i := range 20 {
				check(os.Remove(filepath.Join(folder, fmt.Sprint(i))))
			}
			later := w.commit("later", 1, 50_000)
			check(errors.Join(r.write(later), r.settle()))
			r.reopen()
			r.mustHave(append(kept, later)...)
			equal(t, "the id", r.ID(), id)
			check(errors.Join(r.Close(), os.RemoveAll(folder)))
		}
	})
}

func TestAStoreOnAReadOnlyDiskOpensAndServes(t *testing.T) {
	onTmpfs(t, 64<<20, func(dir string) {
		w, r := newWorld(), &rig{t: t, dir: filepath.Join(dir, "store")}
		r.open()
		id, c := r.ID(), w.commit("atlas", 1, 5000)
		check(r.write(c))
		for _, harm := range []func() error{
			func() error { return nil },
			func() error { return os.Truncate(r.segments()[0], 1<<20) }, // the padding that a crash leaves
			func() error { return os.RemoveAll(filepath.Join(r.dir, "index")) },
		} {
			check(errors.Join(r.Close(), harm(), syscall.Mount("none", dir, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, "")))
			r.open()
			wantError(t, r.write(w.commit("refused", 1, 10)), syscall.EROFS)
			_ = r.settle() // it cannot save the index
			r.mustHave(c)
			equal(t, "being full and unwritable", r.Full() && r.Health() == store.Unwritable, true)
			_ = r.Close()
			check(syscall.Mount("none", dir, "", syscall.MS_REMOUNT, ""))
			r.open()
			r.mustHave(c)
			equal(t, "the id", r.ID(), id)
		}
	})
}

// withSpare returns a store that has had a turn of upkeep while it was empty, and then some revisions.
func withSpare(t *testing.T, dir string, revisions, size int) (w *world, r *rig, all []commit) {
	w, r = newWorld(), &rig{t: t, dir: filepath.Join(dir, "store"), options: store.Options{KeepsSpare: true}}
	r.open()
	check(r.Maintain(w.Now.Std()))
	r.reopen()
	for i := range revisions {
		all = append(all, w.commit(fmt.Sprint(i), 1, size))
		check(r.write(all[i]))
	}
	check(r.Sync())
	return w, r, all
}

func TestAStoreWithNoFreeByteReleasesCopiesOnARealDisk(t *testing.T) {
	const size = 16 << 20
	onTmpfs(t, size, func(dir string) {
		_, r, all := withSpare(t, dir, 300, 8000)
		wantError(t, os.WriteFile(filepath.Join(dir, "filler"), make([]byte, size), 0o600), syscall.ENOSPC)
		r.persevere()
		for _, c := range all[1:] {
			r.MakeRoomToRemove()
			check(release(r, c))
		}
		r.reopen()
		r.mustHave(all[0])
		equal(t, "revisions", r.Usage().Revisions, 1)
	})
}

// The index was last saved when the store was empty.
func TestFilesWrittenSinceTheIndexWasSavedAreFreedOnARealDisk(t *testing.T) {
	onTmpfs(t, 16<<20, func(dir string) {
		check(syscall.Mount("none", dir, "tmpfs", syscall.MS_REMOUNT, "nr_inodes=200"))
		w, r, all := withSpare(t, dir, 50, 50_000)
		for i := 0; os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), nil, 0o600) == nil; i++ {
		}
		equal(t, "full, before any write has failed", r.Full(), true)
		for _, c := range all[:49] {
			check(r.Remove(c.Ref()))
		}
		kept, id, before := append(fillLastFile(w, r), all[49]), r.ID(), r.Usage().Bytes
		if r.persevere(); r.Usage().Bytes > before*3/4 {
			t.Errorf("%d bytes of %d are still used", r.Usage().Bytes, before)
		}
		r.reopen()
		r.mustHave(kept...)
		equal(t, "the id", r.ID(), id)
	})
}
