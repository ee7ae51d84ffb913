package archive

import (
	"os"
	"path/filepath"
	"strings"

	"lanternpost.org/lanternpost/internal/storage/home"
)

// This file notes where a tree was added from, and where its disks were mounted, so that what lies beneath one is not taken for its files. See journal/mounts.md.

// An origin is where a name was last added from. Each field is in a file beside [AddOptions.Stamps], and is empty if that is missing.
type origin struct {
	dir    string // without it, more trees are refused
	mounts string // the real path of each mount point in or above it, and a zero; without them, a tree is judged by its files alone
}

const sourceSuffix, mountsSuffix = ".source", ".mounts"

func lastSource(stamps string) origin {
	if stamps == "" {
		return origin{}
	}
	dir, _ := os.ReadFile(stamps + sourceSuffix)
	mounts, _ := os.ReadFile(stamps + mountsSuffix)
	return origin{string(dir), string(mounts)}
}

func (t *diskTree) noteAsSource(stamps string) {
	if dir, err := filepath.Abs(t.root.Name()); stamps != "" && err == nil && os.MkdirAll(filepath.Dir(stamps), 0o700) == nil {
		_ = os.WriteFile(stamps+sourceSuffix, []byte(dir), 0o600)
		_ = os.WriteFile(stamps+mountsSuffix, []byte(t.mounts), 0o600)
	}
}

// hasDisk reports whether a disk is mounted at a folder, which is given by its real path. It is replaced by tests.
var hasDisk = func(at string) bool {
	above, unseen := os.Stat(filepath.Dir(at))
	dir, err := os.Open(at)
	if err != nil {
		return false
	}
	defer dir.Close()
	return unseen == nil && isOtherDisk(dir, above)
}

// lookForDisk notes a folder of the tree, or one above it, if a disk is mounted there.
func (t *diskTree) lookForDisk(at string) {
	if hasDisk(at) {
		t.mounts += at + "\x00"
	}
}

// lookAbove begins the list of mount points, with the top and the folders above it.
func (t *diskTree) lookAbove() (top string) {
	top, t.mounts = home.RealPath(t.root.Name()), ""
	for at := top; at != filepath.Dir(at); at = filepath.Dir(at) {
		t.lookForDisk(at)
	}
	return top
}

// unmounted returns the folders of the tree that were on a disk of their own at the last add, and no longer are.
func (t *diskTree) unmounted(noted string) (dirs []string) {
	top := home.RealPath(t.root.Name())
	for at := range strings.SplitSeq(noted, "\x00") {
		if at == "" || hasDisk(at) {
			continue
		} else if isBelow(top, at) {
			dirs = append(dirs, "")
		} else if below, ok := strings.CutPrefix(at, strings.TrimSuffix(top, "/")+"/"); ok {
			dirs = append(dirs, below)
		}
	}
	return dirs
}
