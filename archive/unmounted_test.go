package archive

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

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
	if knownbug.Open(t, "archive-625", "the tree was saved without the disk's files") {
		return
	}
	a, _ := newArchive()
	mounted, unmounted := treeOf(t, "notes"), treeOf(t, "notes")
	for dir, file := range map[string]string{mounted: "scans", unmounted: "NOT_MOUNTED"} {
		check(t, os.Mkdir(dir+"/disk", 0o755))
		write(t, dir+"/disk/"+file, noise(10))
	}
	time.Sleep(2100 * time.Millisecond)
	add(t, a, mounted, "tree")
	if _, err := a.Add(t.Context(), unmounted, "tree", AddOptions{}); err == nil {
		t.Error("the tree was saved without the disk's files")
	}
}
