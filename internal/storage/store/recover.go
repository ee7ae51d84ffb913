package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/mounts"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// How many heads, and charters and anchors, are kept decoded.
const (
	cachedHeads  = 4096
	cachedShared = 256
)

var (
	errNoIndex  = errors.New("no index has been saved")
	errOldIndex = errors.New("the index refers to segments that are gone")
	errUnread   = errors.New("the log has records that the index has not seen")
	errBadIndex = fmt.Errorf("%w: the disk reads other places, but not all of it", index.ErrDamaged)
	errLoss     = errors.New("the log has less than it should")
	errNewIndex = errors.New("run the release that made it, or delete the folder named index to have it rebuilt")

	errOutOfReach = errors.New("the disk fails some reads, which may pass")
)

// lossNote is set while a loss that only the old index showed has yet to be answered by a new id.
const lossNote = "store/loss"

// Recoveries counts the damage that the store has got over by itself since it was
// opened, and no call has told of: contents that it dropped or put right while reading its
// log, stamps and certificates that it dropped, and indexes that it rebuilt. Lost records show as a new ID.
func (s *Store) Recoveries() uint64 { return s.recoveries.Load() }

// recoverFrom loads the index again, or stops the store, if err calls for that, and reports whether the
// store is then worth another try. The caller holds no lock.
func (s *Store) recoverFrom(err error) bool {
	if errors.Is(err, seglog.ErrVanished) {
		s.stop(seglog.ErrVanished)
	}
	if s.Fault() != nil || !isAny(err, index.ErrDamaged, index.ErrUnreadable, errUnread) {
		return false
	}
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	defer s.lockAll()()
	if s.outOfUse() != nil {
		return false
	}
	cause := s.index.Err()
	if !errors.Is(cause, index.ErrDamaged) && isAny(err, errUnread, errBadIndex) {
		cause = err
	}
	if errors.Is(cause, index.ErrUnreadable) {
		if !s.misled {
			s.forgetFailedRead()
			return true
		}
		if s.index.Reread() != nil {
			return false // a replay now might take records for lost that are only out of reach
		}
	}
	if !s.log.Intact() {
		s.stop(seglog.ErrVanished)
		return false
	} else if cause == nil {
		return true // someone else was first
	} else if s.log.Sync() != nil {
		return false
	}
	if err := s.unload(); err != nil {
		s.logger.Debug("store: closing what was damaged", "error", err)
	}
	s.reload(cause)
	return s.down == nil
}

func isAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// forgetFailedRead gets over a failed read of the index that has changed nothing but the caches.
func (s *Store) forgetFailedRead() {
	s.emptyCaches()
	s.index.Forget()
}

func (s *Store) emptyCaches() {
	s.heads, s.tops = recent.New[proof.BlockID, *head](cachedHeads), newTops()
	s.shared = recent.New[sharedID, *sharedValue](cachedShared)
	s.summaries = recent.New[proof.BlockID, summary](cachedSummaries)
}

// reload is load for a store that is in use. If it fails, Maintain tries again.
func (s *Store) reload(cause error) {
	s.down = nil
	state, lost := s.state, s.lost
	if err := s.load(cause, Options{Reached: s.Mark()}); err != nil {
		if isAny(err, seglog.ErrSync, seglog.ErrVanished, mounts.ErrUnmounted) {
			s.stop(err)
		}
		s.down = &downError{cause: cause, err: err}
		s.state, s.lost = state, lost // for the calls that cannot fail, and must not go by half a replay
	}
}

// retry is reload for a store that is down. After a minute of errOutOfReach, it does without what cannot be read, as a start would.
func (s *Store) retry(down *downError, now time.Time) {
	since, cause := cmp.Or(down.since, now), down.cause
	if now.Sub(since).Abs() >= tendEvery {
		cause = nil
	}
	s.reload(cause)
	if still, ok := s.down.(*downError); ok && errors.Is(still.err, errOutOfReach) {
		still.since = since
	}
}

// A downError says why a store that had to be reopened could not be.
type downError struct {
	cause, err error
	since      time.Time // when upkeep first found that err was errOutOfReach
}

func (e *downError) Error() string {
	return fmt.Sprintf("the store is out of use (%v), and reopening it failed: %v", e.cause, e.err)
}
