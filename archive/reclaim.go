package archive

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// Reclaim gives back the space of the blocks and folders that have been deleted or pruned for the collection's retention, and of
// abandoned adds. If only is not empty, it is for that name alone. See [client.Client.Reclaim]. Chunks in the first format are never freed.
func (a *Archive) Reclaim(ctx context.Context, only string) (client.Reclaimed, error) {
	return a.caller.Reclaim(ctx, a.layout(ctx), only)
}

// Tend is to be called after a folder has been deleted or pruned. It hides the chunks that the folder no longer needs, and begins their
// retention. Otherwise the next Reclaim does that, and the space comes back that much later.
func (a *Archive) Tend(ctx context.Context, name string) (client.Reclaimed, error) {
	return a.caller.Tend(ctx, a.layout(ctx), name)
}

// Cancel takes back the orders that wait on a block or folder, and returns how many there were. For a folder, call Tend next.
func (a *Archive) Cancel(ctx context.Context, name string) (int, error) {
	return a.caller.Cancel(ctx, a.layout(ctx), name)
}

// Orders lists the orders to delete and prune that wait. If the error is a [client.Caveat], the list is returned too.
func (a *Archive) Orders(ctx context.Context) ([]client.Order, error) {
	return a.caller.Orders(ctx, a.layout(ctx))
}

// A layout is the [client.Layout] of folders, for one call.
type layout struct {
	archive *Archive
	ctx     context.Context
	cache   *Cache
	plain   sync.Map // the revisions that are known to name no chunks
}

func (a *Archive) layout(ctx context.Context) *layout {
	return &layout{archive: a, ctx: ctx, cache: NewCache(windowBytes)}
}

// chunkOf returns the chunk that a block is for. One in the first format counts, so that its orders are never carried out.
func chunkOf(name string) (ChunkID, bool) {
	text, ok := strings.CutPrefix(name, chunkPrefix)
	if !ok {
		return ChunkID{}, false
	}
	if n := len(text) - 2; n > 0 && text[n] == '/' {
		text = text[:n]
	}
	id, err := ParseChunkID(text)
	return id, err == nil && slices.Contains(id.names(), name)
}

func (s Space) prefix() string { return chunkPrefix + hex.EncodeToString(s[:]) + "/" }

func (l *layout) Chunk(name string) (id, space string) {
	if id, ok := chunkOf(name); ok {
		return id.String(), id.Space.prefix()
	}
	return "", ""
}

func (l *layout) Space(name string) string { return newSpace(name).prefix() }

func (l *layout) Begun() ([]string, error) {
	c, err := l.archive.catalogue(l.ctx, "")
	return slices.Clone(c.names), err
}

func (l *layout) Holds(name string, revision proof.Revision) (bool, error) {
	id, _ := chunkOf(name)
	_, _, err := l.archive.inRevision(l.ctx, name, id.Hash, client.GetOptions{Revision: revision, Hidden: true})
	return err == nil, err
}

func (l *layout) Walker() func(string, proof.Revision, int, func(string)) (string, error) {
	entered := new(sync.Map)
	return func(name string, revision proof.Revision, size int, visit func(string)) (string, error) {
		m, err := l.manifest(name, revision, size)
		if err != nil {
			return "", fmt.Errorf("revision %v could not be read: %w", revision, err)
		} else if m == nil {
			return "", nil
		}
		w := &marker{layout: l, space: m.space, entered: entered, visit: visit}
		w.group.SetLimit(chunksAhead)
		if err := errors.Join(w.page(m.root), w.group.Wait()); err != nil {
			return m.space.prefix(), fmt.Errorf("the index of revision %v could not be read: %w", revision, err)
		}
		return m.space.prefix(), nil
	}
}

// manifest returns nil for a revision that is no manifest with a space.
func (l *layout) manifest(name string, revision proof.Revision, size int) (*Manifest, error) {
	a, ref := l.archive, proof.Ref{Block: proof.NewBlockID(proof.Key{}, name), Revision: revision}
	if _, plain := l.plain.Load(ref); plain || size == 0 || size > maxManifestBytes {
		return nil, nil
	}
	var b *client.Block
	err := a.persist(l.ctx, func() (err error) {
		b, err = a.get(l.ctx, a.chunks, name, client.GetOptions{Revision: revision, AnyHolder: true, Hidden: true})
		return err
	})
	if err != nil {
		return nil, err
	}
	m, err := parseRoot(b.Data)
	if errors.Is(err, ErrNewerFormat) {
		return nil, err
	} else if err != nil || m.space == (Space{}) {
		l.plain.Store(ref, nil)
		return nil, nil
	}
	return &m, nil
}

// A marker visits every chunk below a manifest. It fetches only pages and lists, and none that a marker has been through already.
type marker struct {
	*layout
	space   Space
	entered *sync.Map
	visit   func(id string)
	group   errgroup.Group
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
	return w.blobs(blobs)
}

func (w *marker) blobs(blobs []blob) error {
	for _, b := range blobs {
		if b.depth == 0 {
			w.visit(b.ChunkID.String())
			continue
		}
		err := w.enter(b, func(data []byte) error {
			parts, err := parseList(data, b)
			if err != nil {
				return err
			}
			return w.blobs(parts)
		})
		if err != nil {
			return err
		}
	}
	return nil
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
	}
	w.visit(b.ChunkID.String())
	work := func() error {
		data, err := w.cache.load(w.ctx, cacheKey{ChunkID: b.ChunkID}, func() ([]byte, error) { return w.archive.namedChunk(w.ctx, b.ChunkID) })
		if err != nil {
			return err
		}
		return read(data)
	}
	if w.group.TryGo(work) {
		return nil
	}
	return work()
}
