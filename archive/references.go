package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// NamesChunks reports whether the bytes of a block are a manifest, or an object whose content lies in chunks.
func NamesChunks(data []byte) bool { return rootOf(data) != nil }

// rootOf returns nil for a block that names no chunks in any format that this release knows.
func rootOf(data []byte) *Manifest {
	m, err := parseRoot(data)
	if err != nil || m.root != nil && m.space == (Space{}) {
		return nil
	}
	return &m
}

// WalkChunks visits every chunk that the bytes of a block name, perhaps more than once. It fetches only those that name others.
// Fetch may return a chunk's plain bytes or those of its block, which are checked. Both functions are called concurrently.
func WalkChunks(ctx context.Context, data []byte, fetch func(ChunkID) ([]byte, error), visit func(ChunkID) error) error {
	m := rootOf(data)
	if m == nil {
		return nil
	}
	w := &marker{entered: new(sync.Map), visit: visit}
	w.fetch = func(b blob) ([]byte, error) {
		if err := context.Cause(ctx); err != nil {
			return nil, err
		}
		return b.plain(fetch(b.ChunkID))
	}
	return w.all(m)
}

// plain returns the chunk, given its plain bytes or those of its block.
func (id ChunkID) plain(either []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	} else if plain, ok := expand(either, proof.ContentRoot(either), id.Hash); ok {
		return plain, nil
	}
	return nil, fmt.Errorf("%w: the bytes given for chunk %v have another hash", ErrFormat, id)
}

// A marker visits every chunk below a manifest. It fetches only pages, lists and listings, and none that a marker has been through already.
type marker struct {
	fetch   func(blob) ([]byte, error)
	visit   func(ChunkID) error
	entered *sync.Map
	excuses func(error) bool // if set, it says which failures the marker goes on past

	space Space
	group errgroup.Group
}

func (w *marker) unlessExcused(err error) error {
	if err != nil && w.excuses != nil && w.excuses(err) {
		return nil
	}
	return err
}

func (w *marker) all(m *Manifest) (err error) {
	w.space = m.space
	w.group.SetLimit(chunksAhead)
	if m.root == nil {
		err = w.listing(m.Top(), 0, 0)
	} else {
		err = w.page(m.root)
	}
	return errors.Join(err, w.group.Wait())
}

func (w *marker) page(p *page) error {
	blobs := slices.Clone(p.packs)
	for _, e := range p.entries {
		if e.Kind == File && !e.packed {
			blobs = append(blobs, e.content)
		}
	}
	for _, ch := range p.children {
		err := w.enter(ch.page, func(data []byte) error {
			below := new(page)
			if err := codec.Decode(data, below); err != nil || below.level != p.level-1 {
				return fmt.Errorf("%w: a page does not fit its place in the index", ErrFormat)
			}
			return w.page(below)
		})
		if err != nil {
			return err
		}
	}
	return w.blobs(blobs...)
}

// listing is page for a folder in the first format.
func (w *marker) listing(dir Entry, nesting int, held int64) error {
	type key struct{ listing blob }
	if nesting > maxNesting {
		return errTooDeep
	} else if held += heldFor(dir); held > maxHeldBytes {
		return errTooHeavy
	} else if _, done := w.entered.LoadOrStore(key{dir.content}, nil); done {
		return nil
	} else if err := w.blobs(dir.content); err != nil {
		return err
	}
	for e, err := range (source{fetch: w.fetch}).listing(dir) {
		if err == nil && e.Kind == Dir {
			err = w.listing(e, nesting+1, held)
		} else if err == nil {
			err = w.blobs(e.content)
		}
		if err != nil {
			return w.unlessExcused(err)
		}
	}
	return nil
}

func (w *marker) blobs(blobs ...blob) (err error) {
	for i := 0; i < len(blobs) && err == nil; i++ {
		switch b := blobs[i]; {
		case b.size == 0:
		case b.depth == 0:
			err = w.visit(b.ChunkID)
		default:
			err = w.enter(b, func(data []byte) error {
				parts, err := parseList(data, b)
				if err != nil {
					return err
				}
				return w.blobs(parts...)
			})
		}
	}
	return err
}

// enter visits a page or a list, and has its bytes read, in the background if there is room.
func (w *marker) enter(b blob, read func([]byte) error) error {
	// With the manifest's space in the key, a failure is laid to every space that it bears on.
	type key struct {
		blob
		of Space
	}
	if _, done := w.entered.LoadOrStore(key{b, w.space}, nil); done {
		return nil
	} else if err := w.visit(b.ChunkID); err != nil {
		return err
	}
	work := func() error {
		data, err := w.fetch(b)
		if err == nil {
			err = read(data)
		}
		return w.unlessExcused(err)
	}
	if w.group.TryGo(work) {
		return nil
	}
	return work()
}
