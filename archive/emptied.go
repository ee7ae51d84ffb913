package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// This file refuses a tree in which a folder has lost files and keeps none, since that is how a disk that is not mounted looks. See journal/mounts.md.

// An EmptiedError reports the folders of a tree that have lost files, other than by a move, and keep none as it was.
// Nothing was written. It is also [ErrWouldReplace]. To go ahead, give the folders as [AddOptions.Remove].
type EmptiedError struct {
	Folders []string // in order; the top is "."
	Files   int      // that are gone from them
}

func (e *EmptiedError) Error() string {
	where := fmt.Sprintf("%q", e.Folders[0])
	if len(e.Folders) > 1 {
		where += fmt.Sprintf(" and %d more folders", len(e.Folders)-1)
	}
	return fmt.Sprintf("%v: %d files of the last revision are gone from %s, and none is left there as it was; see whether a disk is not mounted", ErrWouldReplace, e.Files, where)
}

func (e *EmptiedError) Unwrap() error { return ErrWouldReplace }

// A shortfall compares a tree with the last revision of its folder. Links count as files here.
type shortfall struct {
	tree  *diskTree
	last  *Folder
	gone  []Entry          // the files that the tree neither has nor excludes, and those of bare folders that differ
	keeps map[pathKey]bool // the folders that still have one of their files as it was, at any depth
	bare  []string         // the folders whose disks have gone, so that nothing in them is kept

	unfinished error // that a restore into the tree has stopped half way
}

// checkEmptied returns an [EmptiedError] unless every such folder is among those to remove.
func (a *Archive) checkEmptied(ctx context.Context, name string, b base, t *diskTree, source origin, remove []string) error {
	if !b.holds.IsFolder || t.lone != "" {
		return nil
	}
	hurried, _ := Hurry(ctx)
	hurried, cancel := context.WithCancel(hurried)
	defer cancel()
	s := &shortfall{tree: t, last: &Folder{Manifest: b.folder, archive: a}, keeps: make(map[pathKey]bool), bare: t.unmounted(source.mounts)}
	if unread := s.find(hurried); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if unread != nil {
		if same, err := t.comesTo(ctx, b.folder); same || err != nil { // to add the same tree again is how an owner mends a lost index
			return err
		}
		return fmt.Errorf("%w: the tree differs from revision %v of %q, whose index could not be read to see which files are gone: %v", ErrWouldReplace, b.holds.Revision, name, unread)
	}
	if s.unfinished != nil {
		return s.unfinished
	}
	for _, dir := range remove {
		if s.keeps[keyOf(dir)] {
			return fmt.Errorf("%w: %q is said to be removed, but still has files of the last revision; to leave those out, exclude it", client.ErrBadInput, path.Join(".", dir))
		} else if slices.ContainsFunc(s.gone, func(e Entry) bool { return isBelow(e.Path, dir) }) {
			t.bereft = append(t.bereft, dir)
		}
	}
	s.excuse(func(e Entry) bool {
		return slices.ContainsFunc(remove, func(dir string) bool { return isBelow(e.Path, dir) }) || parent(e.Path) == "" && isStillIn(source.dir, e)
	})
	if len(s.gone) > 0 {
		if err := s.findByContent(hurried); err != nil {
			return err
		}
	}
	if len(s.gone) == 0 {
		return nil
	}
	emptied := &EmptiedError{Files: len(s.gone)}
	for _, e := range s.gone {
		dir := parent(e.Path)
		for dir != "" && !s.keeps[keyOf(parent(dir))] {
			dir = parent(dir)
		}
		emptied.Folders = append(emptied.Folders, path.Join(".", dir))
	}
	emptied.Folders = sortedSet(emptied.Folders)
	return emptied
}

// comesTo reports whether the tree has exactly the entries of a manifest.
func (t *diskTree) comesTo(ctx context.Context, m Manifest) (bool, error) {
	own := m
	err := t.describe(ctx, &own)
	return err == nil && m.root != nil && bytes.Equal(codec.Encode(own.root), codec.Encode(m.root)), err
}

// describe gives a manifest the tree's root and counts. It reads every file, and asks the network nothing.
func (t *diskTree) describe(ctx context.Context, m *Manifest) (err error) {
	w := newTreeWriter(func(chunk []byte, _ bool) (blob, error) {
		return blob{size: int64(len(chunk)), ChunkID: ChunkID{m.space, proof.ContentRoot(chunk)}}, nil
	})
	if err := t.copyTo(ctx, w, AddOptions{}); err != nil {
		return err
	}
	m.root, err = w.finish()
	m.Counts = w.Counts
	return err
}

// isStillIn reports whether a folder on disk has a file as it was. No disk has then gone away with it: the caller has named another tree.
func isStillIn(dir string, e Entry) bool {
	if dir == "" {
		return false
	} else if e.Kind == Link {
		target, _ := os.Readlink(filepath.Join(dir, e.Path))
		return target == e.Target
	}
	info, err := os.Lstat(filepath.Join(dir, e.Path))
	return err == nil && looksAs(e, info)
}

func looksAs(e Entry, info fs.FileInfo) bool {
	return e.Kind == File && info.Size() == e.Size && info.ModTime().Equal(e.Modified)
}

// isBelow reports whether a stored path is a folder's, or lies below that.
func isBelow(at, dir string) bool { return dir == "" || strings.HasPrefix(at+"/", dir+"/") }

// removals returns the stored paths of folders that are given from the top of the tree.
func removals(given []string) (dirs []string, _ error) {
	for _, text := range given {
		dir := path.Clean("./" + text)
		if text == "" || isBelow(dir, "..") {
			return nil, fmt.Errorf("%w: %q is no path from the top of the tree", client.ErrBadInput, text)
		} else if dir == "." {
			dir = ""
		}
		dirs = append(dirs, dir)
	}
	return dirs, nil
}

func (s *shortfall) isBare(at string) bool {
	return slices.ContainsFunc(s.bare, func(point string) bool { return isBelow(at, point) })
}

func (s *shortfall) keep(dir string) {
	if s.isBare(dir) {
		return
	}
	for ; !s.keeps[keyOf(dir)]; dir = parent(dir) {
		s.keeps[keyOf(dir)] = true
	}
}

// excuse forgets some of the files that are gone, and those whose folders keep others.
func (s *shortfall) excuse(some func(Entry) bool) {
	s.gone = slices.DeleteFunc(s.gone, func(e Entry) bool { return s.keeps[keyOf(parent(e.Path))] || some(e) })
}

// walk visits each file of the last revision with what the tree has in its place, which is nil if that is no file or link.
func (s *shortfall) walk(ctx context.Context, visit func(Entry, fs.FileInfo)) error {
	dir, behindLink := "", false // the entries of one folder come together
	return s.last.Walk(ctx, func(e Entry) error {
		if e.Kind == Dir {
			return nil
		} else if parent(e.Path) != dir {
			dir, behindLink = parent(e.Path), s.tree.behindLink(e.Path)
		}
		switch info, err := os.Lstat(s.tree.onDisk(e.Path)); {
		case behindLink, errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ENOTDIR), err == nil && info.Mode().Type()&^fs.ModeSymlink != 0:
			visit(e, nil)
		case err == nil: // any other error is in a folder that is excluded, or the tree would have been refused
			visit(e, info)
		}
		return context.Cause(ctx)
	})
}

// find goes by sizes and times, and reads no file.
func (s *shortfall) find(ctx context.Context) error {
	return s.walk(ctx, func(e Entry, info fs.FileInfo) {
		if s.unfinished == nil && e.Kind == File && (info == nil || !looksAs(e, info)) {
			s.unfinished = s.tree.checkRestored(e)
		}
		if info != nil && looksAs(e, info) {
			s.keep(parent(e.Path))
		} else if (info == nil || s.isBare(e.Path)) && !s.keeps[keyOf(parent(e.Path))] && !s.tree.wouldExclude(e) {
			s.gone = append(s.gone, e)
		}
	})
}

// A likeness is what a file has in common with its copies: its size and hash, or its target if it is a link.
type likeness struct {
	size   int64
	sha256 Digest
	target string
}

func likenessOf(e Entry) likeness { return likeness{e.Size, e.SHA256, e.Target} }

// unreadable is the likeness of what cannot be read. No entry has it.
var unreadable = likeness{size: -1}

func likenessAt(in *os.Root, name string, info fs.FileInfo) likeness {
	if target, err := in.Readlink(name); err == nil {
		return likeness{target: target}
	} else if info.Mode().IsRegular() {
		if file, _, err := openFile(in, name); err == nil {
			defer file.Close()
			hash := sha256.New()
			if size, err := io.Copy(hash, file); err == nil {
				return likeness{size: size, sha256: Digest(hash.Sum(nil))}
			}
		}
	}
	return unreadable
}

// findByContent looks for files that have only another time, and for those that have moved. An empty one may be a marker, and proves nothing.
func (s *shortfall) findByContent(ctx context.Context) error {
	sought, sizes, bereft := make(map[likeness][]string), make(map[int64]bool), make(map[string]bool)
	for _, e := range s.gone {
		sought[likenessOf(e)], sizes[e.Size], bereft[parent(e.Path)] = append(sought[likenessOf(e)], e.Path), true, true
	}
	mayHelp := func(at string) bool {
		for at != "" {
			if at = parent(at); bereft[at] && !s.keeps[keyOf(at)] {
				return true
			}
		}
		return false
	}
	had := make(map[string]likeness) // a copy that was there before is no move
	same := make(map[string]bool)
	err := s.walk(ctx, func(e Entry, info fs.FileInfo) {
		if info != nil && sought[likenessOf(e)] != nil {
			had[e.Path] = likenessOf(e)
		}
		if info != nil && (e.Kind == Link || info.Size() == e.Size) && mayHelp(e.Path) && likenessAt(s.tree.root, e.Path, info) == likenessOf(e) {
			if same[e.Path] = true; e.Kind == Link || e.Size > 0 {
				s.keep(parent(e.Path))
			}
		}
	})
	if s.excuse(func(e Entry) bool { return same[e.Path] }); err != nil || len(s.gone) == 0 {
		return err
	}
	moved := make(map[string]bool)
	err = s.tree.walk(func(in *os.Root, info fs.FileInfo, at string) error {
		if info.Mode().Type() != fs.ModeSymlink && (!info.Mode().IsRegular() || !sizes[info.Size()]) {
			return nil
		}
		like := likenessAt(in, info.Name(), info)
		if from := sought[like]; len(from) > 0 && had[at] != like {
			moved[from[0]], sought[like] = true, from[1:]
			common := parent(from[0])
			for !isBelow(at, common) {
				common = parent(common)
			}
			if like.size > 0 { // an empty marker may be all that a mount point has
				s.keep(common)
			}
		}
		return context.Cause(ctx)
	})
	s.excuse(func(e Entry) bool { return moved[e.Path] })
	return err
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

// wouldExclude reports whether a file that is not on disk, or a folder above it, matches a pattern.
func (t *diskTree) wouldExclude(e Entry) bool {
	for at := e.Path; at != "" && len(t.exclude) > 0; at = parent(at) {
		if t.exclude.matches(subject{path: at, onDisk: path.Join(t.top, at), isDir: at != e.Path}) {
			return true
		}
	}
	return false
}
