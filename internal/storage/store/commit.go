package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/system"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

const (
	// A segment is a 32nd of the store's capacity, within these bounds.
	minSegmentBytes   = 64 << 10
	usualSegmentBytes = 64 << 20
	// In a large log it is a 512th of that, up to a limit. Each segment begins with a list of all the others,
	// and each must be opened at a start. This makes 20 TB about 21,000 files, and not 300,000.
	segmentsInLog, maxSegmentBytes = 512, 1 << 30

	// The disk is asked how much room it has after at most this many bytes.
	measureBytes = 1 << 20

	// While no file can be made, the last segment may grow to so many times its size, or that of the largest block.
	// Each use stops in time to leave room for the next, since those are what brings files back.
	overrunToCarry   = 2 // for handovers and notes
	overrunToFree    = 3 // for removals and erasures, and half a step less for orders
	overrunAfterFree = 4 // for handovers and notes that have yet to write a segment's worth, since those others came first
	overrunToCompact = 5

	// A block's bytes must leave room for this many segments.
	bytesReserve = 3

	// headroomBytes is how far handovers may take a store past the point at which it is full.
	// It holds the proofs of a whole seat at the planned size, which has some 50,000 revisions.
	headroomBytes = 64 << 20
)

// A writer is what only the holder of Store.writing uses.
type writer struct {
	segmentBytes int64
	room         int64      // as last measured, less what was written since
	free         int64      // on the disk as last measured, whatever MaxBytes allows
	carrying     bool       // the change under way may use the headroom
	carried      int64      // bytes of that which are used
	relief       relief     // how much of the reserve the change under way may use
	relieved     int64      // bytes of that which orders and erasures have written since compaction last freed any
	noted        allowances // carried and relieved, as the log has them
	refused      error      // why the disk last failed a write, until it is seen to take them again
	skipTo       uint32     // the next segment must have a number above this
	overrunning  bool       // the change under way is compaction's, and may go on in a last segment that is full
	overran      int64      // bytes that handovers and notes have put past the usual end of the last segment
	indexFrom    uint32     // the oldest segment in which a saved index may end, or zero if none can have been saved
	unmeasured   int64      // bytes written since then
	unsaved      int64      // bytes written since the last checkpoint began
	backlog      int        // the index's unsaved bytes when a checkpoint last failed
	layoutDue    bool       // the log's latest layoutRecord is out of date
	fenceDue     bool       // the medium has failed to keep out older releases
	emptied      []uint32   // segments that are about to be deleted
	owed         []record   // that only the index has, and the log must take before any other
	scratch      []byte
}

// reserveFor returns the room that a record must leave. Block bytes stop first,
// so that a full store can still take the proofs and stamps for what it has.
// Those stop in time to leave room for orders to prune, and for compaction.
func (w *writer) reserveFor(body []byte) int64 { return w.reserveOf(int64(len(body))) }

func (w *writer) reserveOf(bodyBytes int64) int64 {
	if bodyBytes > 0 {
		return bytesReserve * w.segmentBytes
	}
	return 2 * w.segmentBytes
}

// certificateReserve leaves to stamps half of the room that block bytes do not get. A stamp cannot wait, and a certificate can.
func (w *writer) certificateReserve() int64 { return w.reserveFor(nil) + w.segmentBytes/2 }

// HasRoomToSpare reports whether the store has twice the room at which it would be full.
func (s *Store) HasRoomToSpare() bool {
	spare, _ := guarded(s, &s.writing, func() (bool, error) { return s.writer.room >= 2*s.writer.leastRoom(), nil })
	return spare
}

func (w *writer) leastRoom() int64 { return proof.MaxBlockBytes + bytesReserve*w.segmentBytes }

// overrunBytes counts all but the first segment as one of the usual size, since offsets have 32 bits.
func (w *writer) overrunBytes(segments int64) int64 {
	first := max(w.segmentBytes, proof.MaxBlockBytes)
	return first + (segments-1)*min(first, usualSegmentBytes)
}

// segmentLimit returns the size from which the last segment takes no more records.
func (w *writer) segmentLimit() int64 {
	if w.overrunning {
		return w.overrunBytes(overrunToCompact)
	}
	return w.segmentBytes
}

// hasRoom reports whether a block of the largest size would be taken.
func (w *writer) hasRoom() bool {
	return w.refused == nil && w.room >= w.leastRoom()
}

func (s *Store) diskBytes() int64 { return s.log.Bytes() + s.index.SavedBytes() }

func segmentBytesFor(capacity, logBytes int64) int64 {
	return min(max(capacity/32, minSegmentBytes), max(logBytes/segmentsInLog, usualSegmentBytes), maxSegmentBytes)
}

// measure finds how much room the log has. It sets aside what the index will
// need for its next checkpoint.
func (s *Store) measure() error {
	free, total, err := s.medium.Space()
	if err != nil {
		return err
	}
	s.diskCapacity.Store(s.diskBytes() + free)
	w := &s.writer
	if w.free = free; s.maxBytes > 0 {
		free, total = min(free, s.maxBytes-s.diskBytes()-s.spareBytes()), min(total, s.maxBytes)
	}
	w.room, w.unmeasured = free-int64(s.index.UnsavedBytes()), 0
	s.crowded.Store(w.room < total/5)
	w.segmentBytes = segmentBytesFor(total, s.log.Bytes())
	if w.refused == nil {
		w.refused = s.noNewFile()
	}
	if s.roomy.Store(w.hasRoom()); w.hasRoom() {
		w.carried, w.relieved = 0, 0
	}
	return nil
}

// noNewFile returns an error if the disk has room, but could not begin the next segment. No write is admitted then, since any may need one.
func (s *Store) noNewFile() error {
	if s.writer.free > 2*proof.MaxBlockBytes && s.medium.FreeFiles() == 0 {
		return fmt.Errorf("%w: %w", seglog.ErrNoNewFile, syscall.ENOSPC)
	}
	return nil
}

// Full reports whether a block of the largest size would be refused now, for want of room or because the disk takes no writes.
// Heartbeats ask, so it does not wait for a change that is under way, but then answers as it last did.
func (s *Store) Full() bool {
	if s.writing.TryLock() {
		s.full.Store(s.outOfUse() != nil || s.refusal() != nil || s.measure() != nil || !s.writer.hasRoom())
		s.writing.Unlock()
	}
	return s.full.Load()
}

// DiskCapacity returns how large the store could grow on its disk, whatever its limit, as a write or [Store.Full] last found it.
func (s *Store) DiskCapacity() int64 { return s.diskCapacity.Load() }

// Capacity returns how large the store could grow on its disk and within its limit.
func (s *Store) Capacity() int64 { return min(s.DiskCapacity(), cmp.Or(s.maxBytes, math.MaxInt64)) }

// NeedsRoom reports whether the store is full, or has under a fifth of its disk or its limit left.
func (s *Store) NeedsRoom() bool { return s.Full() || s.crowded.Load() }

// refusal returns an ErrFull while the disk takes no writes. Free space says
// nothing of inodes, a user's quota or a read-only file system, so after a failed write it tries a block's worth.
func (s *Store) refusal() error {
	w := &s.writer
	if w.refused != nil {
		if err := s.measure(); err != nil {
			return err
		}
		// On a disk that is simply full, the room that is measured decides.
		if w.refused = nil; w.free > 2*proof.MaxBlockBytes {
			if w.refused = s.noNewFile(); w.refused == nil {
				w.refused = s.log.Probe(proof.MaxBlockBytes)
			}
		}
	}
	if s.unwritable.Store(w.refused != nil); w.refused != nil {
		return fmt.Errorf("%w: its disk takes no writes: %w", ErrFull, w.refused)
	}
	return nil
}

// noteRefused notes a write that the disk has failed.
func (s *Store) noteRefused(err error) error {
	s.writer.refused = err
	s.roomy.Store(false)
	return asFull(err)
}

// carry is update for what a handover cannot do without. A full store would otherwise keep its cohort's next term from opening.
func (s *Store) carry(f func() error) error {
	return s.update(func() error {
		w, before := &s.writer, s.writer.unsaved
		w.carrying = true
		defer s.noteAllowances(unnotedBytes)
		defer func() { w.carrying, w.carried = false, w.carried+w.unsaved-before }()
		return f()
	})
}

// commit appends a record and applies it, if that leaves reserve bytes of room.
func (s *Store) commit(r record, body []byte, reserve int64) error {
	if err := s.index.Err(); err != nil {
		return err // r may rest on a wrong answer
	}
	if err := s.writeFirst(); err != nil {
		return err
	}
	w := &s.writer
	if err := s.checkRoom(int64(len(body)), reserve); err != nil {
		return err
	}
	if w.relief >= toOrder {
		s.spareFor(int64(len(body)))
	}
	if s.ID() != s.SavedID() { // before the mark can move
		if err := s.writeLayout(); err != nil {
			return err
		}
	}
	if end := s.log.End(); int64(end.Offset) >= w.segmentLimit() || end.Segment <= w.skipTo {
		if err := s.roll(); err == nil {
			w.overran = 0
		} else if !s.overruns(r.kind(), err) {
			return err
		} else if !w.frees(r.kind()) {
			defer func() { w.overran += int64(s.log.End().Offset - end.Offset) }()
		}
	}
	if w.layoutDue {
		if err := s.writeLayout(); err != nil {
			return err
		}
	}
	return s.append(r, body)
}

func (w *writer) frees(kind seglog.Kind) bool { return w.relief >= toOrder || kind == kindRemove }

// overruns reports whether a record can go into the last segment since the disk makes no new file.
// Those can that a store takes when it is short of bytes: what frees something, what a handover brings, and notes.
func (s *Store) overruns(kind seglog.Kind, rollFailure error) bool {
	w, end := &s.writer, s.log.End()
	var limit int64
	switch {
	case w.frees(kind):
		if limit = w.overrunBytes(overrunToFree); w.relief == toOrder { // its stamp and its erasure are to follow
			limit -= (limit - w.overrunBytes(overrunToCarry)) / 2
		}
	case w.carrying, kind == kindNote:
		limit = w.overrunBytes(overrunToCarry)
		if w.overran < w.overrunBytes(1) {
			limit = w.overrunBytes(overrunAfterFree)
		}
	}
	return end.Segment > w.skipTo && int64(end.Offset) < limit && s.lacksFiles(rollFailure)
}

// checkRoom returns ErrFull unless a body of some size leaves reserve bytes of room, or the change under way may do with less.
func (s *Store) checkRoom(size, reserve int64) error {
	w := &s.writer
	if reserve == 0 {
		return nil
	}
	if w.room < size+reserve || w.unmeasured >= min(measureBytes, w.segmentBytes/4) {
		if err := s.measure(); err != nil {
			return err
		}
	}
	// The allowances end short of the disk's own limit, which leaves the rest for compaction.
	switch {
	case w.room >= size+reserve:
	case w.carrying && w.carried < headroomBytes && w.free >= size+w.segmentBytes:
	case s.relieves(size):
	default:
		return ErrFull
	}
	return nil
}

func (s *Store) append(r record, body []byte) error {
	w := &s.writer
	w.scratch = codec.Append(w.scratch[:0], r)
	at, err := s.logRecord(r.kind(), w.scratch, body)
	if err != nil {
		return s.noteRefused(err)
	}
	n := int64(seglog.HeaderBytes + at.Meta.Length + at.Body.Length)
	w.room, w.unmeasured, w.unsaved = w.room-n, w.unmeasured+n, w.unsaved+n
	s.roomy.Store(w.hasRoom())
	s.noteStandIns(r, at)
	s.change(func() { s.apply(r, at) })
	return nil
}

// noteStandIns tells the log which parts of a record, that is about to be applied, bring no proof or bytes that the store lacks.
// The index forgets what they replace, and [Store.Durable] must not.
func (s *Store) noteStandIns(r record, at seglog.Place) {
	var old row
	switch r := r.(type) {
	case *amendRecord:
		old.record = r.record
	case *bytesRecord:
		old, _ = s.either(r.proposal.Ref())
	case *proofRecord:
		var proven bool
		if old, proven = s.either(r.proposal.Ref()); !proven || s.failed.has(old.record) {
			old.record = seglog.Extent{}
		}
	}
	if s.log.StandIn(at.Meta, old.record); !s.failed.has(old.body) {
		s.log.StandIn(at.Body, old.body)
	}
}

func asFull(err error) error {
	if !errors.Is(err, seglog.ErrSync) && (system.IsFull(err) || errors.Is(err, syscall.EFBIG)) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func (s *Store) roll() error {
	if err := s.log.Roll(s.writer.skipTo); err != nil {
		if s.log.HalfRolled() { // a torn write before that file would pass for a loss
			s.writer.skipTo = max(s.writer.skipTo, s.log.End().Segment)
		}
		return s.noteRefused(err)
	}
	s.writer.layoutDue = true
	return nil
}

// owe applies a record that the log has refused, under another record's place. Until the log has it, it takes
// nothing else, and above all no layout. So a replay finds either the record, or the damage that called for it.
func (s *Store) owe(r record, standIn seglog.Extent) {
	r.apply(s, seglog.Place{Meta: standIn})
	s.writer.owed, s.writer.layoutDue = append(s.writer.owed, r), true
}

// writeLayout records what is owed, and then the store's id and the segments that it needs.
func (s *Store) writeLayout() error {
	for w := &s.writer; len(w.owed) > 0; w.owed = w.owed[1:] {
		if err := s.append(w.owed[0], nil); err != nil {
			return err
		}
	}
	err := s.append(s.layout(), nil)
	if s.writer.layoutDue = err != nil; err == nil && s.ID() != s.SavedID() {
		if err = s.log.Sync(); err == nil {
			s.savedID.Store(s.id.Load())
		}
	}
	return err
}

func (s *Store) layout() *layoutRecord {
	return &layoutRecord{s.ID(), slices.DeleteFunc(s.log.Segments(), func(end seglog.Position) bool {
		return slices.Contains(s.writer.emptied, end.Segment)
	})}
}

func (s *Store) drawID() {
	id := new(proof.StoreID)
	binary.BigEndian.PutUint64(id[:], s.medium.Random())
	s.id.Store(id)
	s.writer.layoutDue = true
}

// renewID gives up the id under which the store has lost something. If there is
// no room to say so, the next record or checkpoint says it; until
// then a restart would bring back [Store.SavedID], but with it the damage to be found.
func (s *Store) renewID() {
	s.drawID()
	err := s.writeLayout()
	s.logger.Warn("store: took a new id, because records were lost", "error", err)
}
