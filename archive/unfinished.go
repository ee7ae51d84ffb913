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
	"lanternpost.org/lanternpost/internal/storage/home"
)

// This file keeps an add from publishing a tree that a restore has left half done. See journal/bugs/archive-3205.md.
//
// A restore keeps a marker in its target from its first change until nothing is missing. The marker's name says which folder
// and path it is for, so that only a restore which covers the same files takes it away. Its maker holds a lock on it, as on a draft.

const markerPrefix = ".lanternpost-unfinished-"

var markerPattern = regexp.MustCompile(`^` + regexp.QuoteMeta(markerPrefix) + `[0-9a-f]{24}$`)

// markerStems returns what the markers of any restore of this folder begin with, and those of this one's path.
func (r *restorer) markerStems() (folder, own string) {
	folder = fmt.Sprintf("%s%.4x", markerPrefix, sha256.Sum256([]byte(r.folder.Name)))
	return folder, fmt.Sprintf("%s%.4x", folder, sha256.Sum256([]byte(path.Clean("/"+r.Path))))
}

// mark durably makes the marker, unless there is one. If the top takes no file, it goes in a folder on the way to name. The caller holds r.naming.
func (r *restorer) mark(name string) (err error) {
	if r.marker != nil {
		return nil
	}
	_, stem := r.markerStems()
	dir := "."
	for next := range strings.SplitSeq(name, "/") {
		var file *os.File
		var at string
		if file, at, err = newLocked(r.root, func() string { return path.Join(dir, stem+randomHex(4)) }); err != nil {
			dir = path.Join(dir, next)
			continue
		}
		// No file depends on the text, so a full disk may drop it.
		_, _ = fmt.Fprintf(file, "A restore of %q into this folder has not finished, so files may be missing or old.\nRun it to its end. To add the tree as it is, delete this file.\n%s", r.folder.Name, r.topLine())
		if err := r.syncFolder(dir); err != nil {
			return errors.Join(err, r.root.Remove(at), file.Close())
		}
		r.marker = file
		r.noteMarker(at)
		return nil
	}
	return err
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

// noteMarker remembers a marker for which this restore can stand in.
func (r *restorer) noteMarker(at string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.markers == nil {
		r.markers = make(map[string][]string)
	}
	if folder, own := r.markerStems(); r.Sync || strings.HasPrefix(path.Base(at), own) || r.Path == "" && strings.HasPrefix(path.Base(at), folder) {
		r.markers[path.Dir(at)] = append(r.markers[path.Dir(at)], at)
	}
}

// settleMarker is called once no more files will be changed. If some are missing, it sees to it that a marker stays.
func (r *restorer) settleMarker(whole bool) {
	if whole {
		r.marker.Close() // it is now abandoned, like those of earlier runs
		return
	}
	_, own := r.markerStems()
	unmarked := r.mark("") != nil
	for dir, list := range r.markers { // so that repeated failures leave only one
		r.markers[dir] = slices.DeleteFunc(list, func(at string) bool { return unmarked || !strings.HasPrefix(path.Base(at), own) })
	}
}

// dropMarkers removes the abandoned markers in a folder. One that is still needed is locked, or was not noted.
func (r *restorer) dropMarkers(dir string) {
	if len(r.markers[dir]) > 0 && r.syncFolder(dir) == nil { // or else a power cut could keep the removal, and lose a file
		for _, at := range r.markers[dir] {
			removeIfAbandoned(r.root, at)
		}
	}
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
