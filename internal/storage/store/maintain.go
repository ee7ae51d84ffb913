package store

import (
	"bytes"
	"errors"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

const (
	// How often Maintain looks for missing files,
	// and saves an index that is not growing fast enough to save itself.
	inspectEvery = 5 * time.Second
	saveEvery    = 30 * time.Second
	// A few saves, however small, make the table rewrite itself. So changes of
	// under trifleBytes, such as an idle peer's notes, wait for saveTrifleEvery.
	trifleBytes     = 16 << 10
	saveTrifleEvery = time.Hour

	// Bounds on one step.
	stepKeys  = 32 << 10
	stepBytes = 16 << 20
	pageKeys  = 512 // looked at while writers wait
)

// maintenance is the progress of upkeep. None of it need survive a restart.
type maintenance struct {
	inspected, saved time.Time
	tidying          []byte // where the pass over names has got to
	compaction       *compaction
	indexFailing     time.Time // since when one read of the index has failed, on a disk that answers

	erasuresSought     bool          // the index has been asked for segments with pruned bytes
	erasedAt, purgedAt time.Time     // when more of those were noticed, and when some were last compacted
	purgeRest          time.Duration // after that

	spared  time.Time
	tended  time.Time
	tending []proof.Ref // what is left of the pass over what is set aside or unreadable
}

// due reports whether it is time for a chore, and if so notes it as done.
func due(last *time.Time, now time.Time, every time.Duration) bool {
	if now.Sub(*last).Abs() < every {
		return false
	}
	*last = now
	return true
}

// Maintain does one bounded step of upkeep: it reclaims space, and saves the index. Call it about
// once a second; with nothing to do it costs a few microseconds.
func (s *Store) Maintain(now time.Time) error {
	if s.syncWanted.Swap(false) {
		_ = s.Sync() // the log keeps a failure, and maintain reports it
	}
	err := s.maintain(now)
	if err != nil && s.recoverFrom(err) {
		return nil
	}
	return err
}

func (s *Store) maintain(now time.Time) error {
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	if fault := s.Fault(); fault != nil {
		return fault
	}
	if due(&s.maintenance.inspected, now, inspectEvery) {
		err := s.inspect(now)
		if s.blind.Store(s.readsNothing()); err != nil {
			return err
		}
	}
	if err := s.outOfUse(); err != nil {
		return err // and not whatever a chore would run into because of it
	}
	s.tendSpare(now)
	if err := s.step(s.tendPrunes); err != nil {
		return err
	}
	if err := s.step(func() error { s.noteAllowances(0); return s.tidyLost() }); err != nil {
		return err
	}
	if err := s.tidyNames(); err != nil {
		return err
	}
	if err := s.tendAside(now); err != nil {
		return err
	}
	if err := s.compact(now); err != nil {
		return err
	}
	every := saveEvery
	unsaved, err := guarded(s, s.mu.RLocker(), func() (bool, error) {
		if s.index.UnsavedBytes() < trifleBytes {
			every = saveTrifleEvery
		}
		return s.index.UnsavedBytes() > 0 || s.trie.Changed(), nil
	})
	if unsaved && due(&s.maintenance.saved, now, every) {
		return s.checkpoint()
	}
	return err
}

func (s *Store) inspect(now time.Time) error {
	if down, ok := errors.AsType[*downError](s.down); ok {
		defer s.lockAll()()
		s.retry(down, now)
		return s.down
	}
	if err := s.outOfUse(); err != nil {
		return err
	}
	if !s.log.Inspect() {
		return seglog.ErrVanished
	}
	return s.inspectIndex(now)
}

// inspectIndex tells a bad sector in the index, which calls for a new one, from a fault that passes.
func (s *Store) inspectIndex(now time.Time) error {
	switch since := &s.maintenance.indexFailing; {
	case s.index.Reread() == nil || !s.log.Answers():
		*since = time.Time{}
	case since.IsZero():
		*since = now
	case now.Sub(*since).Abs() >= tendEvery:
		return errBadIndex
	}
	return nil
}

// page returns the keys that match among the first pageKeys of a range, and
// where to go on from: nil if the range is done.
func (s *Store) page(keys index.Range, match func(key, value []byte) bool) (matched [][]byte, next []byte) {
	seen := 0
	for key, value := range s.index.Walk(keys) {
		seen++
		if seen > pageKeys {
			return matched, bytes.Clone(key)
		}
		if match(key, value) {
			matched = append(matched, bytes.Clone(key))
		}
	}
	return matched, nil
}
