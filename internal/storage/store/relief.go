package store

import (
	"errors"

	"lanternpost.org/lanternpost/proof"
)

// The way from a full store to a free one is an order, its stamp, an erasure, and a compaction. Each step may use
// more of the reserve than the one before, so that no number of orders leaves their stamps and erasures without room.
// See journal/way-out.md.

// A relief says how much of the reserve a change may use. Any lets it pass MaxBytes.
type relief int

const (
	noRelief relief = iota
	toStamp         // a revision that is no order, which cannot be repeated by one if it is left unanchored
	toOrder         // a delete or a prune
	toDate          // an order, whose retention runs from its stamp
	toErase
)

// leastFreeBytes is for the records with which a compaction ends.
const leastFreeBytes = 8 << 10

func reliefFor(ch *proof.Change) relief {
	if ch.KeepFrom.IsZero() {
		return toOrder
	}
	return toErase
}

// relieve runs f with leave to use the reserve.
func (s *Store) relieve(r relief, f func() error) error {
	w, before := &s.writer, s.writer.unsaved
	w.relief = r
	defer s.noteAllowances(unnotedBytes)
	defer func() {
		if w.relief = noRelief; r == toOrder || r == toErase { // a revision has only one stamp, which bounds those
			w.relieved += w.unsaved - before
		}
	}()
	return f()
}

// orToStamp runs f, which writes what has become of a proven revision's stamp. If that finds the store full, it runs f again with leave to use the reserve.
func (s *Store) orToStamp(ref proof.Ref, f func() error) error {
	if err := f(); !errors.Is(err, ErrFull) {
		return err
	}
	if p, err := readOrMend(s, ref, s.find, source.proposal); err != nil {
		return err
	} else if p.Deleted || p.IsOrder() {
		return s.relieve(toDate, f)
	}
	return s.relieve(toStamp, f)
}

// relieves reports whether the change under way may take a body of some size from the reserve.
func (s *Store) relieves(size int64) bool {
	w := &s.writer
	// The last step leaves a segment, which is what a compaction may have to copy. Where other programs
	// have taken that, it leaves as much as orders and erasures have used.
	unit := min(w.segmentBytes, w.relieved+size+int64(s.index.UnsavedBytes())+leastFreeBytes)
	switch left := w.free + s.spareBytes() - size; w.relief {
	case toStamp:
		return w.free >= w.segmentBytes*3/2
	case toOrder:
		return left >= 2*unit && (size == 0 || w.relieved < headroomBytes)
	case toDate:
		return left >= unit*3/2
	case toErase:
		return left >= unit && (size == 0 || w.relieved < 2*headroomBytes)
	}
	return false
}
