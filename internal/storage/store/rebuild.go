package store

import (
	"encoding/binary"
	"errors"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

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
	regained := found.lost || found.returned || len(s.aside.flaws) > 0 // a flaw may have been read at last
	s.dropOrphans(found, regained)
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
