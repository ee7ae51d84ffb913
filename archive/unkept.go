package archive

import (
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Unkept is what a tree has and the format has no place for.
type Unkept struct {
	HardLinks  Examples // files that are another name of an earlier one; each comes back as a copy of its own
	Attributes Examples // files, folders and links with extended attributes or access control lists, which come back without them
}

// Examples counts some paths, and names the first.
type Examples struct {
	Count int64
	First string
}

func (e *Examples) add(path string) {
	if e.Count++; e.Count == 1 {
		e.First = path
	}
}

// An unkeptFinder is shown each thing in a tree.
type unkeptFinder struct {
	Unkept
	linked map[[2]uint64]bool // the device and inode of each file so far that has several names
}

// look takes something that lies at onDisk, and is to be stored at a path.
func (f *unkeptFinder) look(onDisk string, info fs.FileInfo, at string) {
	if s, ok := info.Sys().(*syscall.Stat_t); ok && s.Nlink > 1 && info.Mode().IsRegular() {
		if f.linked == nil {
			f.linked = make(map[[2]uint64]bool)
		}
		file := [2]uint64{uint64(s.Dev), s.Ino}
		if f.linked[file] {
			f.HardLinks.add(at)
		}
		f.linked[file] = true
	}
	var names [256]byte
	n, err := unix.Llistxattr(onDisk, names[:])
	// Where SELinux runs, every file has its label, which the system gives anew.
	owners := func(name string) bool { return name != "" && name != "security.selinux" }
	if err == unix.ERANGE || err == nil && slices.ContainsFunc(strings.Split(string(names[:n]), "\x00"), owners) {
		f.Attributes.add(at)
	}
}
