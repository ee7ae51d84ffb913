package store

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// A part of the log that the disk has failed to read stays in the index, since it may be the last copy and may read again.
// But the store does not answer for it until it has been read or replaced, and takes any good copy that it is given.

// A failedRead is a part of a proposal that the disk would not read.
type failedRead struct {
	ref   proof.Ref
	at    seglog.Extent
	again bool // a pass of upkeep has failed too
}

// failedReads is safe for concurrent use, and costs a reader no lock.
type failedReads struct {
	editing sync.Mutex
	list    atomic.Pointer[[]failedRead] // replaced, and never changed
	news    atomic.Bool                  // see Store.Watch
}

func (f *failedReads) all() []failedRead {
	if list := f.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (f *failedReads) any() bool { return len(f.all()) > 0 }

func (f *failedReads) has(parts ...seglog.Extent) bool {
	return slices.ContainsFunc(f.all(), func(r failedRead) bool { return slices.Contains(parts, r.at) })
}

// replace forgets the failures at a place, and notes the given ones if there is room.
func (f *failedReads) replace(at seglog.Extent, with ...failedRead) {
	f.editing.Lock()
	defer f.editing.Unlock()
	list := append(slices.DeleteFunc(slices.Clone(f.all()), func(r failedRead) bool { return r.at == at }), with...)
	f.list.Store(new(list[:min(len(list), maxLost)]))
}

func (f *failedReads) note(ref proof.Ref, at seglog.Extent) {
	if f.news.Store(true); !f.has(at) {
		f.replace(at, failedRead{ref: ref, at: at})
	}
}

// forget does nothing if f is nil.
func (f *failedReads) forget(at seglog.Extent) {
	if f != nil && f.has(at) {
		f.replace(at)
	}
}

func (r row) parts() []seglog.Extent { return []seglog.Extent{r.record, r.body, r.amendment} }

// hasBytes reports whether a row is held, and the last read of its bytes has not failed.
func (s *Store) hasBytes(r row) bool { return r.held() && !s.failed.has(r.body) }

// CannotRead reports whether the last read of some part of a proposal has failed.
// Whoever tells others that this store holds a copy must ask, since [Entry.Held] says only what the index has.
func (s *Store) CannotRead(ref proof.Ref) bool {
	if blind := s.blind.Load() || s.Fault() != nil; blind || !s.failed.any() {
		return blind
	}
	failed, err := view(s, func() (bool, error) {
		r, _ := s.either(ref)
		return s.failed.has(r.parts()...), nil
	})
	return failed || err != nil
}

// CountUnreadable returns for how many proposals under a prefix CannotRead holds, among those that have been tried.
func (s *Store) CountUnreadable(prefix proof.Prefix) int {
	refs := make(map[proof.Ref]bool)
	for _, f := range s.failed.all() {
		if prefix.Contains(f.ref.Block) && s.CannotRead(f.ref) {
			refs[f.ref] = true
		}
	}
	return len(refs)
}

// stillFails repeats a failed read, for a caller that holds upkeep. It forgets one that works now, or that the index no longer needs.
func (s *Store) stillFails(f failedRead) bool {
	needed, err := guarded(s, s.mu.RLocker(), func() (bool, error) {
		r, _ := s.either(f.ref)
		return slices.Contains(r.parts(), f.at), nil
	})
	if needed || err != nil {
		if _, err := s.log.Read(f.at, nil); errors.Is(err, ErrUnreadable) {
			return true
		}
	}
	s.failed.forget(f.at)
	return false
}

// readsNothing reports whether the store is [Unreadable], for a caller that holds upkeep.
// It stops at the first read that fails again, since a disk may take seconds over each.
func (s *Store) readsNothing() bool {
	return s.down != nil || s.index.Reread() != nil || slices.ContainsFunc(s.failed.all(), s.stillFails) && !s.log.Answers()
}

// readAgain tries a proposal's failed reads once more, for a caller that holds upkeep.
// One that has failed in two passes, on a disk that answers, is a bad sector.
func (s *Store) readAgain(ref proof.Ref) {
	for _, f := range s.failed.all() {
		if f.ref != ref || !s.stillFails(f) {
			continue
		}
		if answers := s.log.Answers(); !answers || !f.again {
			s.failed.replace(f.at, failedRead{ref, f.at, answers})
			continue
		}
		_ = s.step(func() error { // or else the next pass tries again
			src, err := s.find(ref)
			if err == nil && slices.Contains(src.parts(), f.at) {
				s.logger.Warn("store: set aside what the disk will not read", "revision", ref)
				s.recoveries.Add(1)
				s.mend(ref, src, f.at)
				s.failed.forget(f.at)
			}
			return err
		})
	}
}
