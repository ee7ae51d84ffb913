package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"syscall"

	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
)

// skippedSegments is how many numbers are left unused after a loss, for files that may be put back.
const skippedSegments = 256

func (s *Store) unload() error {
	if err := s.index.Close(); err != nil {
		s.logger.Warn("store: the index did not close cleanly, and may have to be rebuilt", "error", err)
	}
	return s.log.Close()
}

// load opens the log and the index, for a caller that has the store to itself.
// It rebuilds the index if it is given a cause to, or finds one. A failed read that has passed is no such cause.
func (s *Store) load(cause error, o Options) error {
	if err := s.medium.Mount(); err != nil {
		return err
	}
	log, err := seglog.Open(s.medium)
	if err != nil {
		return err
	}
	departs, err := follow(log, o)
	if err != nil {
		return errors.Join(err, log.Close())
	}
	reached := max(o.Reached, markAt(o.After.To))
	furthest := uint32(min(reached>>32, 1<<30)) // the mark may be damaged
	if s.log != nil {
		furthest = max(furthest, s.log.End().Segment)
	}
	s.log, s.writer, s.maintenance = log, writer{}, maintenance{}
	if log.OnFailure = s.stop; o.ReadOnly {
		s.writer.refused = syscall.EROFS
	}
	log.Expect(seglog.Position{Segment: uint32(reached >> 32), Offset: uint32(reached)})
	var found findings
	if departs {
		cause = fmt.Errorf("%w: %w", errLoss, errOtherLog)
	}
	if patient := errors.Is(cause, index.ErrUnreadable); patient || cause == nil {
		if found, cause = s.resume(); patient && s.mayPass(cause) {
			return errors.Join(errOutOfReach, log.Close())
		}
	}
	if errors.Is(cause, ErrUnreadable) || errors.Is(cause, seglog.ErrSync) || errors.Is(cause, errNewIndex) {
		return errors.Join(cause, log.Close()) // that is no fault of the index's
	}
	if cause != nil {
		furthest = max(furthest, s.state.through.Segment)
		log.Expect(s.state.through)
		if log.Bytes() > 0 || errors.Is(cause, errLoss) {
			s.logger.Warn("store: rebuilding the index from the log", "cause", cause)
		}
		if isAny(cause, index.ErrDamaged, index.ErrUnreadable) {
			s.recoveries.Add(1)
		}
		if found, err = s.rebuild(errors.Is(cause, errLoss), reached); err != nil {
			return errors.Join(err, log.Close())
		}
	}
	found.lost = found.lost || markOf(log) < reached
	if s.id.Load() == nil {
		s.openedAt = markOf(log)
	}
	s.marked.Store(log) // no sooner, or the mark would fall while the log is being read, or cannot be
	if err := s.begin(found, furthest); err != nil {
		return errors.Join(err, s.unload())
	}
	s.misled = s.index.Err() != nil
	return nil
}

// mayPass reports whether the saved index could not be resumed only because the disk has failed some reads.
func (s *Store) mayPass(failure error) bool {
	unread := func(flaw seglog.Extent) bool { return flaw.Length > 0 }
	return errors.Is(failure, index.ErrUnreadable) || errors.Is(failure, errLoss) && slices.ContainsFunc(s.log.Flaws(), unread)
}

// use starts afresh on a table.
func (s *Store) use(table index.Table) {
	s.index, s.state = index.New(table), newState()
	s.readLost(s.note(lostNote).value)
	s.loadAside()
	s.loadHalfPruned()
	s.emptyCaches()
	s.filter = s.readFilter()
	var saved []fingerprint.Node
	for key, value := range s.index.Walk(digestSpace.all()) {
		node := fingerprint.Node{Span: spanOf(key)}
		s.decode(value, &node.Summary)
		saved = append(saved, node)
	}
	s.trie = fingerprint.NewTrie(s.Items, saved)
}

// resume brings the saved index up to date, or says why it cannot be used.
func (s *Store) resume() (found findings, err error) {
	table, err := s.medium.OpenTable()
	if err != nil {
		return found, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, table.Close())
		}
	}()
	saved, _ := table.Get(stateSpace.key(nil)) // if this fails, checkIndex asks again
	if err := refuseNewer(saved); err != nil {
		return found, err
	}
	s.use(table)
	if err := s.checkIndex(); err != nil {
		return found, err
	}
	if found, err = s.replay(func() {}); err == nil && found.lost {
		return found, errLoss
	}
	found.flaws = s.aside.flaws.with(found.flaws)
	return found, err
}

// refuseNewer returns an error if a later release saved that state of the index.
func refuseNewer(saved []byte) error {
	if version, _ := binary.Uvarint(saved); version > indexVersion {
		return fmt.Errorf("the index has format version %d, but this program reads version %d; %w", version, indexVersion, errNewIndex)
	}
	return nil
}

// checkIndex reads the saved state, and says why it does not fit the log.
func (s *Store) checkIndex() error {
	value := s.index.Get(stateSpace.key(nil))
	if err := refuseNewer(value); err != nil {
		return err
	}
	saved := s.decode(value, &s.state)
	switch {
	case s.index.Err() != nil:
		return s.index.Err()
	case !saved:
		return errNoIndex
	case !s.log.Reaches(s.state.through):
		return errLoss
	}
	if !s.state.last.IsZero() {
		if has, err := s.log.Has(s.state.last); !has {
			return cmp.Or(err, errLoss)
		}
	}
	switch {
	case s.lacksSegments():
		return errOldIndex // or a loss, which the log will then show
	case s.hasUnreadSegments():
		return errUnread
	case s.hasStaleKeys():
		return errStaleKeys
	}
	if s.state.uncounted {
		s.countRecords()
	}
	s.writer.indexFrom = s.indexEnd()
	return s.index.Err()
}

// hasUnreadSegments reports whether an old segment has been put back, or is longer than it was.
func (s *Store) hasUnreadSegments() bool {
	listed := s.state.layout.segments
	var emptied segmentList
	s.decode(s.note(emptiedNote).value, &emptied)
	return len(listed) > 0 && slices.ContainsFunc(s.log.Segments(), func(end seglog.Position) bool {
		i := sort.Search(len(listed), func(i int) bool { return listed[i].Segment >= end.Segment })
		return end.Segment < listed[len(listed)-1].Segment && listed[i] != end && !slices.Contains(emptied, end)
	})
}

// begin settles the store's id, and readies the log for writing. Furthest is the last segment that it is known to have had.
func (s *Store) begin(found findings, furthest uint32) error {
	if s.id.Load() == nil && s.state.layout.segments != nil {
		s.id.Store(new(s.state.layout.id))
	}
	s.savedID.CompareAndSwap(nil, s.id.Load())
	if found.lost || s.id.Load() == nil {
		s.drawID()
	}
	s.savedID.CompareAndSwap(nil, s.id.Load()) // no other can come back
	if found.lost {
		s.logger.Warn("store: took a new id, because records were lost")
		s.writer.skipTo = max(furthest, s.log.End().Segment) + skippedSegments
	}
	if len(s.log.Segments()) == 0 {
		if err := s.roll(); err != nil {
			return err
		}
	}
	s.loadAllowances()
	if err := errors.Join(s.measure(), s.index.Err()); err != nil {
		return err
	}
	// A full disk must not keep the store from being read, so any of these writes may fail.
	s.fence()
	s.keepFindings(found)
	if s.writer.layoutDue || s.ID() != s.state.layout.id {
		s.layoutAtStart()
	}
	if err := s.log.Sync(); err != nil || s.writer.layoutDue {
		return err
	}
	s.savedID.Store(s.id.Load())
	if s.log.End().Segment <= s.writer.skipTo && s.roll() == nil {
		s.layoutAtStart()
	}
	if n := s.note(lossNote); len(n.value) > 0 {
		s.writeAtStart(&noteRecord{key: lossNote}, n.record)
	}
	_ = s.convert(s.appendAtStart) // upkeep tries again
	return s.log.Sync()
}

// layoutAtStart is writeLayout, for a caller that has the store to itself.
func (s *Store) layoutAtStart() {
	if len(s.writer.owed) > 0 || s.index.Err() != nil {
		return
	}
	layout := s.layout()
	at, err := s.logRecord(kindLayout, s.encode(layout), nil)
	s.apply(layout, at)
	s.writer.layoutDue = err != nil
}

// appendAtStart is commit, for a caller that has the store to itself.
func (s *Store) appendAtStart(r record) error {
	if err := s.index.Err(); err != nil {
		return err // r may rest on a wrong answer, and the log will be read again
	}
	at, err := s.logRecord(r.kind(), s.encode(r), nil)
	if err == nil {
		s.apply(r, at)
	}
	return err
}

// writeAtStart is appendAtStart for a record that is owed if there is no room.
func (s *Store) writeAtStart(r record, standIn seglog.Extent) {
	if s.index.Err() == nil && s.appendAtStart(r) != nil {
		s.owe(r, standIn)
	}
}
