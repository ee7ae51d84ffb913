package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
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
	errUnread   = errors.New("the log has records that the index has not seen")
	errBadIndex = fmt.Errorf("%w: the disk reads other places, but not all of it", index.ErrDamaged)
	errLoss     = errors.New("the log has less than it should")
	errNewIndex = errors.New("run the release that made it, or delete the folder named index to have it rebuilt")

	errOutOfReach = errors.New("the disk fails some reads, which may pass")
)

// lossNote is set while a loss that only the old index showed has yet to be answered by a new id.
const lossNote = "store/loss"

// skippedSegments is how many numbers are left unused after a loss, for files that may be put back.
const skippedSegments = 256

// Recoveries counts the damage that the store has got over by itself since it was
// opened, and no call has told of: contents that it dropped or put right while reading its
// log, stamps and certificates that it dropped, and indexes that it rebuilt. Lost records show as a new ID.
func (s *Store) Recoveries() uint64 { return s.recoveries.Load() }

// recoverFrom reopens the store if err calls for that, and reports whether the
// store is then worth another try. The caller holds no lock.
func (s *Store) recoverFrom(err error) bool {
	if !isAny(err, index.ErrDamaged, index.ErrUnreadable, seglog.ErrVanished, errUnread) {
		return false
	}
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	defer s.lockAll()()
	if s.down != nil {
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
	if errors.Is(s.log.Err(), seglog.ErrSync) {
		return cause == nil && errors.Is(err, index.ErrUnreadable) // reopening would forget that a sync has failed
	}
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
	s.names.dropAll()
	s.shared = recent.New[sharedID, *sharedValue](cachedShared)
}

// reload is load for a store that is in use. If it fails, Maintain tries again.
func (s *Store) reload(cause error) {
	s.down = nil
	state, lost := s.state, s.lost
	if err := s.load(cause, s.Mark()); err != nil {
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

func (s *Store) unload() error {
	if err := s.index.Close(); err != nil {
		s.logger.Warn("store: the index did not close cleanly, and may have to be rebuilt", "error", err)
	}
	return s.log.Close()
}

// load opens the log and the index, for a caller that has the store to itself.
// It rebuilds the index if it is given a cause to, or finds one. A failed read that has passed is no such cause.
func (s *Store) load(cause error, reached Mark) error {
	if err := s.medium.Mount(); err != nil {
		return err
	}
	log, err := seglog.Open(s.medium)
	if err != nil {
		return err
	}
	furthest := uint32(min(reached>>32, 1<<30)) // the mark may be damaged
	if s.log != nil {
		furthest = max(furthest, s.log.End().Segment)
	}
	s.log, s.writer, s.maintenance = log, writer{}, maintenance{}
	log.OnFailedSync = func(err error) { s.logger.Error("store: takes no more changes", "error", err) }
	log.Expect(seglog.Position{Segment: uint32(reached >> 32), Offset: uint32(reached)})
	var found findings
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

// findings are what reading the log has shown to be wrong with it.
type findings struct {
	lost     bool              // records are gone
	returned bool              // a segment has been put back, perhaps without others that it needs
	regained bool              // the new index may have records that the old one lacked
	rows     map[proof.Ref]row // to be set aside
	flaws    flawList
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
		return end.Segment < listed[len(listed)-1].Segment && !slices.Contains(listed, end) && !slices.Contains(emptied, end)
	})
}

// rebuild makes a new index from the whole log. The caller may know of a loss already.
func (s *Store) rebuild(lost bool, reached Mark) (found findings, err error) {
	if err := s.replayLast(); err != nil {
		return found, err
	}
	lost = lost || markOf(s.log) < reached
	salvaged, err := s.salvage(lost)
	if err != nil {
		return found, err
	}
	table, err := s.medium.NewTable()
	if err != nil {
		return found, err
	}
	s.use(table)
	s.writer.indexFrom = 0
	found, err = s.replay(func() {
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
		return found, errors.Join(err, table.Close())
	}
	for _, v := range salvaged.values {
		if sh := s.share(v.id); sh.users > 0 && sh.record.IsZero() { // there was no room to write it
			s.writeAtStart(&v.sharedRecord, v.was)
		}
	}
	s.keepHalfPrunes(salvaged.prunes)
	found.lost = found.lost || lost
	for ref, r := range salvaged.rows {
		if found.lost && !s.revision(ref).exists() {
			found.rows[ref] = r // or its bytes would pass for a vote that came to nothing, and expire
		}
	}
	found.returned = s.hasUnreadSegments()
	found.regained = found.lost || found.returned || len(s.aside.flaws) > 0 // a flaw may have been read at last
	s.dropOrphans(found, found.regained)
	s.writer.layoutDue = s.writer.layoutDue || found.returned
	return found, nil
}

// replayLast readies the log for writing, and applies nothing.
func (s *Store) replayLast() error {
	var last seglog.Position
	if ends := s.log.Segments(); len(ends) > 0 {
		last.Segment = ends[len(ends)-1].Segment
	}
	_, err := s.log.Replay(last, func(seglog.Kind, []byte, seglog.Place) error { return nil })
	return err
}

// A salvage is what only the old index knew.
type salvage struct {
	prunes []*noteRecord // that an earlier release left half done
	values []salvagedValue
	rows   map[proof.Ref]row // revisions whose proofs are gone from the log, and whose bytes may not be
}

// A salvagedValue is a charter or an anchor of which only the old index had a good copy.
type salvagedValue struct {
	sharedRecord
	was seglog.Extent
}

// salvage writes to the log, if there is room, what only the old index knows: that there was
// a loss, the prunes that were left half done, and the shared values whose records are gone. The index can then be deleted.
func (s *Store) salvage(lost bool) (found salvage, err error) {
	if len(s.log.Segments()) == 0 {
		return found, nil
	}
	if table, err := s.medium.ReadTable(); err == nil { // it may be damaged, and then gives what it can
		old := index.New(table)
		found.prunes, _ = s.halfPrunesIn(old)
		found.values, found.rows = s.valuesOnlyIn(old), s.proofsOnlyIn(old)
		_ = old.Close()
	}
	if len(found.values) > 0 && !s.log.Answers() && s.log.Bytes() > 0 {
		return found, ErrUnreadable
	}
	for i := range found.values {
		_, _ = s.logRecord(kindShared, s.encode(&found.values[i].sharedRecord), nil)
	}
	for _, n := range found.prunes {
		_, _ = s.logRecord(kindNote, s.encode(n), nil)
	}
	if lost {
		_, _ = s.logRecord(kindNote, s.encode(&noteRecord{lossNote, []byte{1}}), nil)
	}
	return found, s.log.Sync()
}

func (s *Store) reads(at seglog.Extent) bool {
	_, err := s.log.Read(at, nil)
	return err == nil
}

func (s *Store) valuesOnlyIn(old *index.Index) (values []salvagedValue) {
	for key, value := range old.Walk(shareSpace.all()) {
		var sh share
		if codec.Decode(value, &sh) != nil || s.reads(sh.record) {
			continue
		}
		id := sharedID(binary.BigEndian.Uint64(key[1:]))
		if encoding := old.Get(valueSpace.sharedKey(id)); encoding != nil {
			values = append(values, salvagedValue{sharedRecord{id, encoding}, sh.record})
		}
	}
	return values
}

func (s *Store) proofsOnlyIn(old *index.Index) map[proof.Ref]row {
	rows := make(map[proof.Ref]row)
	for key, value := range old.Walk(revisionSpace.all()) {
		var r row
		if codec.Decode(value, &r) == nil && !s.reads(r.record) && s.reads(r.body) {
			rows[refOf(key)] = r
		}
	}
	return rows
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
		case err != nil && at.Rotten, err == nil && at.Mended && !isGenuine(r, meta, at):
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

// dropOrphans deals with rows whose charter or anchor was not in the log:
// either it is lost, or the row was removed long ago and has come back. After a loss there
// is no telling which, so they are set aside until the charter comes again with some other proof.
func (s *Store) dropOrphans(found findings, afterLoss bool) {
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
		} else if afterLoss {
			found.rows[ref] = old.over(found.rows[ref])
		}
		s.editRow(ref, true, old, next)
	}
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
