package seglog

// Skim returns the kind and metadata of the record at a position, without reading its body, and where the next record is.
// It reports false at the end of the segment, and at anything that is damaged or cannot be read.
func (l *Log) Skim(at Position) (kind Kind, meta []byte, next Position, ok bool) {
	s, b := l.segment(at.Segment), make([]byte, HeaderBytes)
	for s != nil && at.Offset < s.size.Load() {
		n, _ := s.ReadAt(b, int64(at.Offset))
		h, ok := parseHeader(b[:n], s.at(at.Offset))
		if !ok {
			break
		}
		if next = s.at(at.Offset + h.recordBytes()); h.kind != kindSeal {
			meta, err := l.Read(h.place(at).Meta, nil)
			return h.kind, meta, next, err == nil
		}
		at = next
	}
	return 0, nil, at, false
}
