package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// What the store cannot use may still be the last copy: bytes whose proof is damaged, a proof whose charter is lost,
// a sector that will read again tomorrow. So it is set aside. It leaves the index, which makes repair look for
// another copy, and a note keeps its place. No segment that such a note points into is deleted.
// Upkeep takes it back once it can be used, and drops the note once the store has the proposal whole again.

const (
	asideNotes = "store/aside/" // followed by a ref; the value is a row
	flawsNote  = "store/flaws"
	sparesNote = "store/spares" // the charters and anchors that lost records may use
	// doubtedNote has the last term whose pending proposals may be revisions, with their proofs in a part of the log that is gone.
	doubtedNote = "store/doubted"
	// missedNote is set for good once a part of the log has been gone or unreadable, since it may come back at any time.
	missedNote = "store/missed"

	// tendEvery is also how long a read must keep failing, on a disk that answers others, before another copy is sought.
	tendEvery = time.Minute

	maxFlaws  = 16 << 10
	maxSpares = 64 << 10
)

// An aside is what the notes say.
type aside struct {
	rows  map[proof.Ref]row // with no record if only the bytes are set aside
	flaws flawList

	segments map[uint32]int64 // how many of the rows need each
}

// A flawList is the places that a replay could make nothing of, as in [seglog.Log.Flaws].
type flawList []seglog.Extent

func (l *flawList) Code(c *codec.Coder) { codec.List(c, (*[]seglog.Extent)(l), maxFlaws) }

func (l flawList) with(more flawList) flawList {
	l = slices.Clone(l)
	for _, flaw := range more {
		if !slices.Contains(l, flaw) && len(l) < maxFlaws {
			l = append(l, flaw)
		}
	}
	return l
}

// pins reports whether a segment must be kept as it is.
func (a *aside) pins(segment uint32) bool {
	return a.segments[segment] > 0 || slices.ContainsFunc(a.flaws, func(flaw seglog.Extent) bool { return flaw.Segment == segment })
}

func (a *aside) count(r row, n int64) {
	for _, at := range [...]seglog.Extent{r.record, r.body, r.amendment} {
		tally(a.segments, at.Segment, n)
	}
}

func (s *Store) loadAside() {
	s.aside = aside{rows: make(map[proof.Ref]row), segments: make(map[uint32]int64)}
	s.readAside(flawsNote, s.note(flawsNote).value)
	for key, value := range s.index.Walk(startingWith(noteSpace.key([]byte(asideNotes)))) {
		var n note
		s.decode(value, &n)
		s.readAside(string(key[1:]), n.value)
	}
}

type spareList []sharedID

func (l *spareList) Code(c *codec.Coder) {
	codec.ListFunc(c, (*[]sharedID)(l), maxSpares, func(id *sharedID) { codec.Uint(c, id) })
}

// settleAside returns the value that a note is to have, and counts it among the users of the charters and anchors that it names.
func (s *Store) settleAside(key string, value []byte) []byte {
	if key == sparesNote {
		var old, next spareList
		s.decode(s.note(key).value, &old)
		s.decode(value, &next)
		for _, id := range next {
			s.moveShare(0, id)
		}
		for _, id := range old {
			s.moveShare(id, 0)
		}
	}
	if !strings.HasPrefix(key, asideNotes) {
		return value
	}
	var next row
	old := s.aside.rows[refOf([]byte(key))]
	if len(value) > 0 && s.decode(value, &next) {
		// Whoever wrote it may have been unable to read the note before.
		next = next.over(old)
		value = s.encode(&next)
	}
	s.moveShare(old.charter, next.charter)
	s.moveShare(old.anchor, next.anchor)
	return value
}

// over returns r, with whatever it lacks taken from an earlier row.
func (r row) over(old row) row {
	if !r.exists() {
		old.body = cmp.Or(r.body, old.body)
		return old
	}
	r.body = cmp.Or(r.body, old.body)
	return r
}

// readAside takes in a note that has been set, if it is one of these.
func (s *Store) readAside(key string, value []byte) {
	a := &s.aside
	if key == flawsNote {
		if a.flaws = nil; len(value) > 0 {
			s.decode(value, &a.flaws)
		}
	}
	if !strings.HasPrefix(key, asideNotes) {
		return
	}
	ref := refOf([]byte(key))
	if old, ok := a.rows[ref]; ok {
		a.count(old, -1)
		delete(a.rows, ref)
	}
	if r := (row{}); len(value) > 0 && s.decode(value, &r) {
		a.rows[ref] = r
		a.count(r, 1)
	}
}

func asideKey(ref proof.Ref) string { return string(appendRef([]byte(asideNotes), ref)) }

// asideNote returns the note that adds r to what is set aside of a proposal, and a place that it keeps.
func (s *Store) asideNote(ref proof.Ref, r row) (*noteRecord, seglog.Extent) {
	r = r.over(s.aside.rows[ref])
	return &noteRecord{asideKey(ref), s.encode(&r)}, cmp.Or(r.record, r.body)
}

// setAside keeps the parts of a row that are about to leave the index. Without room, the note is owed.
func (s *Store) setAside(ref proof.Ref, r row) {
	if r.charter == 0 && r.body.IsZero() {
		return // a vote is not taken back, so nothing of it could be used
	}
	if note, standIn := s.asideNote(ref, r); s.commit(note, nil, 0) != nil {
		s.change(func() { s.owe(note, standIn) })
	}
}

func (s *Store) dropAside(ref proof.Ref) error {
	if _, ok := s.aside.rows[ref]; !ok {
		return nil
	}
	return s.commit(&noteRecord{key: asideKey(ref)}, nil, 0)
}

// dropAsidePrunedBy does for an order that is about to be removed what upkeep could no longer do without it.
func (s *Store) dropAsidePrunedBy(order proof.Ref) error {
	if s.head(order.Block).order != order {
		return nil
	}
	for _, ref := range sortedRefs(s.aside.rows) {
		if ref.Block != order.Block || !s.pruned(ref) {
			continue
		}
		if err := s.dropAside(ref); err != nil {
			return err
		}
	}
	return nil
}

// keepFindings sets aside what reading the log has found, for a caller that has the store to itself.
func (s *Store) keepFindings(found findings) {
	for _, ref := range sortedRefs(found.rows) {
		if note, standIn := s.asideNote(ref, found.rows[ref]); !bytes.Equal(note.value, s.note(note.key).value) {
			s.writeAtStart(note, standIn)
		}
	}
	if flaws := flawList(nil).with(found.flaws); !slices.Equal(flaws, s.aside.flaws) {
		s.writeAtStart(&noteRecord{flawsNote, s.encode(&flaws)}, slices.Concat(flaws, s.aside.flaws)[0])
	}
	if found.lost {
		s.keepSpares()
	}
	if found.lost && !s.hasMissedRecords() {
		s.writeAtStart(&noteRecord{missedNote, []byte{1}}, s.state.last)
	}
	if found.lost || found.returned {
		s.doubtPendings()
	}
	if len(s.aside.rows)+len(s.aside.flaws) > 0 {
		s.logger.Warn("store: keeps what it cannot read or use", "proposals", len(s.aside.rows), "places", len(s.aside.flaws))
	}
}

func (s *Store) hasMissedRecords() bool { return len(s.note(missedNote).value) > 0 }

// doubtPendings keeps the pending proposals that the store has now from expiring. Without
// its proof, a revision looks like a vote that came to nothing, and its bytes may be the last.
func (s *Store) doubtPendings() {
	var standIn seglog.Extent
	last := s.doubtedTerm()
	for ref, r := range s.rows(pendingSpace.all()) {
		if ref.Revision.Term > last {
			last, standIn = ref.Revision.Term, r.record
		}
	}
	if !standIn.IsZero() {
		s.writeAtStart(&noteRecord{doubtedNote, termBytes(last)}, standIn)
	}
}

// SetAsideIfDoubted sets aside the bytes of a pending proposal if its proof may be in a part of the log that is gone.
// It logs no removal, which would take that proof too if it came back.
func (s *Store) SetAsideIfDoubted(ref proof.Ref) error {
	return s.update(func() error {
		if r := s.pending(ref); r.exists() && ref.Revision.Term <= s.doubtedTerm() {
			s.setAside(ref, row{body: r.body})
			s.change(func() { s.editRow(ref, false, r, row{}) })
		}
		return nil
	})
}

func (s *Store) doubtedTerm() proof.Term {
	if value := s.note(doubtedNote).value; len(value) == 8 {
		return proof.Term(binary.BigEndian.Uint64(value))
	}
	return 0
}

// keepSpares keeps the charters and anchors that the store has at a loss, for the sake of records that may come back.
// Those that are in use may not be for long, but the others get the first places.
func (s *Store) keepSpares() {
	var spares spareList
	var standIn seglog.Extent
	s.decode(s.note(sparesNote).value, &spares)
	kept := make(map[sharedID]bool)
	for _, id := range spares {
		kept[id] = true
	}
	for _, inUse := range []bool{false, true} {
		for key, value := range s.index.Walk(shareSpace.all()) {
			id, sh := sharedID(binary.BigEndian.Uint64(key[1:])), new(share)
			if s.decode(value, sh) && (sh.users > 0) == inUse && !sh.record.IsZero() && !kept[id] && len(spares) < maxSpares {
				spares, standIn = append(spares, id), sh.record
			}
		}
	}
	if !standIn.IsZero() {
		s.writeAtStart(&noteRecord{sparesNote, s.encode(&spares)}, standIn)
	}
}

func sortedRefs[T any](m map[proof.Ref]T) []proof.Ref {
	return slices.SortedFunc(maps.Keys(m), func(a, b proof.Ref) int {
		return cmp.Or(a.Block.Compare(b.Block), a.Revision.Compare(b.Revision), a.Hash.Compare(b.Hash))
	})
}

// HasBytesAside reports whether a proposal's bytes are set aside. To remove the proposal would delete them.
func (s *Store) HasBytesAside(ref proof.Ref) (bool, error) {
	return view(s, func() (bool, error) { return !s.aside.rows[ref].body.IsZero(), nil })
}

// RevisionsWithBytesAside counts the revisions whose only bytes are set aside. It counts none if the store cannot be read.
func (s *Store) RevisionsWithBytesAside() int64 {
	n, _ := view(s, func() (n int64, _ error) {
		for ref, kept := range s.aside.rows {
			if r := s.revision(ref); !kept.body.IsZero() && r.wanted() {
				n++
			}
		}
		return n, nil
	})
	return n
}

// OnlyAside lists the proposals in prefix that come after a ref, in the order of Scan, if their bytes are set aside and no other list has them.
func (s *Store) OnlyAside(prefix proof.Prefix, after proof.Ref, limit int) ([]proof.Ref, error) {
	return view(s, func() (refs []proof.Ref, _ error) {
		if len(s.aside.rows) == 0 { // the usual case
			return nil, nil
		}
		notes := startingWith(noteSpace.key([]byte(asideNotes)))
		first := from(notes, noteSpace.key([]byte(asideKey(proof.Ref{Block: prefix.First()}))))
		for key := range s.index.Walk(from(first, successor(noteSpace.key([]byte(asideKey(after)))))) {
			ref := refOf(key)
			if !prefix.Contains(ref.Block) {
				break
			}
			if r, _ := s.either(ref); r.exists() || s.aside.rows[ref].body.IsZero() {
				continue
			}
			if refs = append(refs, ref); len(refs) == limit {
				break
			}
		}
		return refs, nil
	})
}

// asideBytes returns a proposal's bytes, if they are set aside and are right.
func (s *Store) asideBytes(ref proof.Ref, ch *proof.Change) []byte {
	if at := s.aside.rows[ref].body; !at.IsZero() {
		if b, err := s.log.Read(at, nil); err == nil && ch.CheckContent(b) == nil {
			return b
		}
	}
	return nil
}
