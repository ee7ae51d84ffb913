package seglog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"
)

const (
	windowBytes = 256 << 10
	sectorBytes = 4 << 10

	// readTries is how often a sector is read before it is done without.
	readTries = 3
	// maxUnreadable is far more sectors than a scratch takes. A disk that fails more is not to be judged by.
	maxUnreadable = 256
)

// A Visitor receives a record. The metadata is good only until it returns.
// If it returns [ErrCorrupt] itself, the record counts as lost.
type Visitor func(kind Kind, meta []byte, at Place) error

// Replay visits the records after from, cuts off a torn tail and syncs the
// rest. It returns the number of places at which records that had been synced
// are lost. A record that has lost only its body is visited without it.
//
// Without its header and metadata nobody could tell what a record was, and so what is lost. So one damaged byte in
// each is put right for the visitor. It stays damaged on disk, where [Log.Read] will refuse it.
//
// A few sectors that cannot be read are passed over, and listed by [Log.Flaws]. If there are many, or the disk
// reads nothing at all, Replay fails with [ErrUnreadable].
func (l *Log) Replay(from Position, visit Visitor) (losses int, err error) {
	all := l.all()
	l.flaws = nil
	for i, s := range all {
		if s.number < from.Segment {
			continue
		}
		r := reader{log: l, segment: s, last: i == len(all)-1}
		if s.number == from.Segment {
			r.offset, r.sealed = from.Offset, from.Offset
		}
		if err := r.replay(visit); err != nil {
			return 0, err
		}
		if losses += r.losses; r.last {
			r.writeAgain()
		}
	}
	if len(all) == 0 {
		return 0, nil
	}
	// A killed process leaves records that can be read but are not yet durable.
	s := l.last()
	if err := s.flush(s.end()); err != nil {
		return 0, err
	}
	l.beginAt(s.end())
	return losses, nil
}

// Expect tells Replay that the log was once synced up to p. The last seal may
// be lost in a crash, and no whole record before p is then cut off as a torn write.
func (l *Log) Expect(p Position) {
	if l.expected.before(p) {
		l.expected = p
	}
}

// Flaws returns the places that the last Replay could make nothing of: each sector that the disk
// would not read, and, with no length, the first place in each segment at which records are lost.
func (l *Log) Flaws() []Extent { return l.flaws }

// A reader walks through one segment.
type reader struct {
	*segment
	log    *Log
	last   bool
	offset uint32
	sealed uint32 // the furthest sync known
	filled uint32 // the end of the last record visited
	losses int

	mendedMeta bool  // of the last record
	unreadable bool  // the disk has failed a read
	err        error // it has failed so many that nothing can be concluded

	window []byte
	start  uint32 // of the window
}

type damage uint8

const (
	sound damage = iota
	mended
	badBody
	badRecord
)

func (r *reader) replay(visit Visitor) error {
	for r.offset < r.size.Load() {
		at := r.at(r.offset)
		h, meta, state := r.next()
		torn := state > mended && r.last && !r.wasSynced(at.Offset)
		switch {
		case r.err != nil:
			return r.err
		case torn:
			r.size.Store(at.Offset)
			// On a read-only disk nothing will be written after it, so the next start finds the same tear.
			if err := r.Truncate(int64(at.Offset)); err != nil && !errors.Is(err, syscall.EROFS) {
				return fmt.Errorf("cut off a torn write: %w", err)
			}
			return nil
		case state == badRecord:
			r.lose(at)
		case h.kind == kindSeal:
			r.noteSeal(meta)
		default:
			place := h.place(at)
			if place.Rotten = state != sound; state == badBody {
				place.Body, place.Spoilt = Extent{}, place.Body
			}
			r.filled, place.Mended = r.offset, r.mendedMeta
			if err := visit(h.kind, meta, place); err == ErrCorrupt {
				r.lose(at)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reader) lose(at Position) {
	if r.losses++; r.losses == 1 {
		r.log.flaws = append(r.log.flaws, Extent{Segment: r.number, Offset: at.Offset})
	}
}

func (r *reader) noteSeal(meta []byte) {
	if len(meta) == 4 {
		r.sealed = max(r.sealed, binary.BigEndian.Uint32(meta))
	}
}

// writeAgain writes the records that no seal covers over themselves. If a sync of them has failed in an earlier
// process, the system may show them from its cache, take them for saved, and let the next sync succeed without them.
func (r *reader) writeAgain() {
	if r.filled <= r.sealed {
		return
	}
	tail := make([]byte, r.size.Load()-r.sealed)
	if n, _ := r.ReadAt(tail, int64(r.sealed)); n == len(tail) {
		_, _ = r.WriteAt(tail, int64(r.sealed)) // a disk that takes no writes must not keep the log from being read
	}
}

// next reads a record and moves past it, or past the damage in its place.
func (r *reader) next() (h header, meta []byte, state damage) {
	h, ok := parseHeader(r.peek(r.offset, HeaderBytes), r.at(r.offset))
	if !ok {
		h, ok = mendHeader(r.peek(r.offset, HeaderBytes), r.at(r.offset))
		state = mended
	}
	if !ok {
		r.seekMarker()
		return h, nil, badRecord
	}
	record := r.peek(r.offset, h.recordBytes())
	r.offset += uint32(len(record))
	if len(record) < int(h.recordBytes()) {
		return h, nil, badRecord
	}
	meta, body := record[HeaderBytes:][:h.metaBytes], record[HeaderBytes+h.metaBytes:]
	if r.mendedMeta = checksum(meta) != h.metaCRC; r.mendedMeta {
		if meta, state = bytes.Clone(meta), mended; !mend(meta, 0, h.metaCRC) {
			return h, nil, badRecord
		}
	}
	if checksum(body) != h.bodyCRC {
		state = badBody
	}
	return h, meta, state
}

func (r *reader) seekMarker() {
	marker := binary.BigEndian.AppendUint64(nil, r.marker)
	for r.offset++; ; r.offset += sectorBytes - markerBytes {
		b := r.peek(r.offset, sectorBytes)
		if i := bytes.Index(b, marker); i >= 0 {
			r.offset += uint32(i)
			return
		}
		if len(b) < sectorBytes {
			r.offset = r.size.Load()
			return
		}
	}
}

// wasSynced looks ahead for a seal that covers offset, or for a record that is expected. Where the
// disk cannot be read there may be one, and cutting it off would destroy records in silence.
func (r *reader) wasSynced(offset uint32) bool {
	ahead := reader{log: r.log, segment: r.segment, offset: r.offset}
	for r.sealed <= offset && !r.unreadable && ahead.err == nil && ahead.offset < r.size.Load() {
		switch h, meta, state := ahead.next(); {
		case state > mended:
		case !r.log.expected.before(r.at(ahead.offset)):
			r.sealed = ahead.offset
		case h.kind == kindSeal:
			r.noteSeal(meta)
		}
	}
	r.unreadable, r.err = r.unreadable || ahead.unreadable, cmp.Or(r.err, ahead.err)
	return r.sealed > offset || r.unreadable
}

// peek returns the n bytes at offset, or as many as the segment has.
func (r *reader) peek(offset, n uint32) []byte {
	left := r.size.Load() - offset
	n = min(n, left)
	if offset < r.start || offset+n > r.start+uint32(len(r.window)) {
		size := int(min(max(n, windowBytes), left))
		r.start, r.window = offset, slices.Grow(r.window[:0], size)[:size]
		r.fill()
	}
	return r.window[offset-r.start:][:n]
}

// fill reads the window. A sector that cannot be read is left as zeros, and is no reason to give up on the rest.
func (r *reader) fill() {
	done := 0
	if r.err == nil {
		done, _ = r.ReadAt(r.window, int64(r.start))
	}
	for done < len(r.window) {
		offset := r.start + uint32(done)
		sector := r.window[done:][:min(int(sectorBytes-offset%sectorBytes), len(r.window)-done)]
		if r.err != nil || !r.readSector(sector, offset) {
			clear(sector)
			r.unreadable = true
		}
		done += len(sector)
	}
}

func (r *reader) readSector(sector []byte, offset uint32) bool {
	var n int
	var err error
	for range readTries {
		if n, err = r.ReadAt(sector, int64(offset)); n == len(sector) {
			return true
		}
	}
	l, flaw := r.log, Extent{Segment: r.number, Offset: offset, Length: uint32(len(sector))}
	if !slices.Contains(l.flaws, flaw) {
		l.flaws = append(l.flaws, flaw)
	}
	if len(l.flaws) > maxUnreadable || !l.Answers() {
		r.err = fmt.Errorf("%w: %s at %d: %w; nothing was deleted, so check the disk, or copy the folder with a rescue tool", ErrUnreadable, r.name, offset, err)
	}
	return false
}
