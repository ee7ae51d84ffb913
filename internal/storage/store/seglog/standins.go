package seglog

import (
	"maps"
	"sync"
)

// standIns has a lock of its own, since the log's is held while the disk writes.
type standIns struct {
	mu        sync.Mutex
	originals map[Extent]Extent // of parts that await their sync
}

func (s *standIns) forget(synced Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.originals, func(e, _ Extent) bool { return e.beginsBefore(synced) })
}

func (e Extent) beginsBefore(p Position) bool {
	return e.Segment < p.Segment || e.Segment == p.Segment && e.Offset < p.Offset
}

// Durable reports whether a part has been synced, or stands in for one that has. It never waits for the disk.
func (l *Log) Durable(e Extent) bool {
	s := &l.standIns
	s.mu.Lock()
	defer s.mu.Unlock()
	for synced := l.Synced(); !e.IsZero(); e = s.originals[e] {
		if e.beginsBefore(synced) {
			return true
		}
	}
	return false
}

// StandIn notes that a part which has just been appended repeats or amends an earlier one. It does nothing if either is zero.
func (l *Log) StandIn(e, original Extent) {
	if e.IsZero() || original.IsZero() {
		return
	}
	s := &l.standIns
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.originals == nil {
		s.originals = make(map[Extent]Extent)
	}
	s.originals[e] = original
}
