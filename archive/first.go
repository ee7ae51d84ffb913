package archive

// This file reads the first format, in which each folder has a listing of its own,
// and each file its own chunks. Nothing writes it any more.

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

const (
	maxFileNameBytes = 1024
	maxEntryBytes    = maxFileNameBytes + maxPathBytes + 128
	maxNesting       = 512
	// maxHeldBytes bounds what a walk holds for the listings that it is in. To reach it an honest
	// folder would need some 20,000 entries in each of a hundred folders, one inside the other.
	maxHeldBytes = 128 << 20
)

var (
	firstManifestFormat = codec.Format{Name: "manifest", Magic: "LPA", Version: 1}

	errTooDeep  = fmt.Errorf("%w: folders nested over %d deep", ErrFormat, maxNesting)
	errTooHeavy = fmt.Errorf("%w: too many long listings, one inside the other", ErrFormat)
)

// heldFor returns about how many bytes a reader holds while it is in the listing of dir: a chunk, the lists above that, and a path.
func heldFor(dir Entry) int64 {
	const listBytes = 64 * fanOut
	return min(dir.content.size, proof.MaxBlockBytes) + int64(dir.content.depth)*listBytes + int64(len(dir.Path))
}

type firstManifest Manifest

func (m *firstManifest) Code(c *codec.Coder) {
	codec.Uint(c, &m.Files)
	codec.Uint(c, &m.Bytes)
	(*firstBlob)(&m.top).Code(c)
}

// A firstEntry has only a name for its Path.
type firstEntry Entry

func (e *firstEntry) Code(c *codec.Coder) {
	c.String(&e.Path, maxFileNameBytes)
	requireName(c, e.Path)
	(*Entry)(e).codeMode(c)
	milliseconds := uint64(e.Modified.UnixMilli())
	codec.Uint(c, &milliseconds)
	e.Modified = time.UnixMilli(int64(milliseconds))
	if e.Kind == Link {
		c.String(&e.Target, maxPathBytes)
	} else {
		(*firstBlob)(&e.content).Code(c)
	}
	if e.Kind == File {
		e.Size = e.content.size
	}
}

// A pullReader is an io.Reader that takes the next bytes only when it has none left.
type pullReader struct {
	next func() ([]byte, error, bool)
	data []byte
}

func (r *pullReader) Read(p []byte) (int, error) {
	if len(r.data) == 0 {
		data, err, ok := r.next()
		if !ok {
			return 0, io.EOF
		} else if err != nil {
			return 0, err
		}
		r.data = data
	}
	n := copy(p, r.data)
	r.data = r.data[n:]
	return n, nil
}

// listing yields the entries of dir, and ends with an error if it meets one.
// Names must rise, so that none can be a link first and a folder afterwards.
func (s source) listing(dir Entry) iter.Seq2[Entry, error] {
	s.ahead = 0 // a receipt has a listing's chunks in the order of their use
	return func(yield func(Entry, error) bool) {
		next, stop := iter.Pull2(s.read(dir.content, 0, dir.content.size))
		defer stop()
		r := bufio.NewReader(&pullReader{next: next})
		for previous := ""; ; {
			e, err := readEntry(r, previous)
			previous, e.Path = e.Path, path.Join(dir.Path, e.Path)
			if err == io.EOF || !yield(e, err) || err != nil {
				return
			}
		}
	}
}

func readEntry(r *bufio.Reader, previous string) (Entry, error) {
	data, err := readFrame(r, maxEntryBytes)
	if err != nil {
		return Entry{}, err
	}
	var e Entry
	if err := codec.Decode(data, (*firstEntry)(&e)); err != nil {
		return Entry{}, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	if e.Path <= previous {
		return Entry{}, fmt.Errorf("%w: %q is repeated or out of order", ErrFormat, e.Path)
	}
	return e, nil
}

func (w walk) belowFirst(dir Entry) error {
	if strings.Count(dir.Path, "/") >= maxNesting {
		return errTooDeep
	} else if w.held += heldFor(dir); w.held > maxHeldBytes {
		return errTooHeavy
	}
	if w.met != nil {
		w.met(dir.Path, dir.content)
	}
	for e, err := range w.source.listing(dir) {
		if err != nil && w.unlisted != nil {
			return w.unlisted(slices.Values([]string{dir.Path}), err)
		} else if err != nil {
			return err
		}
		if err = w.visit(e); err == nil && e.Kind == Dir {
			err = w.belowFirst(e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// lookupFirst returns the entry at a path below dir, or else the zero Entry. It has one listing open at a time.
func (s source) lookupFirst(dir Entry, path string) (Entry, error) {
	for {
		if strings.Count(dir.Path, "/") >= maxNesting {
			return Entry{}, errTooDeep
		}
		e, err := s.towards(dir, path)
		if err != nil || e.Path == path || e.Path == "" {
			return e, err
		}
		dir = e
	}
}

// towards returns the entry of dir that has a path or leads to it, or else the zero Entry.
func (s source) towards(dir Entry, path string) (Entry, error) {
	for e, err := range s.listing(dir) {
		if err != nil || e.Path == path || e.Kind == Dir && strings.HasPrefix(path, e.Path+"/") {
			return e, err
		}
	}
	return Entry{}, nil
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
func (m Manifest) bounded(s source) (*Manifest, error) {
	if m.root != nil || m.FoldersAndLinks != Uncounted {
		return &m, nil
	}
	c := census{allowed: freeEntries, files: m.Files, below: make(map[blob]tally), cache: s}
	seen := make(map[proof.Hash]bool)
	c.source.fetch = func(b blob) ([]byte, error) {
		data, err := s.fetch(b)
		if err == nil && !seen[b.Hash] {
			seen[b.Hash], c.allowed = true, c.allowed+int64(len(data))/bytesPerEntry
		}
		return data, err
	}
	err := c.count(m.Top(), 0, 0)
	m.FoldersAndLinks = c.allowed + entriesPerFile*c.met.files // which leaves room for listings that could not be read just now
	return &m, err
}

// A census counts the entries of a folder, without reading any listing twice.
type census struct {
	source, cache  source // the second is the first without its counting
	allowed, files int64
	met            tally
	below          map[blob]tally // each listing that has been read
}

type tally struct{ files, others int64 }

func (c *census) count(dir Entry, nesting int, held int64) error {
	if nesting > maxNesting+1 {
		return errTooDeep
	} else if held += heldFor(dir); held > maxHeldBytes {
		return errTooHeavy
	}
	if known, ok := c.below[dir.content]; ok {
		return c.add(known)
	}
	c.fetchAhead(dir)
	before := c.met
	for e, err := range c.source.listing(dir) {
		switch {
		case errors.Is(err, ErrFormat):
			return err
		case err != nil: // the walk itself will report it
		case e.Kind == File:
			err = c.add(tally{files: 1})
		default:
			if err = c.add(tally{others: 1}); err == nil && e.Kind == Dir {
				err = c.count(e, nesting+1, held)
			}
		}
		if errors.Is(err, ErrFormat) {
			return err
		}
	}
	c.below[dir.content] = tally{c.met.files - before.files, c.met.others - before.others}
	return nil
}

// fetchAhead brings the listings of dir's subfolders into the cache, if there is one, many at a time.
func (c *census) fetchAhead(dir Entry) {
	if !c.cache.cached {
		return
	}
	var fetches errgroup.Group
	fetches.SetLimit(windowBytes / minTransferBytes)
	for e, err := range c.source.listing(dir) {
		if err == nil && e.Kind == Dir && e.content.size > 0 {
			fetches.Go(func() error { _, err := c.cache.fetch(e.content); return err })
		}
	}
	_ = fetches.Wait() // whoever needs a listing will meet its error
}

func (c *census) add(t tally) error {
	c.met = tally{c.met.files + t.files, c.met.others + t.others}
	switch {
	case c.met.files > min(c.files, math.MaxInt64/(4*entriesPerFile)):
		return errCounts
	case c.met.others > c.allowed+entriesPerFile*c.met.files:
		return ErrInflated
	}
	return nil
}
