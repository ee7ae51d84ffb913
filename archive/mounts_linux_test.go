package archive

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/storage/home"
)

func TestWhatLiesBeneathADiskDoesNotPassForItsFiles(t *testing.T) {
	real := hasDisk
	defer func() { hasDisk = real }()
	for top, emptied := range map[string]string{"": "media/disk", "/media/disk": ".", "/media/disk/scans": "."} {
		a, _ := newArchive()
		dir, o := home.RealPath(treeWithDisk(t)), AddOptions{Stamps: t.TempDir() + "/stamps"}
		hasDisk = func(at string) bool { return at == dir+"/media/disk" }
		_, err := a.Add(t.Context(), dir+top, "tree", o)
		check(t, err)
		change(t, dir, "rm media/disk/scans/one")
		_, err = a.Add(t.Context(), dir+top, "tree", AddOptions{Stamps: o.Stamps + "2", DryRun: true})
		check(t, err)

		hasDisk = func(string) bool { return false }
		_, err = a.Add(t.Context(), dir+top, "tree", o)
		if e, ok := errors.AsType[*EmptiedError](err); !ok || !slices.Equal(e.Folders, []string{emptied}) {
			t.Errorf("%q gives %v", top, err)
		}
		for _, o.Remove = range [][]string{{emptied}, nil} {
			_, err = a.Add(t.Context(), dir+top, "tree", o)
			check(t, err)
		}
	}
}

// A crash is a copy of the disk's image, which has the synced bytes and not yet their times.
func TestAStampDoesNotOutlastItsMount(t *testing.T) {
	dir := t.TempDir()
	setUp := exec.Command("sh", "-ec", "mkdir disk; mkfs.ext4 -q -I 256 -b 4096 image 16M; mount -o loop,commit=600 image disk")
	setUp.Dir = dir
	if out, err := setUp.CombinedOutput(); err != nil {
		t.Skipf("no disk can be mounted: %v: %s", err, out)
	}
	defer change(t, dir, "umount disk")
	a, _ := newArchive()
	write(t, dir+"/disk/tree/ledger", []byte(strings.Repeat("old ", 5000)))
	change(t, dir, "sync -f disk")
	time.Sleep(2 * fineTimeStep)
	o := AddOptions{Stamps: dir + "/stamps"}
	_, err := a.Add(t.Context(), dir+"/disk/tree", "tree", o)
	check(t, err)
	change(t, dir, "printf NEW | dd of=disk/tree/ledger conv=notrunc,fdatasync; cp image after; umount disk; mount -o loop after disk")
	f, err := a.Add(t.Context(), dir+"/disk/tree", "tree", o)
	check(t, err)
	if now, _ := os.ReadFile(dir + "/disk/tree/ledger"); !strings.HasPrefix(string(now), "NEW") {
		t.Fatal("the synced bytes have not lasted")
	}
	expectRestores(t, f, snapshot(t, dir+"/disk/tree"))
}

func TestAnOldCopyBeneathADiskIsNotPublished(t *testing.T) {
	defer func(real func(string) bool) { hasDisk = real }(hasDisk)
	for beneath, differs := range map[string]bool{"echo older > log": true, "printf M | dd of=log conv=notrunc; touch -d 2001-01-01 log": true, "touch -d 2001-01-01 log empty": false} {
		a, _ := newArchive()
		dir, o := home.RealPath(treeWithDisk(t)), AddOptions{Stamps: t.TempDir() + "/stamps"}
		change(t, dir+"/media/disk", "touch empty; ln -s log link")
		hasDisk = func(at string) bool { return at == dir+"/media/disk" }
		_, err := a.Add(t.Context(), dir, "tree", o)
		check(t, err)
		change(t, dir+"/media/disk", beneath)
		hasDisk = func(string) bool { return false }
		if differs {
			_, err = a.Add(t.Context(), dir, "tree", o)
			if e, ok := errors.AsType[*EmptiedError](err); !ok || e.Files != 1 || !slices.Equal(e.Folders, []string{"media/disk"}) {
				t.Errorf("%q gives %v", beneath, err)
			}
			o.Remove = []string{"media/disk"}
		}
		_, err = a.Add(t.Context(), dir, "tree", o)
		check(t, err)
	}
}
