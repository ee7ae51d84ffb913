package archive

import (
	"io/fs"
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
	if file, linked := hardLinked(onDisk, info); linked {
		if f.linked == nil {
			f.linked = make(map[[2]uint64]bool)
		}
		if f.linked[file] {
			f.HardLinks.add(at)
		}
		f.linked[file] = true
	}
	if hasAttributes(onDisk) {
		f.Attributes.add(at)
	}
}
