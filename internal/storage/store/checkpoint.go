package store

import (
	"cmp"

	"lanternpost.org/lanternpost/internal/storage/store/index"
)

// The index is saved when either of these is reached. They bound its memory,
// and the work of opening the store after a crash.
const (
	checkpointIndexBytes = 4 << 20
	checkpointLogBytes   = 64 << 20
)

// overdue returns how many times over a checkpoint is called for.
func (s *Store) overdue() int64 {
	return max(int64(s.index.UnsavedBytes()-s.writer.backlog)/checkpointIndexBytes, s.writer.unsaved/checkpointLogBytes)
}

// checkpointIfDue starts a checkpoint. A writer that outruns them has to wait.
func (s *Store) checkpointIfDue(overdue int64) {
	switch {
	case overdue > 2:
		s.checkpointNow()
	case overdue > 0 && s.saving.CompareAndSwap(false, true):
		s.medium.Go(func() {
			defer s.saving.Store(false)
			s.checkpointNow()
		})
	}
}

func (s *Store) checkpointNow() {
	s.upkeep.Lock()
	due, err := guarded(s, &s.writing, func() (bool, error) { return s.overdue() > 0, nil })
	if due {
		err = s.checkpoint()
	}
	s.upkeep.Unlock()
	if err != nil && err != ErrClosed && !s.recoverFrom(err) {
		s.logger.Warn("store: could not save the index; keeping it in memory", "error", err)
	}
}

// checkpoint saves the index, for a caller that holds upkeep. It syncs the log
// first, so that the saved index never knows more than a crash would leave.
func (s *Store) checkpoint() error {
	var from uint32
	batch, err := guarded(s, &s.writing, func() (index.Batch, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.writer.unsaved = 0
		batch := s.batch()
		from = s.indexEnd()
		s.writer.indexFrom = min(from, cmp.Or(s.writer.indexFrom, from)) // a save that fails may yet have reached the disk
		return batch, nil
	})
	if err != nil {
		return err
	}
	if err = s.log.Sync(); err == nil {
		err = asFull(s.index.Save(batch))
	}
	defer s.lockAll()()
	if err != nil {
		s.writer.backlog = s.index.UnsavedBytes()
		return err
	}
	s.index.Release(batch)
	s.writer.backlog, s.writer.indexFrom = 0, from
	return nil
}

// indexEnd returns the oldest segment without which [Store.checkIndex] would take the present state for a sign of loss.
func (s *Store) indexEnd() uint32 {
	if s.state.last.IsZero() {
		return s.state.through.Segment
	}
	return min(s.state.through.Segment, s.state.last.Segment)
}

// batch completes the index with what is otherwise kept only in memory.
func (s *Store) batch() index.Batch {
	for _, node := range s.trie.Changes() {
		if node.Count == 0 {
			s.index.Delete(digestKey(node.Span))
		} else {
			s.index.Put(digestKey(node.Span), s.encode(&node.Summary))
		}
	}
	s.state.through, s.state.layout.id = s.log.End(), s.ID()
	if s.lacksSegments() { // the log has yet to take the news, and were they put back, this index would seem to know them
		s.index.Delete(stateSpace.key(nil))
	} else {
		s.index.Put(stateSpace.key(nil), s.encode(&s.state))
		s.noteCovered()
	}
	return s.index.Batch()
}
