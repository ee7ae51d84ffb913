package seglog

import "hash/crc64"

// A Trail says what a log has made durable in its last segment since it was opened. Two copies of a store that have
// gone separate ways can have the same segments and reach the same position, and a trail tells them apart.
type Trail struct {
	From, To Position
	digest   uint64 // of the headers between those, which have the checksums of all else
}

var digestTable = crc64.MakeTable(crc64.ECMA)

func digestWith(digest uint64, header []byte) uint64 {
	return crc64.Update(digest, digestTable, header)
}

// Trail never waits for the disk.
func (l *Log) Trail() Trail { return *l.synced.Load() }

// trail returns what Trail will, once all that has been written is synced.
func (l *Log) trail() Trail { return Trail{l.began, l.last().end(), l.digest} }

// beginAt starts a trail at the end of the log, all of which is durable.
func (l *Log) beginAt(end Position) {
	l.written, l.began, l.digest = end, end, 0
	l.synced.Store(new(l.trail()))
}

// Departs reports whether the log lacks a trail, or has other records in its place. Damage on the way is left for Replay to judge.
func (l *Log) Departs(t Trail) bool {
	if !l.Reaches(t.To) {
		return true
	}
	s, b, at, digest := l.segment(t.To.Segment), make([]byte, HeaderBytes), t.From.Offset, uint64(0)
	for at < t.To.Offset {
		n, _ := s.ReadAt(b, int64(at))
		h, ok := parseHeader(b[:n], s.at(at))
		if !ok {
			return false
		}
		at, digest = at+h.recordBytes(), digestWith(digest, b)
	}
	return digest != t.digest
}

// Ignore has a log that will not be written pass over what follows a position in its last segment.
func (l *Log) Ignore(from Position) {
	if s := l.last(); s.number == from.Segment {
		s.size.Store(from.Offset)
	}
}
