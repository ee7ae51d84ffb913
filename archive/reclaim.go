package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/manifest"
	"lanternpost.org/lanternpost/proof"
)

// Reclaim gives back the space of the blocks and folders that have been deleted or pruned for the collection's retention, and of
// abandoned adds. If only is not empty, it is for that name alone. See [client.Client.Reclaim]. Chunks in the first format are never freed.
func (a *Archive) Reclaim(ctx context.Context, only string) (client.Reclaimed, error) {
	return a.caller.Reclaim(ctx, a.layout(ctx), only)
}

// ReclaimChunks is to be called in place of Tend after a prune that has erased revisions at once. See [client.Client.ReclaimChunks].
func (a *Archive) ReclaimChunks(ctx context.Context, name string) (client.Reclaimed, error) {
	return a.caller.ReclaimChunks(ctx, a.layout(ctx), name)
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

// ChunkOf returns the chunk that a block is for. One in the first format counts, so that its orders are never carried out.
func ChunkOf(name string) (ChunkID, bool) {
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
	if id, ok := ChunkOf(name); ok {
		return id.String(), id.Space.prefix()
	}
	return "", ""
}

func (l *layout) Space(name string) string { return newSpace(name).prefix() }

func (l *layout) Begun() ([]string, error) {
	c, err := l.archive.catalogue(l.ctx, "")
	return slices.Clone(c.names), err
}

var _ client.OldSpaces = (*layout)(nil)

func (*layout) OldSpace(name string, after proof.Revision) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "lanternpost/space\x00%d.%d\x00%s", after.Term, after.Seq, name))
	return Space(hash[:]).prefix()
}

func (*layout) IsShared(space string) bool { return space == Space{}.prefix() }

func rosterOf(space string) string {
	if space == "" {
		return manifest.CommonRoster
	}
	return rosterPrefix + strings.TrimSuffix(strings.TrimPrefix(space, chunkPrefix), "/")
}

func (l *layout) Enrolled(space string) (names []string, err error) {
	err = l.archive.persist(l.ctx, func() error {
		if names, err = l.archive.enrolled(l.ctx, rosterOf(space)); err == nil {
			names, err = l.archive.withParts(l.ctx, names)
		}
		return err
	})
	return names, err
}

func (l *layout) TrustsListing() bool { return l.archive.TrustListing }

func (l *layout) Holds(name string, revision proof.Revision) (bool, error) {
	id, _ := ChunkOf(name)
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
		w := &marker{fetch: l.fetch, entered: entered, visit: func(id ChunkID) error { visit(id.String()); return nil }}
		if err := w.all(m); err != nil {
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

func (l *layout) fetch(b blob) ([]byte, error) {
	return l.cache.load(l.ctx, cacheKey{ChunkID: b.ChunkID}, func() ([]byte, error) { return l.archive.namedChunk(l.ctx, b.ChunkID) })
}
