package gateway

import (
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
)

// nested passes on the entries of a walk so that each folder comes right before its contents. The index has all of a folder's own
// entries first, and GNU tar gives a folder its time and permissions as soon as it meets an entry outside it. It would then spoil
// that time, and be unable to write in a read-only folder.
func nested(walk func(visit func(archive.Entry) error) error, visit func(archive.Entry) error) error {
	// A subfolder is kept by its name alone, since a few stored bytes can stand for a very long path.
	type subfolder struct {
		name     string
		perm     fs.FileMode
		modified time.Time
	}
	open, held := ".", [][]subfolder{nil} // those that are yet to come, for the open folder and each above it
	// release passes on the first n that the open folder holds.
	release := func(n int) error {
		last := &held[len(held)-1]
		for _, s := range (*last)[:n] {
			if err := visit(archive.Entry{Path: path.Join(open, s.name), Kind: archive.Dir, Perm: s.perm, Modified: s.modified}); err != nil {
				return err
			}
		}
		*last = (*last)[n:]
		return nil
	}
	// moveTo opens a folder that is open or above that, or a subfolder of one of those. What it passes over is empty.
	moveTo := func(dir string) error {
		for open != dir {
			waiting := held[len(held)-1]
			if open == path.Dir(dir) {
				err := release(1 + slices.IndexFunc(waiting, func(s subfolder) bool { return s.name == path.Base(dir) }))
				open, held = dir, append(held, nil)
				return err
			} else if open == "." {
				return archive.ErrFormat
			} else if err := release(len(waiting)); err != nil {
				return err
			}
			open, held = path.Dir(open), held[:len(held)-1]
		}
		return nil
	}
	err := walk(func(e archive.Entry) error {
		if err := moveTo(path.Dir(e.Path)); err != nil {
			return err
		} else if e.Kind != archive.Dir {
			return visit(e)
		}
		held[len(held)-1] = append(held[len(held)-1], subfolder{strings.Clone(e.Name()), e.Perm, e.Modified})
		return nil
	})
	if err != nil {
		return err
	} else if err := moveTo("."); err != nil {
		return err
	}
	return release(len(held[0]))
}
