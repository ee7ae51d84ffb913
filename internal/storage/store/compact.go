package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

const (
	// minGarbageBytes is the least that is worth a compaction, in a store with large segments.
	minGarbageBytes = 1 << 20
	// maxVictims bounds how many segments share one pass over the index.
	maxVictims = 8
)

// A compaction empties some segments, then deletes them. It finds what they
// hold by a pass over the index, so it reads nothing that is dead and is not
// misled by damage. Each move is an ordinary record, so a crash at any point
// leaves only a spare copy.
type compaction struct {
	victims   []uint32
	ahead     []index.Range     // what is left of the pass
	skims     bool              // the pass is only for what skimming has missed
	unskimmed []seglog.Position // what is to be skimmed before it
	inPlace   bool              // the disk makes no new file, so everything goes into the last segment
}

func (c *compaction) takes(e seglog.Extent) bool { return slices.Contains(c.victims, e.Segment) }

// compact does one step of compaction, if any is worth doing.
func (s *Store) compact(now time.Time) error {
	if s.maintenance.compaction == nil {
		if err := s.step(func() error { return s.plan(s.erasedSegments(now), now) }); err != nil || s.maintenance.compaction == nil {
			return err
		}
	}
	c := s.maintenance.compaction
	err := s.skim(c)
	if err == nil && len(c.unskimmed) > 0 {
		return nil
	}
	for seen, moved := 0, 0; err == nil && len(c.ahead) > 0 && !(c.skims && s.emptied(c)); seen += pageKeys {
		if seen >= stepKeys || moved >= stepBytes {
			return nil
		}
		err = s.sweep(c, &moved)
	}
	s.maintenance.compaction = nil // after an error, other victims may suit the room better
	if err != nil {
		return err
	}
	return s.retire(c)
}

// emptied reports whether the index points into none of c's victims.
func (s *Store) emptied(c *compaction) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return !slices.ContainsFunc(c.victims, func(n uint32) bool { return s.state.live[n] != 0 })
}

// plan picks the emptiest segments, as many as there is room to empty. Those with erased bytes need have no other garbage.
func (s *Store) plan(erased map[uint32]bool, now time.Time) error {
	w, live := &s.writer, s.state.live
	garbage := func(end seglog.Position) int64 { return int64(end.Offset) - live[end.Segment] }
	last := s.log.End().Segment
	candidates := slices.DeleteFunc(s.log.Segments(), func(end seglog.Position) bool {
		abandoned := end.Segment != last && live[end.Segment] == 0
		return s.aside.pins(end.Segment) || !abandoned && !erased[end.Segment] && garbage(end) < max(min(minGarbageBytes, w.segmentBytes/8), int64(end.Offset)/8)
	})
	if len(candidates) == 0 {
		return nil
	}
	if err := s.measure(); err != nil {
		return err
	}
	slices.SortStableFunc(candidates, func(a, b seglog.Position) int { return cmp.Compare(live[a.Segment], live[b.Segment]) })
	// With room to spare, wait until a segment frees as much as must be copied.
	cramped := w.room < 2*w.segmentBytes+w.reserveFor(nil)+proof.MaxBlockBytes
	// Nothing is freed until the index has been saved, so leave half of the room for that. The first victim need only fit.
	c, room := new(compaction), w.room/2
	for _, end := range candidates {
		n := live[end.Segment]
		if len(c.victims) < maxVictims && (cramped || garbage(end) >= n || erased[end.Segment]) && (n == 0 || n < room || len(c.victims) == 0 && s.canMove(n)) {
			c.victims, room = append(c.victims, end.Segment), room-n
		}
	}
	if len(c.victims) == 0 {
		return nil
	}
	if n := live[c.victims[0]]; n > 0 {
		s.spareFor(n)
	}
	if len(erased) > 0 {
		s.restAfterPurge(now, w.room/2-room)
	}
	if err := s.writeFirst(); err != nil { // a new segment moves the mark, as any record does
		return err
	}
	if slices.Contains(c.victims, last) || int64(s.log.End().Offset) >= w.segmentBytes {
		if err := s.roll(); err != nil && !s.planInPlace(c, err) {
			return err
		}
	}
	// Pending proposals come first, or a proof could take over their bytes behind the pass.
	c.ahead = []index.Range{pendingSpace.all(), revisionSpace.all(), shareSpace.all(), noteSpace.all(), certificateSpace.all()}
	if c.skims = s.worthSkimming(c); c.skims {
		for _, n := range c.victims {
			c.unskimmed = append(c.unskimmed, seglog.Position{Segment: n})
		}
	}
	s.maintenance.compaction = c
	return nil
}

// planInPlace reports whether c can go on although no segment could be begun, as on a disk with no free inodes.
// The last segment must then take all that is moved, so c keeps only its empty victims, or else its emptiest one.
func (s *Store) planInPlace(c *compaction, failure error) bool {
	last := s.log.End().Segment
	if !s.lacksFiles(failure) || last <= s.writer.skipTo {
		return false
	}
	c.inPlace, c.victims = true, slices.DeleteFunc(c.victims, func(n uint32) bool { return n == last })
	if slices.ContainsFunc(c.victims, s.writer.beforeIndexEnd) { // the others might stay, and be picked for ever
		c.victims = slices.DeleteFunc(c.victims, func(n uint32) bool { return !s.writer.beforeIndexEnd(n) })
	}
	if i := slices.IndexFunc(c.victims, func(n uint32) bool { return s.state.live[n] != 0 }); i >= 0 {
		c.victims = c.victims[:max(i, 1)]
	}
	return len(c.victims) > 0
}

// lacksFiles reports whether a failure to make a file was for want of room, on a disk that has bytes to spare.
func (s *Store) lacksFiles(failure error) bool {
	if !errors.Is(failure, ErrFull) || isAny(failure, index.ErrDamaged, index.ErrUnreadable) {
		return false
	}
	free, _, err := s.medium.Space()
	return err == nil && free > 2*proof.MaxBlockBytes+int64(s.index.UnsavedBytes())
}

// stepOf is step for what a compaction writes.
func (s *Store) stepOf(c *compaction, f func() error) error {
	return s.step(func() error {
		s.writer.overrunning = c.inPlace
		defer func() { s.writer.overrunning = false }()
		return f()
	})
}

// canMove reports whether the disk and the spare have room for so many live bytes, and for the index that must then be saved.
// MaxBytes plays no part, since compaction is the way back under it.
func (s *Store) canMove(live int64) bool {
	changed := int64(float64(live) * float64(s.index.SavedBytes()) / float64(max(s.log.Bytes(), 1)))
	return live+changed+int64(s.index.UnsavedBytes())+leastFreeBytes <= s.writer.free+s.spareBytes()
}

// sweep moves what the next page of the index has in c's victims.
func (s *Store) sweep(c *compaction, moved *int) error {
	var keys [][]byte
	var next []byte
	err := s.step(func() error {
		keys, next = s.page(c.ahead[0], func(key, value []byte) bool { return s.pointsInto(c, key, value) })
		return nil
	})
	for _, key := range keys {
		if err != nil || *moved >= stepBytes {
			next = key
			break
		}
		err = s.stepOf(c, func() error {
			before := s.writer.unsaved
			err := s.move(c, key)
			*moved += int(s.writer.unsaved - before)
			return err
		})
	}
	c.ahead[0].From = next
	if next == nil {
		c.ahead = c.ahead[1:]
	}
	return err
}

func (s *Store) pointsInto(c *compaction, key, value []byte) bool {
	switch keyspace(key[0]) {
	case shareSpace:
		var sh share
		return s.decode(value, &sh) && c.takes(sh.record)
	case noteSpace:
		var n note
		return s.decode(value, &n) && c.takes(n.record)
	case certificateSpace:
		var at seglog.Extent
		return s.decode(value, &at) && c.takes(at)
	}
	var r row
	return s.decode(value, &r) && (c.takes(r.record) || c.takes(r.body) || c.takes(r.amendment))
}

// move writes again what a key points to.
func (s *Store) move(c *compaction, key []byte) error {
	switch keyspace(key[0]) {
	case shareSpace:
		id := sharedID(binary.BigEndian.Uint64(key[1:]))
		if s.share(id).users > 0 {
			return s.commit(&sharedRecord{id, s.index.Get(valueSpace.sharedKey(id))}, nil, 0)
		}
		s.change(func() { s.editShare(id, func(sh *share) { *sh = share{} }) })
		return nil
	case noteSpace:
		name := string(key[1:])
		if n := s.note(name); len(n.value) > 0 || n.record.Segment != s.log.Segments()[0].Segment {
			return s.commit(&noteRecord{name, n.value}, nil, 0)
		}
		s.change(func() { s.setNote(name, note{}) })
		return nil
	case certificateSpace:
		return s.moveCertificate(refOf(key))
	}
	err := s.moveProposal(c, refOf(key))
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrNotFound) {
		return nil // gone or set aside, and so out of the way
	}
	return err
}

func (s *Store) moveProposal(c *compaction, ref proof.Ref) error {
	var body []byte
	r, proven := s.either(ref)
	if c.takes(r.body) {
		var err error
		// Without bytes that are damaged, the rest still moves.
		if body, err = readOrMend(s, ref, s.find, source.bytes); err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
	}
	if proven {
		record, err := readOrMend(s, ref, s.find, source.proofRecord)
		if err != nil {
			return err
		}
		return s.commit(record, body, 0)
	}
	p, err := readOrMend(s, ref, s.find, source.proposal)
	if err != nil {
		return err
	}
	return s.commit(&bytesRecord{*p}, body, 0)
}

// retire deletes emptied segments, once both the log and the saved index say
// that they are not needed.
func (s *Store) retire(c *compaction) error {
	victims := c.victims
	err := s.stepOf(c, func() error {
		victims = slices.DeleteFunc(victims, func(n uint32) bool { return s.state.live[n] != 0 || s.aside.pins(n) })
		s.writer.relieved = 0
		if len(victims) > 0 && slices.Equal(victims, s.writer.emptied) && !s.writer.layoutDue {
			return nil // the log has said so already, and each try would make it longer
		}
		if err := s.noteEmptied(victims); err != nil {
			return err
		}
		s.writer.emptied = victims
		return s.writeLayout()
	})
	if err != nil {
		return err
	}
	if err = s.checkpoint(); errors.Is(err, ErrFull) && len(victims) > 0 && s.giveUpSpare() {
		err = s.checkpoint()
	}
	if err != nil {
		// Saving the index takes new files, and only a deletion may make room for them.
		early := s.deletableUnsaved(victims, err)
		if len(early) == 0 {
			return err
		} else if err := s.delete(early); err != nil {
			return err
		} else if err := s.checkpoint(); err != nil {
			return err
		}
		victims = slices.DeleteFunc(slices.Clone(victims), func(n uint32) bool { return slices.Contains(early, n) })
	}
	return s.delete(victims)
}

// deletableUnsaved returns, oldest first, the victims that can go although a checkpoint has failed for want of files.
// It has synced the log by then, which says that they are not needed. After a crash, the saved index is found to list them,
// and is rebuilt. But the segment in which that index ends must stay, or the log would seem to have lost its end.
func (s *Store) deletableUnsaved(victims []uint32, failure error) (early []uint32) {
	_ = s.step(func() error {
		if s.lacksFiles(failure) {
			early = slices.DeleteFunc(slices.Sorted(slices.Values(victims)), func(n uint32) bool { return !s.writer.beforeIndexEnd(n) })
		}
		return nil
	})
	return early
}

func (w *writer) beforeIndexEnd(segment uint32) bool { return segment < w.indexFrom }

func (s *Store) delete(segments []uint32) error {
	for _, n := range segments {
		if err := s.log.Delete(n); err != nil {
			return err
		}
	}
	return nil
}

// emptiedNote lists the segments that were last to be deleted. It tells
// one that a crash has left behind from one that somebody has put back.
const emptiedNote = "store/emptied"

type segmentList []seglog.Position

func (l *segmentList) Code(c *codec.Coder) { codec.List(c, (*[]seglog.Position)(l), maxSegments) }

func (s *Store) noteEmptied(victims []uint32) error {
	ends := segmentList(slices.DeleteFunc(s.log.Segments(), func(end seglog.Position) bool { return !slices.Contains(victims, end.Segment) }))
	return s.commit(&noteRecord{emptiedNote, s.encode(&ends)}, nil, 0)
}
