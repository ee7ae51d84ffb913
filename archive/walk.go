package archive

import (
	"errors"
	"fmt"
	"math"
	"path"
	"strings"

	"lanternpost.org/lanternpost/proof"
)

// A visitor is told of an entry and its slash-separated path.
type visitor = func(path string, e Entry) error

// A walk visits everything in a folder, each folder before its contents. A few listings
// that name each other can stand for any number of entries, so it stops at the first
// file, byte, folder or link that is more than the manifest admits to.
type walk struct {
	source source
	visit  visitor
	// unlisted, if set, is told of a listing that cannot be read. The walk goes on if it returns nil.
	unlisted func(path string, err error) error
}

var (
	errExcess  = fmt.Errorf("%w: it has more in it than its manifest says", ErrFormat)
	errTooDeep = fmt.Errorf("%w: folders nested over %d deep", ErrFormat, maxNesting)
)

func (w walk) run(m Manifest) error { return w.below(m.Top(), ".", &m) }

// below walks the folder at a path, and takes what it meets from what is left.
func (w walk) below(dir Entry, at string, left *Manifest) error {
	if strings.Count(at, "/") >= maxNesting {
		return errTooDeep
	}
	for e, err := range w.source.list(dir) {
		if err != nil && w.unlisted != nil {
			return w.unlisted(at, err)
		} else if err != nil {
			return err
		}
		if e.Kind == File {
			left.Files, left.Bytes = left.Files-1, left.Bytes-e.Size()
		} else {
			left.FoldersAndLinks--
		}
		if left.Files < 0 || left.Bytes < 0 || left.FoldersAndLinks < 0 {
			return errExcess
		}
		name := path.Join(at, e.Name)
		err = w.visit(name, e)
		if err == nil && e.Kind == Dir {
			err = w.below(e, name, left)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Uncounted is the FoldersAndLinks of a manifest in version 1, which did not record them.
const Uncounted = math.MaxInt64

// ErrInflated reports a folder in the first format whose few listings stand for very many
// folders and links. It is also ErrFormat. To read it anyway, set its FoldersAndLinks.
var ErrInflated = fmt.Errorf("%w: its listings repeat each other to make far more folders and links than their size accounts for", ErrFormat)

// An uncounted folder may have this many folders and links: some for nothing, and
// more for each file that it admits to and for the bytes of its distinct listings.
// No entry is as short as bytesPerEntry, so a tree without repeated listings always passes.
const (
	freeEntries    = 10_000
	entriesPerFile = 8
	bytesPerEntry  = 4
)

// bounded returns m with a count of folders and links. If m has none, it counts them by reading each
// distinct listing once, so that an inflated folder is refused before anything is written or shown.
func (m Manifest) bounded(s source) (Manifest, error) {
	if m.FoldersAndLinks != Uncounted {
		return m, nil
	}
	c := census{allowed: freeEntries, files: m.Files, below: make(map[blob]tally)}
	seen := make(map[proof.Hash]bool)
	c.source = func(hash proof.Hash) ([]byte, error) {
		data, err := s(hash)
		if err == nil && !seen[hash] {
			seen[hash], c.allowed = true, c.allowed+int64(len(data))/bytesPerEntry
		}
		return data, err
	}
	err := c.count(m.Top(), 0)
	m.FoldersAndLinks = c.allowed + entriesPerFile*c.met.files // which leaves room for listings that could not be read just now
	return m, err
}

// A census counts the entries of a folder, without reading any listing twice.
type census struct {
	source         source
	allowed, files int64
	met            tally
	below          map[blob]tally // each listing that has been read
}

type tally struct{ files, others int64 }

func (c *census) count(dir Entry, nesting int) error {
	if nesting > maxNesting+1 {
		return errTooDeep
	}
	if known, ok := c.below[dir.content]; ok {
		return c.add(known)
	}
	before := c.met
	for e, err := range c.source.list(dir) {
		switch {
		case errors.Is(err, ErrFormat):
			return err
		case err != nil: // the walk itself will report it
		case e.Kind == File:
			err = c.add(tally{files: 1})
		default:
			if err = c.add(tally{others: 1}); err == nil && e.Kind == Dir {
				err = c.count(e, nesting+1)
			}
		}
		if errors.Is(err, ErrFormat) {
			return err
		}
	}
	c.below[dir.content] = tally{c.met.files - before.files, c.met.others - before.others}
	return nil
}

func (c *census) add(t tally) error {
	c.met = tally{c.met.files + t.files, c.met.others + t.others}
	switch {
	case c.met.files > min(c.files, math.MaxInt64/(4*entriesPerFile)):
		return errExcess
	case c.met.others > c.allowed+entriesPerFile*c.met.files:
		return ErrInflated
	}
	return nil
}
