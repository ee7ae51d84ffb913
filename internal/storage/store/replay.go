package store

import (
	"fmt"
	"maps"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// findings are what reading the log has shown to be wrong with it.
type findings struct {
	lost     bool              // records are gone
	returned bool              // a segment has been put back, perhaps without others that it needs
	rows     map[proof.Ref]row // to be set aside
	flaws    flawList
}

// replay applies the records that the index lacks.
func (s *Store) replay(afterEach func()) (found findings, err error) {
	found.rows = make(map[proof.Ref]row)
	if s.finishPrunes(s.unfinishedPrunes()...); s.index.Err() != nil {
		return found, s.index.Err()
	}
	var mended []proof.Ref
	losses, err := s.log.Replay(s.state.through, func(kind seglog.Kind, meta []byte, at seglog.Place) error {
		r, err := decodeRecord(kind, meta)
		switch {
		case isMisread(r, err, meta, at):
			return seglog.ErrCorrupt
		case err != nil:
			return fmt.Errorf("segment %d at %d: %w", at.Meta.Segment, at.Meta.Offset, err)
		}
		if r, ok := r.(*proofRecord); ok && at.Mended {
			mended = append(mended, r.proposal.Ref())
		}
		if at.Rotten {
			s.recoveries.Add(1)
		}
		if ref, body := s.bytesLeftBy(r, at); !body.IsZero() {
			found.rows[ref] = row{body: body}
		}
		s.apply(r, at)
		if r, ok := r.(*proofRecord); ok && !r.proposal.KeepFrom.IsZero() {
			s.finishPrunes(r.proposal.Ref().Block)
		}
		s.writer.unsaved += int64(at.Meta.Length + at.Body.Length)
		afterEach()
		return s.index.Err()
	})
	maps.DeleteFunc(found.rows, func(ref proof.Ref, _ row) bool {
		r, _ := s.either(ref)
		kept, aside := s.aside.rows[ref]
		return !r.wanted() && !(aside && kept.body.IsZero())
	})
	found.lost = losses > 0 || slices.ContainsFunc(mended, s.lacksCharter) || s.lacksSegments() || len(s.note(lossNote).value) > 0
	found.flaws = s.log.Flaws()
	return found, err
}

// bytesLeftBy returns any bytes that replaying a record would leave out of the index, though they may be needed:
// its own if they are spoilt, or those of a proof that was set aside, perhaps while their segment was missing.
func (s *Store) bytesLeftBy(r record, at seglog.Place) (ref proof.Ref, body seglog.Extent) {
	switch r := r.(type) {
	case *bytesRecord:
		if !at.Spoilt.IsZero() {
			return r.proposal.Ref(), at.Spoilt
		}
	case *proofRecord:
		if !at.Spoilt.IsZero() {
			return r.proposal.Ref(), at.Spoilt
		}
	case *removeRecord:
		if _, aside := s.aside.rows[r.ref]; aside {
			old, _ := s.either(r.ref)
			return r.ref, old.body
		}
	}
	return ref, body
}

// lacksSegments reports whether a segment is gone that the latest layout lists, or that was begun after it.
// Those are numbered in turn, but for a skip that follows a loss.
func (s *Store) lacksSegments() bool {
	listed := s.state.layout.segments
	if len(listed) == 0 {
		return false
	}
	next := listed[len(listed)-1].Segment + 1
	for _, end := range s.log.Segments() {
		if end.Segment > next {
			return true
		} else if end.Segment == next {
			next++
		}
	}
	return slices.ContainsFunc(listed, func(end seglog.Position) bool { return !s.log.Reaches(end) })
}
