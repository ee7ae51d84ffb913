package archive

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/system"
	"lanternpost.org/lanternpost/internal/storage/home"
)

// This file keeps an add from publishing a tree that a restore has left half done. See journal/bugs/archive-3205.md.
//
// A marker says that some restore has left files missing. A restore keeps one in its target from its first change until nothing is missing.
// It goes only when that has become false: a restore of the same files has ended with none missing, or nothing is left that it could speak of.
// It is no part of its tree, and needs no lock. A lock that is held only shows that its maker is still at work.

const markerPrefix = ".lanternpost-unfinished-"

var markerPattern = regexp.MustCompile(`^` + regexp.QuoteMeta(markerPrefix) + `[0-9a-f]{24}$`)

// markerStems returns what the names of markers in a folder of the target begin with: those of any restore of this folder, and those of this one's path.
// The folder has a part in them, since a marker that lies deeper may be for another target.
func (r *restorer) markerStems(dir string) (folder, own string) {
	folder = fmt.Sprintf("%s%.4x", markerPrefix, sha256.Sum256(fmt.Appendf(nil, "%v%q%q", r.folder.archive.blocks.Collection(), r.folder.Name, dir)))
	return folder, fmt.Sprintf("%s%.4x", folder, sha256.Sum256([]byte(path.Clean("/"+r.Path))))
}

// repeats reports whether a marker was left by a restore of the same path as this one.
func (r *restorer) repeats(marker string) bool {
	_, own := r.markerStems(path.Dir(marker))
	return strings.HasPrefix(path.Base(marker), own)
}

// covers reports whether this restore is of all the files that a marker is for.
func (r *restorer) covers(marker string) bool {
	folder, _ := r.markerStems(path.Dir(marker))
	return r.repeats(marker) || r.Path == "" && strings.HasPrefix(path.Base(marker), folder)
}

// mark durably makes the marker, unless there is one. If the top takes no file, it goes in a folder on the way to name. The caller holds r.naming.
func (r *restorer) mark(name string) (err error) {
	if r.marker != nil {
		return nil
	}
	dir := "."
	for next := range strings.SplitSeq(name, "/") {
		if err = r.markIn(dir); err == nil || isFull(err) {
			break
		}
		dir = path.Join(dir, next)
	}
	return err
}

func (r *restorer) markIn(dir string) error {
	_, stem := r.markerStems(dir)
	file, at, err := newLocked(r.root, func() string { return path.Join(dir, stem+randomHex(4)) })
	if err != nil {
		return err
	}
	// No file depends on the text, so a full disk may drop it. Another user may finish the restore, and reads it if the disk allows.
	_ = file.Chmod(0o644)
	_, _ = fmt.Fprintf(file, "A restore of %q into this folder has not finished, so files may be missing or old.\nRun it to its end. To add the tree as it is, delete this file.\n%s", r.folder.Name, r.topLine())
	if err := r.syncFolder(dir); err != nil {
		return errors.Join(err, r.root.Remove(at), file.Close())
	}
	r.marker, r.markerPath = file, at
	return nil
}

func randomHex(bytes int) string {
	random := make([]byte, bytes)
	rand.Read(random)
	return fmt.Sprintf("%x", random)
}

func (r *restorer) syncFolder(name string) error {
	dir, err := r.root.Open(name)
	if err != nil {
		return err
	}
	return syncDir(dir)
}

// noteMarker remembers the marker of another restore, in one of this one's folders.
func (r *restorer) noteMarker(at string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.markers = append(r.markers, at)
}

// leaveMarker sees to it that a target in which something is missing has a marker, and only one however often this restore has failed.
func (r *restorer) leaveMarker() {
	if r.marker != nil && !r.has(r.markerPath) { // a restore that could not see the lock has ended meanwhile
		r.marker.Close()
		r.marker = nil
	}
	err := r.mark("")
	for i := 0; err != nil && i < len(r.dirs); i++ {
		if r.markIn(r.dirs[i].path()) == nil {
			err = nil
		}
	}
	if err == nil {
		r.retire(r.repeats)
	} else if !slices.ContainsFunc(r.markers, r.covers) {
		r.mention(fmt.Errorf("the target could not be marked as unfinished, so an add of it would leave out what is missing: %w", err))
	}
}

// unmark is for a restore that has ended with nothing missing. If its target has nothing but the revision, no marker at all speaks of it.
func (r *restorer) unmark(isMirror bool) {
	if r.marker != nil {
		r.marker.Close()
		r.noteMarker(r.markerPath)
	}
	r.retire(func(at string) bool { return isMirror || r.covers(at) })
}

// retire chooses the markers that are to go. Each goes with the last change to its folder.
func (r *restorer) retire(isOutdated func(marker string) bool) {
	r.retired = make(map[string][]string)
	for _, at := range r.markers {
		if isOutdated(at) {
			r.retired[path.Dir(at)] = append(r.retired[path.Dir(at)], at)
		}
	}
}

// dropMarkers removes some markers from one folder, but for those of restores that are still at work.
func (r *restorer) dropMarkers(markers []string) {
	for _, at := range markers {
		err := r.syncFolder(path.Dir(at)) // or else a power cut could keep the removal, and lose a file
		if err == nil && probeLock(r.root, at) != system.ErrHeld {
			err = r.root.Remove(at)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			r.mention(fmt.Errorf("the marker %q is no longer needed, but could not be removed; delete it: %w", at, err))
		}
	}
}

func isMarker(item fs.DirEntry) bool { return !item.IsDir() && markerPattern.MatchString(item.Name()) }

// dropLoneMarkers removes the markers from a folder that has nothing else left.
func (r *restorer) dropLoneMarkers(dir string) {
	list, _ := readDir(r.root.FS(), dir)
	var markers []string
	for _, item := range list {
		if !isMarker(item) {
			return
		}
		markers = append(markers, path.Join(dir, item.Name()))
	}
	r.dropMarkers(markers)
}

func errUnfinished(marker string) error {
	return fmt.Errorf("%w: a restore into %s has not finished, so files may be missing or old; run it to its end, or to add the tree as it is, delete %s",
		client.ErrBadInput, filepath.Dir(marker), marker)
}

// checkNotWithinRestore refuses a folder that lies below the target of an unfinished restore. It passes over folders in which anybody may leave a file.
func checkNotWithinRestore(dir string) error {
	for dir = home.RealPath(dir); dir != filepath.Dir(dir); {
		dir = filepath.Dir(dir)
		if info, err := os.Stat(dir); err != nil || info.Mode()&fs.ModeSticky != 0 {
			continue
		}
		var err error
		eachName(os.Open, dir, func(name string) {
			if markerPattern.MatchString(name) {
				err = errUnfinished(filepath.Join(dir, name))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
