package archive

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/knownbug"
)

func TestATreeThatIsPartlyUnmountedDoesNotReplaceItsFolder(t *testing.T) {
	a, _ := newArchive()
	// Without its disk, the tree shows the empty folder that was there before the disk was mounted.
	mounted, unmounted := treeOf(t, "notes"), treeOf(t, "notes")
	for _, dir := range []string{mounted, unmounted} {
		check(t, os.MkdirAll(dir+"/media/disk", 0o755))
		check(t, os.Mkdir(dir+"/always empty", 0o755))
	}
	write(t, mounted+"/media/disk/scans", noise(100_000))
	time.Sleep(2100 * time.Millisecond)
	add(t, a, mounted, "tree")

	if _, err := a.Add(t.Context(), unmounted, "tree", AddOptions{}); !errors.Is(err, ErrWouldReplace) || !strings.Contains(err.Error(), `"media/disk"`) {
		t.Fatalf("the tree without the disk's files gave %v", err)
	}
	for what, o := range map[string]AddOptions{"replacing": {Replace: true}, "leaving the disk out": {Exclude: []string{"disk"}}} {
		o.DryRun = true
		if _, err := a.Add(t.Context(), unmounted, "tree", o); err != nil {
			t.Errorf("%s: %v", what, err)
		}
	}

	check(t, os.Remove(mounted+"/media/disk/scans"))
	check(t, os.Chtimes(mounted+"/media/disk", time.Time{}, time.Unix(1e9, 0))) // as rsync would
	if f, _ := add(t, a, mounted, "tree"); f.Files != 1 {
		t.Errorf("the folder has %d files after one of two was deleted", f.Files)
	}
}

func TestAMountPointWithAMarkerInItIsKnownToo(t *testing.T) {
	a, _ := newArchive()
	mounted, unmounted := treeOf(t, "notes"), treeOf(t, "notes")
	for dir, file := range map[string]string{mounted: "scans", unmounted: "NOT_MOUNTED"} {
		check(t, os.Mkdir(dir+"/disk", 0o755))
		write(t, dir+"/disk/"+file, noise(10))
	}
	pretendMounted(t, mounted+"/disk")
	add(t, a, mounted, "tree")
	if _, err := a.Add(t.Context(), unmounted, "tree", AddOptions{}); err == nil {
		t.Error("the tree was saved without the disk's files")
	}
}

// pretendMounted makes a folder pass for the only mount point, until the result is called.
func pretendMounted(t *testing.T, dir string) (unmount func()) {
	real := isMountPoint
	isMountPoint = func(at string) bool { return at == dir }
	unmount = func() { isMountPoint = real }
	t.Cleanup(unmount)
	return unmount
}

func treeWithDisk(t *testing.T) (dir string, unmount func()) {
	dir = treeOf(t, "notes")
	check(t, os.Mkdir(dir+"/disk", 0o755))
	write(t, dir+"/disk/log", noise(10))
	write(t, dir+"/disk/scans", noise(20))
	return dir, pretendMounted(t, dir+"/disk")
}

func TestAnUnmountedDiskIsKnownWhateverHasBecomeOfItsMountPoint(t *testing.T) {
	for what, leave := range map[string]func(point string){
		"removed":    func(string) {},
		"made anew":  func(point string) { check(t, os.Mkdir(point, 0o755)) },
		"written in": func(point string) { check(t, os.Mkdir(point, 0o755)); write(t, point+"/log", noise(5)) },
	} {
		a, _ := newArchive()
		dir, unmount := treeWithDisk(t)
		add(t, a, dir, "tree")
		unmount()
		check(t, os.RemoveAll(dir+"/disk"))
		leave(dir + "/disk")
		if _, err := a.Add(t.Context(), dir, "tree", AddOptions{}); !errors.Is(err, ErrWouldReplace) || !strings.Contains(err.Error(), `"disk"`) {
			t.Errorf("the mount point was %s, which gives %v", what, err)
		}
		for _, o := range []AddOptions{{DryRun: true, Exclude: []string{"disk/"}}, {Replace: true}, {}} {
			if _, err := a.Add(t.Context(), dir, "tree", o); err != nil {
				t.Errorf("the mount point was %s, and %+v gives %v", what, o, err)
			}
		}
	}
}

func TestADiskThatHasLeftALinkToItsNewPlaceIsNotSavedAsDeleted(t *testing.T) {
	a, _ := newArchive()
	dir, unmount := treeWithDisk(t)
	add(t, a, dir, "tree")
	elsewhere := t.TempDir() + "/disk"
	check(t, errors.Join(os.Rename(dir+"/disk", elsewhere), os.Symlink(elsewhere, dir+"/disk")))
	unmount()
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{}); !errors.Is(err, ErrWouldReplace) || !strings.Contains(err.Error(), `"disk"`) {
		t.Errorf("it gives %v", err)
	}
	for _, o := range []AddOptions{{DryRun: true, Exclude: []string{"/disk"}}, {Replace: true}, {}} {
		if _, err := a.Add(t.Context(), dir, "tree", o); err != nil {
			t.Errorf("%+v gives %v", o, err)
		}
	}
}

func TestAMountedDiskMayBeEmptiedAndItsFilesMayBeMovedOffIt(t *testing.T) {
	a, _ := newArchive()
	dir, unmount := treeWithDisk(t)
	add(t, a, dir, "tree")
	check(t, errors.Join(os.Remove(dir+"/disk/log"), os.Rename(dir+"/disk/scans", dir+"/disk/other")))
	add(t, a, dir, "tree")
	unmount()
	check(t, os.Remove(dir+"/notes"))
	if f, _ := add(t, a, dir, "tree"); f.Files != 1 {
		t.Errorf("the folder has %d files, want 1", f.Files)
	}
}

func TestADiskThatIsUnmountedDuringAnAddIsNotSavedAsEmpty(t *testing.T) {
	a, m := newArchive()
	dir, unmount := treeWithDisk(t)
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{Added: func(Entry) { unmount() }}); err == nil || len(m.revisions["tree"]) > 0 {
		t.Errorf("it gives %v, and %d revisions", err, len(m.revisions["tree"]))
	}
}

func TestADiskThatIsEjectedWithItsMountPointDuringAnAddIsNotSavedAsDeleted(t *testing.T) {
	a, m := newArchive()
	dir := treeOf(t, "notes", "media/usb/scans")
	unmount := pretendMounted(t, dir+"/media/usb")
	eject := func(Entry) {
		unmount()
		check(t, os.RemoveAll(dir+"/media/usb"))
	}
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{Added: eject}); err == nil || !strings.Contains(err.Error(), "media/usb was unmounted") || len(m.revisions["tree"]) > 0 {
		t.Errorf("it gives %v, and %d revisions", err, len(m.revisions["tree"]))
	}
}

func TestARecordOfMountsThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	a, m := newArchive()
	dir, unmount := treeWithDisk(t)
	add(t, a, dir, "tree")
	unmount()
	check(t, os.RemoveAll(dir+"/disk"))
	a.chunks = withoutMountRecords(m)
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{}); !errors.Is(err, client.ErrRefused) {
		t.Errorf("it gives %v", err)
	}
	if f, err := a.Add(t.Context(), dir, "tree", AddOptions{Replace: true}); err != nil || f.MountsUnrecorded == nil {
		t.Errorf("replacing gives %v, or reports no omission", err)
	}
}

func TestARecordOfMountsThatCannotBeReadIsNotTakenForNoneAtTheTop(t *testing.T) {
	a, m := newArchive()
	dir := treeOf(t, "scans")
	unmount := pretendMounted(t, dir)
	add(t, a, dir, "tree")
	unmount()
	a.chunks = withoutMountRecords(m)
	if _, err := a.Add(t.Context(), treeOf(t, "stray"), "tree", AddOptions{}); !errors.Is(err, client.ErrRefused) {
		t.Errorf("it gives %v", err)
	}
}

// withoutMountRecords refuses every read of a record of mounts.
func withoutMountRecords(m *memory) troubled {
	return troubled{collection: m, get: func(name string) error {
		if strings.Contains(name, "/mounts/") {
			return client.ErrRefused
		}
		return nil
	}}
}

func TestADiskThatIsAwayForAPartOfAnAddIsNotSavedAsEmpty(t *testing.T) {
	a, _ := newArchive()
	dir, unmount := treeWithDisk(t)
	write(t, dir+"/later/page", noise(1))
	flap := func(e Entry) {
		if unmount(); e.Path == "later/page" {
			pretendMounted(t, dir+"/disk")
		}
	}
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{Added: flap}); err == nil {
		t.Error("the tree was saved")
	}
}

func TestATreeThatIsEmptiedDuringAnAddDoesNotReplaceItsFolder(t *testing.T) {
	a, _ := newArchive()
	dir := treeOf(t, "disk/scans")
	add(t, a, dir, "tree")
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{Added: func(Entry) { check(t, os.Remove(dir+"/disk/scans")) }}); !errors.Is(err, ErrWouldReplace) {
		t.Errorf("it gives %v", err)
	}
}

func TestAnOldFolderWithOtherFilesIsNotTakenForAMountPoint(t *testing.T) {
	a, _ := newArchive()
	v1, v2 := treeOf(t, "assets/a1.js"), treeOf(t, "assets/a2.js")
	time.Sleep(coarseTimeStep + 100*time.Millisecond) // nothing can set a ctime back
	add(t, a, v1, "site")
	add(t, a, v2, "site")
}

func TestReplacingADiskByItsCopyClearsEveryRecordOfMounts(t *testing.T) {
	a, m := newArchive()
	dir, unmount := treeWithDisk(t)
	f, _ := add(t, a, dir, "tree")
	_, err := m.Put(t.Context(), mountNames(&f.Manifest)[2], []byte("disk\x00"), client.PutOptions{}) // as a hedged write leaves it
	check(t, err)
	unmount()
	_, err = a.Add(t.Context(), dir, "tree", AddOptions{Replace: true})
	check(t, errors.Join(err, os.Remove(dir+"/disk/log")))
	add(t, a, dir, "tree")
}

func TestARecordOfMountsThatCannotBeSavedStopsOnlyANewRevision(t *testing.T) {
	a, m := newArchive()
	dir := treeOf(t, "page")
	add(t, a, dir, "tree")
	pretendMounted(t, dir)
	a.chunks = troubled{collection: m, put: func(name string, save func() error) error {
		if strings.Contains(name, "/mounts/") {
			return client.ErrForbidden
		}
		return save()
	}}
	if f, _ := add(t, a, dir, "tree"); !errors.Is(f.MountsUnrecorded, client.ErrForbidden) {
		t.Errorf("the omission is reported as %v", f.MountsUnrecorded)
	}
	write(t, dir+"/more", noise(1))
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{}); !errors.Is(err, client.ErrForbidden) || len(m.revisions["tree"]) != 1 {
		t.Errorf("a changed tree gives %v, and %d revisions", err, len(m.revisions["tree"]))
	}
}

func TestAMountPointWithAMarkerIsKnownWhereNoRecordTells(t *testing.T) {
	if knownbug.Open(t, "archive-920", "(?s)no record, the tree is saved.*bind mount, the tree is saved") {
		return
	}
	a, _ := newArchive()
	bare := treeOf(t, "notes", "disk/NOT_MOUNTED")
	time.Sleep(coarseTimeStep + 100*time.Millisecond) // a marker is older than the revisions, and nothing can set a ctime back
	dir, unmount := treeWithDisk(t)
	refused := func(name string) {
		if _, err := a.Add(t.Context(), bare, name, AddOptions{}); !errors.Is(err, ErrWouldReplace) {
			t.Errorf("with %s, the tree is saved without the disk's files: %v", name, err)
		}
	}
	f, _ := add(t, a, dir, "no record")
	check(t, a.clearMounts(t.Context(), &f.Manifest)) // as an earlier release leaves it
	unmount()
	refused("no record")

	pretendMounted(t, dir+"/disk")
	add(t, a, dir, "a bind mount")
	pretendMounted(t, bare+"/disk")
	refused("a bind mount")
}

// exFAT's FUSE driver leaves a folder's times alone when its files are moved out.
func TestAFolderOfAnExFATDiskMayBeEmptiedByMoves(t *testing.T) {
	if knownbug.Open(t, "archive-1014", "here is empty and older than that revision") {
		return
	}
	a, _ := newArchive()
	before, after := treeOf(t, "inbox/photo"), treeOf(t, "sorted/photo")
	check(t, os.Mkdir(after+"/inbox", 0o755))
	time.Sleep(coarseTimeStep + 100*time.Millisecond) // nothing can set a ctime back
	pretendMounted(t, before)
	add(t, a, before, "card")
	pretendMounted(t, after)
	add(t, a, after, "card")
}

func TestADiskAboveTheTreeIsMissedWhenItIsAway(t *testing.T) {
	if knownbug.Open(t, "archive-1016", "the tree is saved without the disk's files") {
		return
	}
	a, _ := newArchive()
	disk := treeOf(t, "archive/scans")
	unmount := pretendMounted(t, disk)
	add(t, a, disk+"/archive", "tree")
	unmount()
	check(t, os.RemoveAll(disk+"/archive"))
	write(t, disk+"/archive/log", noise(1))
	if _, err := a.Add(t.Context(), disk+"/archive", "tree", AddOptions{}); !errors.Is(err, ErrWouldReplace) {
		t.Errorf("the tree is saved without the disk's files: %v", err)
	}
}
