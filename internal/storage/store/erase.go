package store

import (
	"encoding/binary"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// Compaction waits until half of a segment is garbage, which may be never. But what an owner has erased must leave the disk. So the index
// notes each segment that has such bytes, and those are compacted whatever they hold. That is paced, since a few bytes can cost a segment.
const (
	// erasureDelay lets the erasures of one sweep share a compaction.
	erasureDelay = 3 * time.Second
	// erasureBytesPerSecond is the most that is copied for this, on average. It is a few percent of what a spinning disk does.
	erasureBytesPerSecond = 4 << 20
	// erasureKeyBytes is what the pass over the index is charged for each revision.
	erasureKeyBytes = 256
)

// noteErased is called as a pruned row is dropped.
func (s *Store) noteErased(r row) {
	if !r.body.IsZero() {
		s.index.Put(erasedSpace.numberKey(uint64(r.body.Segment)), []byte{1})
		s.erased.Store(true)
	}
}

// erasedSegments returns the segments that have erased bytes, if it is their turn. The caller holds upkeep and writing.
func (s *Store) erasedSegments(now time.Time) (segments map[uint32]bool) {
	m := &s.maintenance
	if m.erasuresSought && !s.erased.Load() {
		return nil
	}
	if m.erasedAt.IsZero() {
		m.erasedAt = now
	}
	if now.Sub(m.erasedAt).Abs() < erasureDelay || now.Sub(m.purgedAt).Abs() < m.purgeRest {
		return nil
	}
	present := make(map[uint32]bool)
	for _, end := range s.log.Segments() {
		present[end.Segment] = true
	}
	keys, _ := s.page(erasedSpace.all(), func(_, _ []byte) bool { return true })
	segments = make(map[uint32]bool)
	for _, key := range keys {
		if n := uint32(binary.BigEndian.Uint64(key[1:])); present[n] {
			segments[n] = true
		} else {
			s.change(func() { s.index.Delete(key) })
		}
	}
	m.erasuresSought, m.erasedAt = s.index.Err() == nil, time.Time{}
	s.erased.Store(len(keys) > 0)
	return segments
}

// restAfterPurge puts off the next compaction for erased bytes, after one that copies so many.
func (s *Store) restAfterPurge(now time.Time, copied int64) {
	cost := copied + s.state.usage.Revisions*erasureKeyBytes
	s.maintenance.purgedAt, s.maintenance.purgeRest = now, time.Duration(cost/erasureBytesPerSecond)*time.Second
}

// dropPruned removes a pending proposal or a revision that an order has pruned.
func (s *Store) dropPruned(h *head, ks keyspace, ref proof.Ref) {
	old := s.row(ks, ref)
	if s.noteErased(old); ks == pendingSpace {
		s.setPending(h, ref, old, row{})
	} else {
		s.setRevision(h, ref, old, row{})
	}
}
