package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"

	"lanternpost.org/lanternpost/internal/base/system"
)

// This file replaces and deletes files so that no edit is lost, whenever it comes. A file is read once more, is moved
// to a draft's name where nobody opens it, and is deleted only if it is then still the same. See journal/restoring.md.

var errOpen = errors.New("a program has it open for writing; close it there, and run this again")

// beforeMove is replaced by tests. It is called between the last look at a name and its change.
var beforeMove = func(name string) {}

// replace moves a draft to e's path. It gives errUnsaved if what is there may not go.
func (r *restorer) replace(draft string, e Entry) error {
	for range attempts {
		info, err := r.root.Lstat(e.Path)
		switch {
		case r.Overwrite || err == nil && (info.IsDir() || isAlias(r.root, e.Path)): // nothing replaces a folder or an alias
			return r.alter(e.Path, func() error { return r.root.Rename(draft, e.Path) })
		case err == nil:
			err = r.displace(e, draft)
		default:
			beforeMove(e.Path)
			err = r.alter(e.Path, func() error { return renameToNew(r.root, draft, e.Path) })
		}
		if overtaken := errors.Is(err, syscall.EEXIST) || info != nil && errors.Is(err, fs.ErrNotExist) && r.has(draft); !overtaken {
			return err
		}
	}
	return errUnsaved
}

// clear removes a file or link that stands where a folder is to be, or that the revision does not have.
func (r *restorer) clear(at string) error {
	if r.Overwrite {
		return r.discard(at, func() error { return r.root.Remove(at) })
	}
	err := r.unlessProtected(at, func() error { return nil }) // so that a key or an alias is named for what it is
	if err == nil {
		err = r.displace(Entry{Path: at, Kind: Dir}, "")
	}
	if errors.Is(err, errUnsaved) {
		r.keep(at)
	}
	return err
}

// A guard is what is known of the programs that write to a file.
type guard struct {
	isOpen   bool        // one has it open
	excludes bool        // none has, and any other must wait until the file is closed
	waits    func() bool // whether one has come since
}

var unguarded = guard{waits: func() bool { return false }}

// displace deletes the file or link at e's path if that is spare, and puts the draft in its place if there is one.
func (r *restorer) displace(e Entry, draft string) error {
	before, err := r.root.Lstat(e.Path)
	if err != nil {
		return err
	}
	g := unguarded
	var file *os.File
	if before.Mode().IsRegular() {
		if file, err = r.open(e.Path); err == nil {
			defer file.Close()
			_ = system.TryLock(file.Fd()) // or another restore might take it for an abandoned draft
			g = excludeWriters(file, before)
		}
	}
	l := r.look(e.Path)
	if l == nil { // it has gone, though a folder may have come in its place
		return fs.ErrNotExist
	} else if !r.isSpare(e, l) {
		return errUnsaved
	} else if g.isOpen && e.Kind == File && r.alreadyThere(e) { // another restore may just have put it there
		return r.removeDraft(draft)
	} else if g.isOpen {
		return errOpen
	}
	beforeMove(e.Path)
	aside := cmp.Or(draft, draftName(e.Path))
	if draft == "" {
		err = r.discard(e.Path, func() error { return r.root.Rename(e.Path, aside) })
	} else {
		err = r.alter(e.Path, func() error { return exchange(r.root, draft, e.Path) })
	}
	if err != nil {
		return err
	}
	after, err := r.root.Lstat(aside)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil && (g.excludes && os.SameFile(before, after) || r.isSpare(e, r.look(aside))) && !g.waits() {
		file.Close() // or a network's disk, or one under FUSE, would keep it under another name
		return r.removeDraft(aside)
	}
	return r.putBack(aside, e, draft != "")
}

// removeDraft removes what has a draft's name, unless another restore has done so.
func (r *restorer) removeDraft(draft string) error {
	if err := r.root.Remove(draft); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// putBack undoes a displacement that has met an edit. If the path has been written again meanwhile, one of the two gets a name beside it.
func (r *restorer) putBack(aside string, e Entry, exchanged bool) error {
	r.naming.Lock()
	defer r.naming.Unlock()
	if exchanged && exchange(r.root, aside, e.Path) == nil {
		if l := r.look(aside); l != nil && r.isIn(r.folder, e, l) {
			return errUnsaved
		}
	} else if renameToNew(r.root, aside, e.Path) == nil {
		return errUnsaved
	}
	beside := path.Join(path.Dir(e.Path), "kept-"+randomHex(8))
	if err := renameToNew(r.root, aside, beside); err != nil {
		return fmt.Errorf("%w; an edit of it is in %q, so move that away before the next run: %v", errStranded, aside, err)
	}
	r.keep(beside)
	return errUnsaved
}

var errStranded = errors.New("it was written while it was being replaced")

// renameToNew is a rename that replaces nothing. Where the disk cannot promise that, it looks first.
func renameToNew(root *os.Root, from, to string) error {
	err := renameBeside(root, from, to, renameNoReplace)
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	} else if _, err := root.Lstat(to); err == nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: syscall.EEXIST}
	}
	return root.Rename(from, to)
}

// exchange swaps a draft with what has a name. Where the disk cannot do that in one step, the name is absent for a moment.
func exchange(root *os.Root, draft, name string) error {
	err := renameBeside(root, draft, name, renameExchange)
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	third := draftName(name)
	if err := root.Rename(name, third); err != nil {
		return err
	} else if err := renameToNew(root, draft, name); err != nil {
		return errors.Join(err, renameToNew(root, third, name))
	}
	return root.Rename(third, draft)
}

// renameBeside renames within one folder, with some of the system's flags. It is replaced by tests.
var renameBeside = func(root *os.Root, from, to string, flags uint) error {
	dir, err := root.Open(path.Dir(from))
	if err != nil {
		return err
	}
	defer dir.Close()
	if err = renameAt(int(dir.Fd()), path.Base(from), path.Base(to), flags); err == nil {
		return nil
	} else if err == syscall.EINVAL || err == syscall.EPERM { // from a disk or a sandbox that does not know the flags
		err = errors.ErrUnsupported
	}
	return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
}
