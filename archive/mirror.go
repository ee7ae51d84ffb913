package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
	"golang.org/x/text/unicode/norm"

	"lanternpost.org/lanternpost/internal/storage/home"
)

// This file finds what a target has and its revision does not, and deletes that for [RestoreOptions.Sync].

var errMounted = errors.New("another disk is mounted there, so nothing in it is deleted; unmount it, or sync into another folder")

// An extra is something that the target has and the revision does not.
type extra struct {
	at    string
	isDir bool
	top   string // the highest extra on the way to it, which may be itself
}

// extrasIn returns the extras in a folder of the target, each folder after its contents. Top is empty unless the folder is one itself.
func (r *restorer) extrasIn(dir, top string) (extras []extra) {
	list, err := readDir(r.root.FS(), path.Join(".", dir))
	if err != nil {
		r.leave(dir, err)
	}
	isHome := home.IsHome(filepath.Join(r.target, dir))
	var spellings map[string]string
	for _, item := range list {
		at := path.Join(dir, item.Name())
		if _, stored := r.stored[keyOf(at)]; !stored && r.isOtherSpelling(at) {
			if spellings == nil {
				spellings = r.spellingsIn(dir)
			}
			if at = r.respell(at, spellings[r.blur(at)], list); at == "" {
				continue
			}
		}
		x := extra{at, item.IsDir(), top}
		if top == "" {
			x.top = at
		}
		if x.isDir { // first, since it may be a home or another disk
			r.letEnter(at, 0o500)
		}
		switch kind, stored := r.stored[keyOf(at)]; {
		case stored && top == "" && (kind == Dir || !x.isDir):
			if kind == Dir && x.isDir {
				extras = append(extras, r.extrasIn(at, "")...)
			}
		case isMarker(item):
		case draftPattern.MatchString(item.Name()) && !x.isDir:
			if top != "" { // the other folders have been swept
				removeIfAbandoned(r.root, at)
			}
		case isHome && home.Keeps(item.Name()), x.isDir && home.IsHome(filepath.Join(r.target, at)):
			r.leave(at, errHome)
		case x.isDir && r.isMounted(at):
			r.leave(at, errMounted)
		case x.isDir || item.Type()&^fs.ModeSymlink == 0:
			if x.isDir {
				extras = append(extras, r.extrasIn(at, x.top)...)
			}
			if extras = append(extras, x); r.Overwrite {
				continue
			} else if info, err := r.root.Lstat(at); err == nil {
				r.doubtful[at] = r.localOf(at, info)
			}
		}
	}
	return extras
}

// leave names something that a sync cannot delete or look into. No file of the revision is missing for that, so the other deletes go on.
func (r *restorer) leave(at string, why error) {
	r.left = append(r.left, at)
	r.mention(fmt.Errorf("sync %q: %w", path.Join(".", at), why))
}

// isOtherDisk reports whether a folder belongs to another disk than the one above it. It is replaced by tests.
var isOtherDisk = func(dir *os.File, above fs.FileInfo) bool {
	info, err := dir.Stat()
	return isMountPoint(dir) || err == nil && info.Sys().(*syscall.Stat_t).Dev != above.Sys().(*syscall.Stat_t).Dev
}

func (r *restorer) isMounted(at string) bool {
	dir, err := r.root.Open(at)
	if err != nil { // then it cannot be emptied either
		return false
	}
	defer dir.Close()
	above, err := r.root.Lstat(path.Dir(at))
	return err == nil && isOtherDisk(dir, above)
}

// isOtherSpelling reports whether the disk lists one of the revision's entries under this path.
func (r *restorer) isOtherSpelling(at string) bool {
	hash := keyOf(r.blur(at))
	if _, claimed := r.claimed[[8]byte(hash[:])]; !claimed {
		return false
	}
	same, _ := ignoresCase(r.root, at)
	return same || r.normalizing
}

// spellingsIn returns the paths of a stored folder's entries, by their blurred forms.
func (r *restorer) spellingsIn(dir string) map[string]string {
	spellings := make(map[string]string)
	top, err := r.folder.Lookup(r.network, "/"+dir)
	if err == nil && top.Kind == Dir {
		var e Entry
		for e, err = range r.folder.List(r.network, top) {
			spellings[r.blur(e.Path)] = e.Path
		}
	}
	if err != nil {
		r.leave(dir, err)
	}
	return spellings
}

// respell gives what the disk lists at one path the case of the stored one. It returns the path to go on with, or none.
func (r *restorer) respell(at, stored string, list []fs.DirEntry) string {
	isListed := func(item fs.DirEntry) bool {
		return item.Name() != path.Base(at) && strings.EqualFold(item.Name(), path.Base(stored))
	}
	if stored == "" || slices.ContainsFunc(list, isListed) || !r.has(stored) { // the disk tells these two apart after all
		return ""
	}
	from, to := norm.NFD.String(at), norm.NFD.String(stored)
	if from == to || !strings.EqualFold(from, to) { // the disk chooses how accents are written
		return stored
	}
	// Some disks do nothing if only the case is to change. A crash in between leaves an extra, which is judged as any other.
	between := path.Join(path.Dir(at), "renamed-"+randomHex(8))
	err := r.alter(at, func() error {
		if err := r.root.Rename(at, between); err != nil {
			return err
		} else if err := renameBeside(r.root, between, stored, 0); err != nil { // the system may remember that the name was taken
			return errors.Join(err, r.root.Rename(between, at))
		}
		return nil
	})
	if err != nil {
		r.leave(at, err)
	}
	return stored
}

// remove deletes some of the extras. An empty folder that no revision has may be a part of what is kept, as in a repository.
// So it goes only if no file is kept and its top has nothing but folders, or if only folders are in an entry's way.
func (r *restorer) remove(extras []extra, inTheWay bool) {
	try := func(x extra, remove func(string) error) {
		if r.network.Err() != nil {
			return
		}
		if parent(x.at) != "" {
			r.letEnter(parent(x.at), 0o700) // an earlier revision may have had it read-only
		}
		if err := remove(x.at); err != nil && !errors.Is(err, errUnsaved) && !errors.Is(err, syscall.ENOTEMPTY) && !errors.Is(err, fs.ErrNotExist) {
			r.leave(x.at, err)
		}
	}
	for _, x := range extras {
		if !x.isDir {
			try(x, r.clear)
		}
	}
	bare := make(map[string]bool)
	for _, x := range extras {
		if x.isDir && x.at == x.top && (inTheWay || len(r.kept.Paths) == 0) {
			bare[x.top] = r.hasOnlyFolders(x.top)
		}
	}
	for _, x := range extras {
		if saved := r.spare[x.at]; x.isDir && (r.Overwrite || bare[x.top] || saved != nil && saved.info.IsDir()) && !slices.Contains(r.left, x.at) {
			try(x, r.removeFolder)
		}
	}
}

func (r *restorer) hasOnlyFolders(dir string) bool {
	list, err := readDir(r.root.FS(), dir)
	return err == nil && !slices.ContainsFunc(list, func(item fs.DirEntry) bool {
		at := path.Join(dir, item.Name())
		return !isMarker(item) && (!item.IsDir() || slices.Contains(r.left, at) || !r.hasOnlyFolders(at))
	})
}

// removeFolder removes an empty folder, and never a file that has taken its place.
func (r *restorer) removeFolder(at string) error {
	r.dropLoneMarkers(at)
	return r.discard(at, func() error {
		dir, err := r.root.Open(path.Dir(at))
		if err != nil {
			return err
		}
		defer dir.Close()
		return os.NewSyscallError("rmdir", unix.Unlinkat(int(dir.Fd()), path.Base(at), unix.AT_REMOVEDIR))
	})
}

// confirmMirror reads the target once more, and reports whether it matches the revision. It is called while the folders can still be entered.
func (r *restorer) confirmMirror(ctx context.Context) bool {
	for _, at := range r.shut {
		defer r.letRead(at)()
	}
	err := compare(r.folder.source(ctx), &r.folder.Manifest, r.root.Name())
	if m, differs := errors.AsType[*Mismatch](err); differs {
		m.Differences = slices.DeleteFunc(m.Differences, func(d Difference) bool {
			return d.Change == Added && markerPattern.MatchString(path.Base(d.Path))
		})
		if err = nil; len(m.Differences) > 0 {
			err = fmt.Errorf("%s does not match the folder after the sync: %v", r.root.Name(), m) // not wrapped: no proof is at fault
		}
	}
	if err != nil {
		r.mention(err)
	}
	return err == nil
}
