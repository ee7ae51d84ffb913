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
	chunks *recent.Cache[cacheKey, []byte]

	mu      sync.Mutex
	loading map[cacheKey]chan struct{}
}

type cacheKey struct {
	collection proof.Key
	ChunkID
}

// NewCache returns a cache that takes about that many bytes of memory.
func NewCache(bytes int) *Cache {
	return &Cache{chunks: recent.NewCache[cacheKey, []byte](bytes), loading: make(map[cacheKey]chan struct{})}
}

// load returns a chunk, and calls fetch for it unless it is kept or on its way. A nil Cache keeps nothing.
func (c *Cache) load(ctx context.Context, key cacheKey, fetch func() ([]byte, error)) ([]byte, error) {
	if c == nil {
		return fetch()
	}
	c.mu.Lock()
	plain, kept := c.chunks.Get(key)
	loaded, wait := c.loading[key]
	if !kept && !wait {
		loaded = make(chan struct{})
		c.loading[key] = loaded
		defer func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.loading, key)
			close(loaded)
		}()
	}
	c.mu.Unlock()
	if !kept && wait {
		// If that fetch fails, perhaps only because its own reader has left, each of us tries for itself.
		select {
		case <-loaded:
			plain, kept = c.chunks.Get(key)
		case <-ctx.Done():
		}
	}
	if kept {
		return plain, nil
	}
	plain, err := fetch()
	if err == nil {
		c.chunks.Put(key, plain, cap(plain))
	}
	return plain, err
}
