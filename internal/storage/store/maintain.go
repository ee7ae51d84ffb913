package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

const (
	// supersededFor is how long a pending proposal outlives a proof at or above
	// it, outside the prefixes of KeepProposals. Its own proof may still be on the way, and will want the bytes.
	// A write that has lost a race counts on it for half as long.
	supersededFor = 10 * time.Minute

	// How often Maintain looks for missing files and for old pending proposals,
	// and saves an index that is not growing fast enough to save itself.
	inspectEvery = 5 * time.Second
	expireEvery  = time.Minute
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
	inspected, expired, saved time.Time
	expiring                  []byte // where the pass over pending proposals has got to
	compaction                *compaction
	indexFailing              time.Time // since when one read of the index has failed, on a disk that answers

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

// Maintain does one bounded step of upkeep: it reclaims space, drops pending
// proposals that were superseded a while ago, and saves the index. Call it about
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

// KeepProposals keeps superseded proposals from expiring under the prefixes that f returns, since their
// writers may hold proofs. They stay until they are proven, pruned or removed. Maintain calls f with no lock held.
func (s *Store) KeepProposals(f func() []proof.Prefix) { s.kept.Store(&f) }

func (s *Store) keptPrefixes() []proof.Prefix {
	if f := s.kept.Load(); f != nil {
		return (*f)()
	}
	return nil
}

func (s *Store) maintain(now time.Time) error {
	kept := s.keptPrefixes()
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	if due(&s.maintenance.inspected, now, inspectEvery) {
		err := s.inspect(now)
		if s.blind.Store(s.readsNothing()); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.down, s.log.Err()); err != nil {
		return err // and not whatever a chore would run into because of it
	}
	s.tendSpare(now)
	if s.maintenance.expiring != nil || due(&s.maintenance.expired, now, expireEvery) {
		if err := s.step(func() error { return s.expire(proof.At(now), kept) }); err != nil {
			return err
		}
	}
	if err := s.step(s.tendPrunes); err != nil {
		return err
	}
	if err := s.step(func() error { s.noteAllowances(0); return s.tidyLost() }); err != nil {
		return err
	}
	if err := s.tendAside(now); err != nil {
		return err
	}
	if err := s.compact(); err != nil {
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
	if err := cmp.Or(s.down, s.log.Err()); err != nil {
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

// expire goes on with the pass over pending proposals. It writes no record:
// any that a replay brings back will expire again.
func (s *Store) expire(now proof.Time, kept []proof.Prefix) error {
	if s.state.usage.Pendings == 0 {
		s.maintenance.expiring = nil
		return nil
	}
	var keys [][]byte
	doubted := s.doubtedTerm()
	keys, s.maintenance.expiring = s.page(from(pendingSpace.all(), s.maintenance.expiring), func(key, _ []byte) bool {
		ref := refOf(key)
		keeps := func(p proof.Prefix) bool { return p.Contains(ref.Block) }
		return ref.Revision.Term > doubted && !slices.ContainsFunc(kept, keeps) && !ref.Revision.After(s.head(ref.Block).newest.Revision)
	})
	for _, key := range keys {
		ref := refOf(key)
		old := s.pending(ref)
		next := old
		switch {
		case old.superseded == 0:
			next.superseded = max(now, 1)
		case now > old.superseded.Add(proof.Duration(supersededFor)):
			next = row{}
		default:
			continue
		}
		s.change(func() {
			if s.editRow(ref, false, old, next); !next.exists() {
				s.charge(ref, old.size)
			}
		})
	}
	return nil
}
