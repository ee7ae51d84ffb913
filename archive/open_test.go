package archive

import (
	"os"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
)

// A disk that was mounted at "disk" has left an empty folder there.
func TestATreeThatIsPartlyUnmountedDoesNotReplaceItsFolder(t *testing.T) {
	if knownbug.Open(t, "archive-473", "the tree was saved without the disk's files") {
		return
	}
	a, _ := newArchive()
	dir := treeOf(t, "notes")
	check(t, os.Mkdir(dir+"/disk", 0o755))
	write(t, dir+"/disk/scans", noise(100_000))
	add(t, a, dir, "tree")
	check(t, os.Remove(dir+"/disk/scans"))
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{}); err == nil {
		t.Error("the tree was saved without the disk's files")
	}
}
