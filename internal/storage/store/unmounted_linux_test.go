package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/mounts"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// A running store gets the same disk again, and then an empty one.
func TestAStoreKeepsItsIDWhenItsDiskIsMountedAgain(t *testing.T) {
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
				r.startAnew()
				equal(t, "the health", r.Health(), store.Sound)
				check(r.write(w.commit(name, 9, 10)))
				check(r.Sync())
			}
			unmountAndMount(disk, "same")
			equal(t, "the id's survival on the same disk", r.ID() == id, true)
			r.mustHave(kept)
			unmountAndMount(must(os.MkdirTemp(dir, "")), "empty")
			equal(t, "the id's survival on an empty disk", r.ID() == id, false)
			check(r.Close())
		}
	})
}

// To a store, the files of a disk that has been mounted again are copies.
func TestAStoreThatIsReplacedByAWholeCopyKeepsItsID(t *testing.T) {
	replaceAnOpenStore(t, "a whole copy")
}

func TestAStoreThatIsReplacedWhileOpenKeepsItsIDOnlyIfNothingIsMissing(t *testing.T) {
	replaceAnOpenStore(t, "a copy without a synced write", "a copy without a write that awaits its sync", "a longer store", "a longer fork")
}

func replaceAnOpenStore(t *testing.T, replacements ...string) {
	for _, by := range replacements {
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
		if by == "a longer fork" {
			fork := &rig{t: t, dir: replacement}
			fork.open()
			check(fork.write(w.commit("more", 1, 5000)))
			check(fork.Sync())
			check(fork.Close())
		}
		if by != "a whole copy" {
			check(r.write(w.commit("later", 1, 10)))
		}
		if by == "a copy without a synced write" || by == "a longer fork" {
			check(r.Sync())
		}
		check(os.Rename(r.dir, r.dir+".old"))
		check(os.Rename(replacement, r.dir))
		wantError(t, r.Maintain(w.Now.Std()), seglog.ErrVanished)
		r.startAnew()
		r.mustHave(kept)
		isWhole := by == "a whole copy" || by == "a copy without a write that awaits its sync"
		equal(t, "the id's survival in "+by, r.ID() == id, isWhole)
		r.reopen()
		equal(t, "the id's survival of a restart in "+by, r.ID() == id, isWhole)
	}
}

func TestAStoreFollowsItsLinkToAnotherDisk(t *testing.T) {
	onTmpfs(t, 64<<20, func(dir string) {
		point, link := must(os.MkdirTemp(dir, "")), filepath.Join(dir, "link")
		mountNewDisk(point)
		check(os.Symlink(point, link))
		w, r := newWorld(), &rig{t: t, dir: link}
		r.open()
		check(os.Remove(link))
		check(os.Symlink(must(os.MkdirTemp(dir, "")), link))
		check(syscall.Unmount(point, syscall.MNT_DETACH))
		wantError(t, r.Maintain(w.Now.Std()), seglog.ErrVanished)
		r.startAnew()
		check(r.write(w.commit("later", 1, 10)))
		check(r.Sync())
		check(r.Close())
	})
}

func mountNewDisk(point string) {
	check(syscall.Mount(must(os.MkdirTemp(filepath.Dir(point), "")), point, "", syscall.MS_BIND, ""))
}

func TestAStoreThatIsOpenedWithoutItsDiskBeginsNoOther(t *testing.T) {
	onTmpfs(t, 64<<20, func(dir string) {
		r := &rig{t: t, dir: must(os.MkdirTemp(dir, ""))}
		mountNewDisk(r.dir)
		r.open()
		reached := r.Mark()
		check(r.Close())
		check(syscall.Unmount(r.dir, syscall.MNT_DETACH))
		if s, err := store.Open(r.dir, store.Options{Reached: reached}); err == nil {
			defer s.Close()
		}
		if len(r.segments()) > 0 {
			t.Error("a new store has begun in the bare mount point")
		}
	})
}

func TestAStoreWaitsForADiskThatLayOverAnother(t *testing.T) {
	onTmpfs(t, 64<<20, func(dir string) {
		r := &rig{t: t, dir: must(os.MkdirTemp(dir, ""))}
		mountNewDisk(r.dir)
		mountNewDisk(r.dir)
		r.open()
		defer r.Close()
		check(syscall.Unmount(r.dir, syscall.MNT_DETACH))
		_ = r.Maintain(newWorld().Now.Std())
		if len(r.segments()) > 0 {
			t.Error("a new store has begun on the disk beneath")
		}
	})
}

func TestAStoreThatIsRefusedForItsDiskHasEachWayBack(t *testing.T) {
	onTmpfs(t, 64<<20, func(dir string) {
		for _, layout := range []string{"a mount point", "a link to one", "a mount over another"} {
			for _, way := range []string{"the same disk", "another disk", "no note", "no folder"} {
				home, disk := must(os.MkdirTemp(dir, "")), must(os.MkdirTemp(dir, ""))
				r := &rig{t: t, dir: filepath.Join(home, "store")}
				point := r.dir
				if layout == "a link to one" {
					point = filepath.Join(home, "a \"disk\" \xff")
					check(os.Symlink(point, r.dir))
				}
				check(os.Mkdir(point, 0o700))
				if layout == "a mount over another" {
					mountNewDisk(point)
				}
				check(syscall.Mount(disk, point, "", syscall.MS_BIND, ""))
				r.open()
				id := r.ID()
				check(r.Close())
				check(syscall.Unmount(point, syscall.MNT_DETACH))
				for range 2 {
					if _, err := store.Open(r.dir, store.Options{}); !errors.Is(err, mounts.ErrUnmounted) {
						t.Fatalf("%s without its disk: %v", layout, err)
					}
				}
				switch way {
				case "the same disk":
					check(syscall.Mount(disk, point, "", syscall.MS_BIND, ""))
				case "another disk":
					mountNewDisk(point)
				case "no note":
					check(os.Remove(r.dir + ".disks"))
				case "no folder":
					check(os.Rename(home, home+".old"))
					check(os.Mkdir(home, 0o700))
					check(os.Rename(filepath.Join(home+".old", "store.disks"), r.dir+".disks"))
				}
				r.open()
				equal(t, "the id's survival in "+layout+" with "+way, r.ID() == id, way == "the same disk")
				check(r.Close())
				for _, path := range r.segments() { // to empty a store in place is no unmount
					check(os.Remove(path))
				}
				r.open()
				check(r.Close())
			}
		}
	})
}

func TestAStoreWhoseHomeHasMovedGoesByTheDiskAtItsNewPlace(t *testing.T) {
	onTmpfs(t, 64<<20, func(dir string) {
		old, moved := &rig{t: t, dir: dir + "/old/store"}, &rig{t: t, dir: dir + "/moved/store"}
		check(errors.Join(os.MkdirAll(old.dir, 0o700), os.MkdirAll(moved.dir, 0o700)))
		mountNewDisk(old.dir)
		old.open()
		check(old.Close())
		check(os.Rename(old.dir+".disks", moved.dir+".disks"))
		if _, err := store.Open(moved.dir, store.Options{}); !errors.Is(err, mounts.ErrUnmounted) {
			t.Fatalf("with a disk only at the old place: %v", err)
		}
		check(syscall.Unmount(old.dir, syscall.MNT_DETACH))
		mountNewDisk(moved.dir)
		moved.open()
		check(moved.Close())
	})
}

func TestAStoreWaitsForItsDiskUnderAnyNameOfItsHome(t *testing.T) {
	onTmpfs(t, 64<<20, func(dir string) {
		for _, linked := range []bool{true, false} {
			home, outer := must(os.MkdirTemp(dir, "")), must(os.MkdirTemp(dir, ""))
			r, point := &rig{t: t, dir: home + "/store"}, home+"/store"
			if linked {
				mountNewDisk(outer)
				point = outer + "/disk"
				check(errors.Join(os.Mkdir(point, 0o700), os.Symlink(point, r.dir)))
			} else {
				check(os.Mkdir(point, 0o700))
				mountNewDisk(point) // which the store's disk will lie over
			}
			mountNewDisk(point)
			r.open()
			check(errors.Join(r.Close(), syscall.Unmount(point, syscall.MNT_DETACH), os.Symlink(home, home+".link")))
			if s, err := store.Open(home+".link/store", store.Options{}); !errors.Is(err, mounts.ErrUnmounted) {
				t.Errorf("a store that is linked (%v) opens without its disk: %v", linked, err)
				s.Close()
			}
		}
	})
}

func TestAStoreWaitsForADiskInsideItsHomeThoughThatHasMoved(t *testing.T) {
	onTmpfs(t, 64<<20, func(dir string) {
		r := &rig{t: t, dir: dir + "/old/store"}
		check(errors.Join(os.MkdirAll(dir+"/old/disk", 0o700), os.Symlink("disk", r.dir)))
		mountNewDisk(dir + "/old/disk")
		r.open()
		check(errors.Join(r.Close(), syscall.Unmount(dir+"/old/disk", syscall.MNT_DETACH), os.Rename(dir+"/old", dir+"/moved")))
		r.dir = dir + "/moved/store"
		if _, err := store.Open(r.dir, store.Options{}); !errors.Is(err, mounts.ErrUnmounted) {
			t.Fatalf("without its disk: %v", err)
		}
		mountNewDisk(dir + "/moved/disk")
		r.open()
		check(r.Close())
	})
}

func TestAStoreGoesOnWithADiskThatWasMountedOverItself(t *testing.T) {
	onTmpfs(t, 64<<20, func(dir string) {
		r := &rig{t: t, dir: must(os.MkdirTemp(dir, ""))}
		mountNewDisk(r.dir)
		check(syscall.Mount(r.dir, r.dir, "", syscall.MS_BIND, ""))
		points := mounts.Of(r.dir)
		check(syscall.Unmount(r.dir, syscall.MNT_DETACH))
		check(points.Check())
	})
}
