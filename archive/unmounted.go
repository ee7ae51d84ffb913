package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost.org/lanternpost/proof"
)

// This file tells files that were deleted from those whose disk is not mounted. See journal/mounts.md.

// A shortfall is what the last revision has, and a tree neither has nor excludes.
type shortfall struct {
	below   map[pathKey]bool // the folders that lack anything, at any depth
	emptied []string         // the folders that lack some entries of their own, and have none of the others
}

// compare reads a folder's index, and looks for each entry on disk. With an error, it returns what it has found so far.
func (t *diskTree) compare(ctx context.Context, last *Folder) (shortfall, error) {
	ctx, _ = Hurry(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := shortfall{below: make(map[pathKey]bool)}
	var dir string // the entries of one folder come together
	var has, lacks, gone bool
	endDir := func() {
		if lacks && !has {
			s.emptied = append(s.emptied, dir)
		}
		for ; lacks && !s.below[keyOf(dir)]; dir = parent(dir) {
			s.below[keyOf(dir)] = true
		}
	}
	err := last.Walk(ctx, func(e Entry) error {
		if parent(e.Path) != dir {
			endDir()
			dir, has, lacks, gone = parent(e.Path), false, false, t.behindLink(e.Path)
		}
		if _, err := os.Lstat(t.onDisk(e.Path)); !gone && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ENOTDIR) {
			has = true
		} else if !lacks {
			lacks = !t.wouldExclude(e)
		}
		return context.Cause(ctx)
	})
	has = has || err != nil // the rest of its entries are not known
	endDir()
	return s, err
}

// behindLink reports whether a folder above a path has become a link. Lstat would follow that, and the upload does not.
func (t *diskTree) behindLink(at string) bool {
	for dir := parent(at); dir != ""; dir = parent(dir) {
		if info, err := os.Lstat(t.onDisk(dir)); err == nil && info.Mode().Type() == fs.ModeSymlink {
			return true
		}
	}
	return false
}

// wouldExclude reports whether an entry that is not on disk, or a folder above it, matches a pattern.
func (t *diskTree) wouldExclude(e Entry) bool {
	for at := e.Path; at != "" && len(t.exclude) > 0; at = parent(at) {
		if out, _ := t.exclude.leaveOut(subject{path: at, onDisk: path.Join(t.top, at), isDir: at != e.Path || e.Kind == Dir}); out {
			return true
		}
	}
	return false
}

// emptySince reports whether a folder has been empty since before a date, by the time that the kernel keeps and no program can set back.
func (t *diskTree) emptySince(dir string, date proof.Time) bool {
	f, err := os.OpenFile(t.onDisk(dir), os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return false // it is no folder, or the upload fails on it too
	}
	defer f.Close()
	var s unix.Stat_t
	_, err = f.Readdirnames(1)
	return err == io.EOF && unix.Fstat(int(f.Fd()), &s) == nil && proof.At(time.Unix(s.Ctim.Unix()).Add(coarseTimeStep)) < date
}

// checkMounted refuses a tree that lacks entries of the last revision which were on a disk that is no longer mounted. Either that
// revision's record names the mount point, or the folder is empty and has not changed since before the revision, as it would have by a deletion.
//
// An index that cannot be read is no reason to refuse, since to add a tree again is how an owner mends a loss.
func (a *Archive) checkMounted(ctx context.Context, name string, b base, t *diskTree) error {
	if !b.holds.IsFolder || b.root == nil || t.lone != "" {
		return nil
	}
	refuse := func(dir, why string) error {
		return fmt.Errorf("%w: revision %v of %q has entries in %q, which %s; see whether its disk is mounted",
			ErrWouldReplace, b.holds.Revision, name, path.Join(".", dir), why)
	}
	missing, unread := t.compare(ctx, &Folder{Manifest: b.Manifest, archive: a})
	if len(missing.below) == 0 && unread == nil {
		return nil
	}
	for _, dir := range missing.emptied {
		if dir != "" && t.emptySince(dir, b.Date) {
			return refuse(dir, "here is empty and older than that revision")
		}
	}
	mounts, err := a.mountsOf(ctx, &b.Manifest)
	if err != nil && len(missing.emptied) > 0 {
		return fmt.Errorf("nothing was written, since %q has lost all its entries, and it is not known whether a disk was mounted there; try again, or give --replace: %w",
			path.Join(".", missing.emptied[0]), err)
	}
	for _, dir := range mounts {
		if !slices.Contains(t.mounts, dir) && (missing.below[keyOf(dir)] || unread != nil && !t.wouldExclude(Entry{Path: dir, Kind: Dir})) {
			return refuse(dir, "was a mount point then and is none now")
		}
	}
	return context.Cause(ctx)
}
