package store

import (
	"strings"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/proof"
)

// An earlier release began a large prune before it logged the order, and noted only in the index how far it had got. A rebuild
// would forget that, and bring back proofs whose bytes compaction has deleted, which would pass for losses.
// So the first start on such an index copies those places into the log, as notes. The index takes the new version only after that,
// and is saved only after the log is synced, so a start that is cut short is simply repeated.

// halfPrunedNotes is followed by a block. The value is the revision below which the block has been pruned.
const halfPrunedNotes = "store/half-pruned/"

// halfPrunesIn returns a note for each block that an index has pruned further than its order says.
func (s *Store) halfPrunesIn(x *index.Index) (notes []*noteRecord, err error) {
	for key, value := range x.Walk(headSpace.all()) {
		var h head
		if codec.Decode(value, &h) != nil || h.keepFrom.IsZero() {
			continue
		}
		h.order.Block = proof.BlockID(key[1:])
		reach := h.order.Revision // no order prunes itself
		if r := new(row); codec.Decode(x.Get(revisionSpace.refKey(h.order)), r) == nil {
			if p, failure := (source{row: *r, proven: true, log: s.log}).proposal(); failure == nil {
				reach = p.KeepFrom
			} else if isAny(failure, ErrUnreadable) {
				err = failure
			}
		}
		if h.keepFrom.After(reach) {
			notes = append(notes, &noteRecord{halfPrunedNotes + string(key[1:]), codec.Encode(&h.keepFrom)})
		}
	}
	return notes, err
}

// convert brings an index of an earlier version up to date. Write is the caller's way to log a record and apply it.
func (s *Store) convert(write func(record) error) error {
	if !s.state.unconverted {
		return nil
	}
	notes, unread := s.halfPrunesIn(s.index)
	for _, n := range notes {
		if string(s.note(n.key).value) == string(n.value) {
			continue
		}
		if err := write(n); err != nil {
			return err
		}
	}
	if unread == nil && s.index.Err() == nil {
		s.state.unconverted = false
	}
	return unread
}

// fence keeps out older releases. They would misread the log, or compact away what it keeps.
func (s *Store) fence() {
	err := s.medium.Fence()
	if err != nil && !s.writer.fenceDue {
		s.logger.Warn("store: could not be marked as unfit for older releases, and will try again", "error", err)
	}
	s.writer.fenceDue = err != nil
}

// retryConversion does what a full or failing disk has kept a start from doing. The store works meanwhile.
func (s *Store) retryConversion() {
	if s.writer.fenceDue {
		s.fence()
	}
	if err := s.convert(func(r record) error { return s.commit(r, nil, 0) }); err != nil {
		s.logger.Warn("store: could not be converted to this release's format, and will try again", "error", err)
	}
}

// loadHalfPruned reads those notes from the index.
func (s *Store) loadHalfPruned() {
	s.halfPruned = make(map[proof.BlockID]proof.Revision)
	for key, value := range s.index.Walk(startingWith(noteSpace.key([]byte(halfPrunedNotes)))) {
		var n note
		s.decode(value, &n)
		s.readHalfPruned(string(key[1:]), n.value)
	}
}

func (s *Store) readHalfPruned(key string, value []byte) (block proof.BlockID, reached proof.Revision, ok bool) {
	id, ok := strings.CutPrefix(key, halfPrunedNotes)
	if !ok || len(id) != len(block) || !s.decode(value, &reached) {
		return block, reached, false
	}
	block = proof.BlockID([]byte(id))
	s.halfPruned[block] = reached
	return block, reached, true
}

// applyHalfPruned drops what a replay has brought back, if a note is one of these. Whatever it has pruned comes before it in the log.
func (s *Store) applyHalfPruned(key string, value []byte) {
	block, reached, ok := s.readHalfPruned(key, value)
	if !ok {
		return
	}
	for _, ks := range []keyspace{revisionSpace, pendingSpace} {
		for _, ref := range s.refs(ks.below(block, reached), func(row) bool { return true }) {
			if old := s.row(ks, ref); old.exists() {
				s.editRow(ref, ks == revisionSpace, old, row{})
			}
		}
	}
}

// keepHalfPrunes makes up, after a rebuild, for the notes that found no room while the old index was still there.
func (s *Store) keepHalfPrunes(notes []*noteRecord) {
	for _, n := range notes {
		if string(s.note(n.key).value) != string(n.value) {
			s.writeAtStart(n, s.state.last)
		}
	}
}
