package archive

import (
	"context"
	"sync"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// A Cache keeps the chunks that were read most lately, for any number of archives. Chunks never change,
// so the network is not asked about them again. Readers who miss the same chunk together share one fetch.
type Cache struct {
	chunks    *recent.Cache[cacheKey, []byte]
	manifests chan struct{} // has an element for each that a list is reading

	mu      sync.Mutex
	loading map[cacheKey]*loading
}

type cacheKey struct {
	collection proof.Key
	ChunkID
}

// NewCache returns a cache that takes about that many bytes of memory.
func NewCache(bytes int) *Cache {
	return &Cache{chunks: recent.NewCache[cacheKey, []byte](bytes), loading: make(map[cacheKey]*loading), manifests: make(chan struct{}, manifestsAtOnce)}
}

// manifestsAtOnce bounds the memory of all the lists that share a Cache. A manifest can take a MiB or two to read.
const manifestsAtOnce = 48

// admitManifest waits, first come first served, until a list may read one more manifest.
func (c *Cache) admitManifest(ctx context.Context) (leave func(), err error) {
	if c == nil {
		return func() {}, nil
	}
	select {
	case c.manifests <- struct{}{}:
		return func() { <-c.manifests }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// A loading is a fetch that is under way.
type loading struct {
	done      chan struct{}
	plain     []byte
	err       error
	abandoned bool // its own reader left, which says nothing about the chunk
}

// load returns a chunk, and calls fetch for it unless it is kept or on its way. A nil Cache keeps nothing.
func (c *Cache) load(ctx context.Context, key cacheKey, fetch func() ([]byte, error)) ([]byte, error) {
	if c == nil {
		return fetch()
	}
	for {
		c.mu.Lock()
		plain, kept := c.chunks.Get(key)
		l, underWay := c.loading[key]
		if !kept && !underWay {
			l = &loading{done: make(chan struct{})}
			c.loading[key] = l
		}
		c.mu.Unlock()
		if kept {
			return plain, nil
		} else if !underWay {
			return c.lead(ctx, key, l, fetch)
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-l.done:
			if !l.abandoned {
				return l.plain, l.err
			}
		}
	}
}

func (c *Cache) lead(ctx context.Context, key cacheKey, l *loading, fetch func() ([]byte, error)) ([]byte, error) {
	l.plain, l.err = fetch()
	l.abandoned = l.err != nil && ctx.Err() != nil
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.err == nil {
		c.chunks.Put(key, l.plain, cap(l.plain))
	}
	delete(c.loading, key)
	close(l.done)
	return l.plain, l.err
}
