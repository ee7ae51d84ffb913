package hot

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// A borrowed entry gives way once unread for idleAfter, so nothing can push out
	// what a crowd is reading. Any is dropped once nobody has named it for staleAfter.
	idleAfter  = time.Second
	staleAfter = 3 * time.Second
)

// An lru holds a bounded number of revisions in pieces.
type lru struct {
	limit   int
	keep    time.Duration // an entry read this lately gives way to no other
	mu      sync.Mutex
	entries map[proof.Ref]*entry
}

// An entry is a revision whose pieces may still be coming.
type entry struct {
	size            uint32
	slots           []slot
	readAt, namedAt time.Time // guarded by the lru
}

type slot struct {
	settled chan struct{}
	piece   *wire.Piece // may be read once settled; nil if it never came
}

func newEntry(size uint32, now time.Time) *entry {
	e := &entry{size: size, slots: make([]slot, piece.Count(size)), readAt: now, namedAt: now}
	for i := range e.slots {
		e.slots[i].settled = make(chan struct{})
	}
	return e
}

// settle fills a slot, unless it is settled. Only the entry's maker may call it.
func (e *entry) settle(index int, p *wire.Piece) {
	if s := &e.slots[index]; !s.isSettled() {
		s.piece = p
		close(s.settled)
	}
}

func (s *slot) isSettled() bool {
	select {
	case <-s.settled:
		return true
	default:
		return false
	}
}

func (e *entry) complete() bool {
	for i := range e.slots {
		if s := &e.slots[i]; !s.isSettled() || s.piece == nil {
			return false
		}
	}
	return true
}

// find returns an entry or nil, and counts that as reading it or only as naming it.
func (s *lru) find(ref proof.Ref, now time.Time, reading bool) *entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.entries[ref]
	if e != nil {
		e.namedAt = now
		if reading {
			e.readAt = now
		}
	}
	return e
}

// hasEarlier reports whether the lru has an older revision of the same block.
func (s *lru) hasEarlier(ref proof.Ref) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for held := range s.entries {
		if held.Block == ref.Block && ref.Revision.After(held.Revision) {
			return true
		}
	}
	return false
}

// claim returns the entry for ref, and whether it is new and the caller must
// fill it. It returns nil if there is no room.
func (s *lru) claim(ref proof.Ref, size uint32, now time.Time) (e *entry, isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.entries[ref]; e != nil {
		return e, false
	}
	if len(s.entries) >= s.limit {
		idlest := slices.MinFunc(slices.Collect(maps.Keys(s.entries)), func(a, b proof.Ref) int {
			return s.entries[a].readAt.Compare(s.entries[b].readAt)
		})
		if s.keep > 0 && now.Sub(s.entries[idlest].readAt) < s.keep {
			return nil, false
		}
		delete(s.entries, idlest)
	}
	if s.entries == nil {
		s.entries = make(map[proof.Ref]*entry)
	}
	s.entries[ref] = newEntry(size, now)
	return s.entries[ref], true
}

// abandon gives up on an entry, and wakes whoever waits for it.
func (s *lru) abandon(ref proof.Ref, e *entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries[ref] == e {
		delete(s.entries, ref)
	}
	for i := range e.slots {
		e.settle(i, nil)
	}
}

func (s *lru) sweep(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.entries, func(_ proof.Ref, e *entry) bool { return now.Sub(e.namedAt) > staleAfter })
}
