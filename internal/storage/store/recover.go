package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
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
	errLoss     = errors.New("the log has less than it should")
)

// Recoveries counts the damage that the store has got over by itself since it was
// opened, and no call has told of: contents that it dropped or put right while reading its
// log, and indexes that it rebuilt. Lost records show as a new ID.
func (s *Store) Recoveries() uint64 { return s.recoveries.Load() }

// recoverFrom reopens the store if err calls for that, and reports whether the
// store is then worth another try. The caller holds no lock.
func (s *Store) recoverFrom(err error) bool {
	if !errors.Is(err, index.ErrDamaged) && !errors.Is(err, seglog.ErrVanished) {
		return false
	}
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	defer s.lockAll()()
	if s.down != nil || errors.Is(s.log.Err(), seglog.ErrSync) {
		return false // reopening would forget that a sync has failed
	}
	cause := s.index.Err()
	if !s.log.Intact() || errors.Is(s.log.Err(), seglog.ErrVanished) {
		cause = fmt.Errorf("%w: %w", errLoss, seglog.ErrVanished)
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

// reload is load for a store that is in use. If it fails, Maintain tries again.
func (s *Store) reload(cause error) {
	s.down = nil
	if err := s.load(cause, 0); err != nil {
		s.down = &downError{cause, err}
	}
}

// A downError says why a store that had to be reopened could not be.
type downError struct{ cause, err error }

func (e *downError) Error() string {
	return fmt.Sprintf("the store is out of use (%v), and reopening it failed: %v", e.cause, e.err)
}

func (s *Store) unload() error {
	if err := s.index.Close(); err != nil {
		s.logger.Warn("store: the index did not close cleanly, and may have to be rebuilt", "error", err)
	}
	return s.log.Close()
}

// load opens the log and the index, for a caller that has the store to itself.
// It rebuilds the index if it is given a cause to, or finds one.
func (s *Store) load(cause error, reached Mark) error {
	if err := s.medium.Mount(); err != nil {
		return err
	}
	log, err := seglog.Open(s.medium)
	if err != nil {
		return err
	}
	s.log, s.writer, s.maintenance = log, writer{}, maintenance{}
	s.marked.Store(log)
	if cause == nil {
		cause = s.resume()
	}
	lost := errors.Is(cause, errLoss)
	if cause != nil {
		if log.Bytes() > 0 || lost {
			s.logger.Warn("store: rebuilding the index from the log", "cause", cause)
		}
		if errors.Is(cause, index.ErrDamaged) {
			s.recoveries.Add(1)
		}
		found, err := s.rebuild()
		if err != nil {
			return errors.Join(err, log.Close())
		}
		lost = lost || found
	}
	if err := s.begin(lost || markOf(log) < reached); err != nil {
		return errors.Join(err, s.unload())
	}
	return nil
}

// use starts afresh on a table.
func (s *Store) use(table index.Table) {
	s.index, s.state = index.New(table), newState()
	s.readLost(s.note(lostNote).value)
	s.heads = recent.New[proof.BlockID, *head](cachedHeads)
	s.tops, s.filter = newTops(), s.readFilter()
	s.shared = recent.New[sharedID, *sharedValue](cachedShared)
	var saved []fingerprint.Node
	for key, value := range s.index.Walk(digestSpace.all()) {
		node := fingerprint.Node{Span: spanOf(key)}
		s.decode(value, &node.Summary)
		saved = append(saved, node)
	}
	s.trie = fingerprint.NewTrie(s.Items, saved)
}

// resume brings the saved index up to date, or says why it cannot be used.
func (s *Store) resume() (err error) {
	table, err := s.medium.OpenTable()
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, table.Close())
		}
	}()
	s.use(table)
	found := s.decode(s.index.Get(stateSpace.key(nil)), &s.state)
	switch {
	case s.index.Err() != nil:
		return s.index.Err()
	case !found:
		return errNoIndex
	case !s.log.Reaches(s.state.through) || !s.state.last.IsZero() && !s.log.Has(s.state.last):
		return errLoss
	case s.lacksSegments():
		return errOldIndex // or a loss, which the log will then show
	}
	lost, err := s.replay(func() {})
	if err == nil && lost {
		return errLoss
	}
	return err
}

// rebuild makes a new index from the whole log, and reports whether that has gaps.
func (s *Store) rebuild() (lost bool, err error) {
	table, err := s.medium.NewTable()
	if err != nil {
		return false, err
	}
	s.use(table)
	lost, err = s.replay(func() {
		// The state is not among these changes, so a rebuild that is cut short starts again.
		if s.index.UnsavedBytes()-s.writer.backlog >= checkpointIndexBytes {
			batch := s.index.Batch()
			if s.index.Save(batch) == nil {
				s.index.Release(batch)
			}
			s.writer.backlog = s.index.UnsavedBytes()
		}
	})
	if err != nil {
		return false, errors.Join(err, table.Close())
	}
	s.dropOrphans()
	return lost, nil
}

// replay applies the records that the index lacks, and reports whether any are lost.
func (s *Store) replay(afterEach func()) (lost bool, err error) {
	losses, err := s.log.Replay(s.state.through, func(kind seglog.Kind, meta []byte, at seglog.Place) error {
		r, err := decodeRecord(kind, meta)
		if err != nil {
			return fmt.Errorf("segment %d at %d: %w", at.Meta.Segment, at.Meta.Offset, err)
		}
		if at.Rotten {
			s.recoveries.Add(1)
		}
		s.apply(r, at)
		s.writer.unsaved += int64(at.Meta.Length + at.Body.Length)
		afterEach()
		return s.index.Err()
	})
	return losses > 0 || s.lacksSegments(), err
}

func (s *Store) lacksSegments() bool {
	return slices.ContainsFunc(s.state.layout.segments, func(end seglog.Position) bool { return !s.log.Reaches(end) })
}

// dropOrphans deals with rows whose charter or anchor was not in the log:
// either it is lost, or the row was removed long ago and has come back.
func (s *Store) dropOrphans() {
	missing := make(map[sharedID]bool)
	for key, value := range s.index.Walk(shareSpace.all()) {
		var sh share
		s.decode(value, &sh)
		if sh.record.IsZero() {
			missing[sharedID(binary.BigEndian.Uint64(key[1:]))] = true
		}
	}
	if len(missing) == 0 {
		return
	}
	for _, ref := range s.refs(revisionSpace.all(), func(r row) bool { return missing[r.charter] || missing[r.anchor] }) {
		old, next := s.revision(ref), row{}
		if !missing[old.charter] {
			next = old.withoutStamp()
		}
		s.editRow(ref, true, old, next)
	}
}

// begin settles the store's id, and readies the log for writing.
func (s *Store) begin(lost bool) error {
	if s.id.Load() == nil && s.state.layout.segments != nil {
		s.id.Store(new(s.state.layout.id))
	}
	if lost || s.id.Load() == nil {
		s.drawID()
	}
	if lost {
		s.logger.Warn("store: took a new id, because records were lost")
	}
	if len(s.log.Segments()) == 0 {
		if err := s.roll(); err != nil {
			return err
		}
	}
	if err := errors.Join(s.measure(), s.index.Err()); err != nil {
		return err
	}
	if !s.writer.layoutDue && s.ID() == s.state.layout.id {
		return nil
	}
	// This is writeLayout, less the locking. A full disk must not keep the store from being read.
	layout := s.layout()
	at, err := s.log.Append(kindLayout, s.encode(layout), nil)
	s.apply(layout, at)
	s.writer.layoutDue = err != nil
	return s.log.Sync()
}
