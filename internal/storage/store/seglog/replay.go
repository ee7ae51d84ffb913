package seglog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	windowBytes = 256 << 10
	sectorBytes = 4 << 10
)

// A Visitor receives a record. The metadata is good only until it returns.
type Visitor func(kind Kind, meta []byte, at Place) error

// Replay visits the records after from, cuts off a torn tail and syncs the
// rest. It returns the number of places at which records that had been synced
// are lost. A record that has lost only its body is visited without it.
//
// Without its header and metadata nobody could tell what a record was, and so what is lost. So one damaged byte in
// each is put right for the visitor. It stays damaged on disk, where [Log.Read] will refuse it.
func (l *Log) Replay(from Position, visit Visitor) (losses int, err error) {
	all := l.all()
	for i, s := range all {
		if s.number < from.Segment {
			continue
		}
		r := reader{segment: s, last: i == len(all)-1}
		if s.number == from.Segment {
			r.offset = from.Offset
		}
		if err := r.replay(visit); err != nil {
			return 0, err
		}
		losses += r.losses
	}
	if len(all) == 0 {
		return 0, nil
	}
	// A killed process leaves records that can be read but are not yet durable.
	s := l.last()
	if err := s.flush(s.end()); err != nil {
		return 0, err
	}
	l.written = s.end()
	l.synced.Store(new(l.written))
	return losses, nil
}

// A reader walks through one segment.
type reader struct {
	*segment
	last   bool
	offset uint32
	sealed uint32 // the furthest sync known
	losses int

	unreadable bool // the disk has failed a read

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
		if state > mended && r.last && !r.wasSynced(at.Offset) {
			r.size.Store(at.Offset)
			if err := r.Truncate(int64(at.Offset)); err != nil {
				return fmt.Errorf("cut off a torn write: %w", err)
			}
			return nil
		}
		if state == badRecord {
			r.losses++
		} else if h.kind != kindSeal {
			place := h.place(at)
			if place.Rotten = state != sound; state == badBody {
				place.Body = Extent{}
			}
			if err := visit(h.kind, meta, place); err != nil {
				return err
			}
		}
	}
	return nil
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
	if checksum(meta) != h.metaCRC {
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

// wasSynced looks ahead for a seal that covers offset. Where the disk cannot be
// read there may be one, and cutting it off would destroy records in silence.
func (r *reader) wasSynced(offset uint32) bool {
	ahead := reader{segment: r.segment, offset: r.offset}
	for r.sealed <= offset && !r.unreadable && ahead.offset < r.size.Load() {
		if h, meta, state := ahead.next(); state <= mended && h.kind == kindSeal && len(meta) == 4 {
			r.sealed = binary.BigEndian.Uint32(meta)
		}
	}
	r.unreadable = r.unreadable || ahead.unreadable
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

// fill reads the window. A sector that cannot be read is damage like any other,
// and no reason to give up on the rest.
func (r *reader) fill() {
	for done := 0; done < len(r.window); {
		n, _ := r.ReadAt(r.window[done:], int64(r.start)+int64(done))
		done += n
		r.unreadable = r.unreadable || done < len(r.window)
		skip := min(sectorBytes-(int(r.start)+done)%sectorBytes, len(r.window)-done)
		clear(r.window[done:][:skip])
		done += skip
	}
}
