package store_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
)

func TestAStoreWaitsForItsUnmountedDisk(t *testing.T) {
	onTmpfs(t, 64<<20, func(dir string) {
		for _, below := range []string{"", "peer/store"} {
			disk, point := must(os.MkdirTemp(dir, "")), must(os.MkdirTemp(dir, ""))
			check(syscall.Mount(disk, point, "", syscall.MS_BIND, ""))
			w, r := newWorld(), &rig{t: t, dir: filepath.Join(point, below)}
			r.open()
			id, kept, now := r.ID(), w.commit("kept", 1, 10), w.Now.Std()
			check(r.write(kept))
			check(r.Sync())
			unmountAndMount := func(disk, name string) {
				check(syscall.Unmount(point, syscall.MNT_DETACH))
				for seq := range uint64(3) {
					if r.write(w.commit(name, 1+seq, 10)) == nil && r.Sync() == nil {
						t.Fatal("a write is acknowledged while the disk is away")
					}
					now = now.Add(time.Hour)
					_ = r.Maintain(now)
				}
				equal(t, "the health", r.Health(), store.Unreadable)
				equal(t, "files in the bare mount point", len(must(os.ReadDir(point))), 0)
				check(syscall.Mount(disk, point, "", syscall.MS_BIND, ""))
				now = now.Add(time.Hour)
				check(r.Maintain(now))
				equal(t, "the health", r.Health(), store.Sound)
				check(r.write(w.commit(name, 9, 10)))
				check(r.Sync())
			}
			unmountAndMount(disk, "same")
			equal(t, "the id", r.ID(), id)
			r.mustHave(kept)
			unmountAndMount(must(os.MkdirTemp(dir, "")), "empty")
			equal(t, "the id's survival on an empty disk", r.ID() == id, false)
			check(r.Close())
		}
	})
}

// To a store, the files of a disk that has been mounted again are copies.
func TestAStoreThatIsReplacedWhileOpenKeepsItsIDOnlyIfNothingIsMissing(t *testing.T) {
	for _, by := range []string{"a whole copy", "a copy without a synced write", "a copy without a write that awaits its sync", "a longer store"} {
		w, r, other := newWorld(), onDisk(t, store.Options{}), onDisk(t, store.Options{})
		id, kept, replacement := r.ID(), w.commit("kept", 1, 10), t.TempDir()
		check(r.write(kept))
		check(r.Sync())
		source := r
		if by == "a longer store" {
			source = other
			check(other.write(kept))
			check(other.write(w.commit("more", 1, 5000)))
		}
		for _, path := range source.segments() {
			check(os.WriteFile(filepath.Join(replacement, filepath.Base(path)), must(os.ReadFile(path)), 0o600))
		}
		if by != "a whole copy" {
			check(r.write(w.commit("later", 1, 10)))
		}
		if by == "a copy without a synced write" {
			check(r.Sync())
		}
		check(os.Rename(r.dir, r.dir+".old"))
		check(os.Rename(replacement, r.dir))
		check(r.Maintain(w.Now.Std()))
		r.mustHave(kept)
		equal(t, "the id's survival in "+by, r.ID() == id, by == "a whole copy")
		r.reopen()
		equal(t, "the id's survival of a restart in "+by, r.ID() == id, by == "a whole copy")
	}
}
