package recent

import (
	"container/list"
	"sync"
)

// entryBytes is about what a Cache spends on an entry besides its value.
const entryBytes = 256

// A Cache is an LRU map that is bounded by the bytes of its values. It is safe for concurrent use.
type Cache[K comparable, V any] struct {
	mu    sync.Mutex
	room  int
	byKey map[K]*list.Element
	byUse list.List // of *entry, the latest first
}

type entry[K, V any] struct {
	key   K
	value V
	bytes int
}

// NewCache returns a cache of at most that many bytes.
func NewCache[K comparable, V any](bytes int) *Cache[K, V] {
	return &Cache[K, V]{room: bytes, byKey: make(map[K]*list.Element)}
}

// Get returns the value for k, and counts that as a use.
func (c *Cache[K, V]) Get(k K) (v V, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byKey[k]
	if e == nil {
		return v, false
	}
	c.byUse.MoveToFront(e)
	return e.Value.(*entry[K, V]).value, true
}

// Put sets the value for k, which takes that many bytes.
func (c *Cache[K, V]) Put(k K, v V, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.byKey[k]; e != nil {
		c.forget(e)
	}
	c.byKey[k] = c.byUse.PushFront(&entry[K, V]{k, v, bytes + entryBytes})
	for c.room -= bytes + entryBytes; c.room < 0 && len(c.byKey) > 0; {
		c.forget(c.byUse.Back())
	}
}

func (c *Cache[K, V]) forget(e *list.Element) {
	old := c.byUse.Remove(e).(*entry[K, V])
	delete(c.byKey, old.key)
	c.room += old.bytes
}
