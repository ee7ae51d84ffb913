package seglog

import (
	"maps"
	"sync"
)

// A tail is the end of the log that a failed sync has had cut off, in memory.
type tail struct {
	from  Position
	bytes []byte
}

func (t *tail) covers(e Extent) bool {
	return t != nil && e.Segment == t.from.Segment && e.Offset >= t.from.Offset
}

// read fills buf with the bytes at e, which the tail covers, if it has them whole.
func (t *tail) read(e Extent, buf []byte) bool {
	start := min(int(e.Offset-t.from.Offset), len(t.bytes))
	return copy(buf, t.bytes[start:]) == len(buf) && checksum(buf) == e.CRC
}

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
// If its sync fails it stays readable, from memory, provided that the earlier one does.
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

// WasCut reports whether a failed sync has had the log's end cut off. It never waits for the disk.
func (l *Log) WasCut() bool { return l.cut.Load() != nil }

// Dropped reports whether a failed sync has cut off a part that stands in for nothing durable.
// A restart will find no trace of it, so it cannot be read. Dropped never waits for the disk.
func (l *Log) Dropped(e Extent) bool {
	t, s := l.cut.Load(), &l.standIns
	if !t.covers(e) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for t.covers(e) {
		e = s.originals[e]
	}
	return e.IsZero()
}
