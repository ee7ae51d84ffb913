package s3

import "sync"

// turns has a gateway's changes to one object come one after another, since a conditional write that is overtaken may not learn how it ended.
type turns struct {
	mu     sync.Mutex
	byName map[string]*turn
}

type turn struct {
	sync.RWMutex
	takers int
}

// take waits for a name's turn, and returns the function that ends it. Writes that have no condition share one.
func (ts *turns) take(name string, conditional bool) (end func()) {
	ts.mu.Lock()
	if ts.byName == nil {
		ts.byName = make(map[string]*turn)
	}
	t := ts.byName[name]
	if t == nil {
		t = new(turn)
		ts.byName[name] = t
	}
	t.takers++
	ts.mu.Unlock()

	lock := t.RLocker()
	if conditional {
		lock = t
	}
	lock.Lock()
	return func() {
		lock.Unlock()
		ts.mu.Lock()
		defer ts.mu.Unlock()
		if t.takers--; t.takers == 0 {
			delete(ts.byName, name)
		}
	}
}
