// Package recent is a bounded map that forgets what has not been used lately.
package recent

import "sync"

// A Map holds two generations of entries and drops the older when the younger
// fills. That approximates LRU with no bookkeeping for each entry, no goroutine
// and no memory until it is used. It is safe for concurrent use.
type Map[K comparable, V any] struct {
	mu         sync.Mutex
	generation int
	young, old map[K]V
}

// New returns a map of at most limit entries.
func New[K comparable, V any](limit int) *Map[K, V] {
	return &Map[K, V]{generation: max(limit/2, 1)}
}

// Get returns the value for k, and counts that as a use.
func (m *Map[K, V]) Get(k K) (V, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	v, ok := m.young[k]
	if !ok {
		if v, ok = m.old[k]; ok {
			m.put(k, v)
		}
	}
	return v, ok
}

// Put sets the value for k.
func (m *Map[K, V]) Put(k K, v V) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.put(k, v)
}

// Memo returns the value for k, which it first computes if there is none.
// Callers that miss at the same time each compute it.
func (m *Map[K, V]) Memo(k K, compute func() V) V {
	v, ok := m.Get(k)
	if !ok {
		v = compute()
		m.Put(k, v)
	}
	return v
}

// Delete forgets k.
func (m *Map[K, V]) Delete(k K) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.young, k)
	delete(m.old, k)
}

func (m *Map[K, V]) put(k K, v V) {
	if m.young == nil || len(m.young) >= m.generation {
		m.young, m.old = make(map[K]V), m.young
	}
	m.young[k] = v
}

// Values returns up to limit values, the recently used first but otherwise in no order.
func (m *Map[K, V]) Values(limit int) []V {
	m.mu.Lock()
	defer m.mu.Unlock()
	var values []V
	for _, v := range m.young {
		if len(values) == limit {
			return values
		}
		values = append(values, v)
	}
	for k, v := range m.old {
		if _, replaced := m.young[k]; !replaced && len(values) < limit {
			values = append(values, v)
		}
	}
	return values
}

// Clear forgets everything.
func (m *Map[K, V]) Clear() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.young, m.old = nil, nil
}
