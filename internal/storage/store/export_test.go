package store

import (
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// AddUnverified fills a store for a benchmark, without the cost of signing.
func (s *Store) AddUnverified(p *proof.Proof, bytes []byte) error {
	return s.update(func() error {
		charter, err := s.intern(&p.Charter, 0)
		if err != nil {
			return err
		}
		return s.commit(&proofRecord{p.Proposal, p.Votes, charter, standing{stamped: true}}, bytes, 0)
	})
}

// PruneWithoutOrder leaves the index as earlier releases did when they were stopped in the middle of a large prune.
func (s *Store) PruneWithoutOrder(block proof.BlockID, reached proof.Revision) error {
	return s.update(func() error {
		s.change(func() {
			h := *s.head(block)
			h.keepFrom, s.state.unconverted = reached, true
			for _, ref := range s.refs(revisionSpace.below(block, reached), func(row) bool { return true }) {
				s.setRevision(&h, ref, s.row(revisionSpace, ref), row{})
			}
			s.setHead(block, &h)
		})
		return nil
	})
}

// ForgetNames makes the index like one from before it had names.
func (s *Store) ForgetNames() {
	for _, key := range append(s.keysIn(nameSpace), s.keysIn(namedSpace)...) {
		s.index.Delete(key)
	}
}

// WithoutDerivedKeys runs f and saves the index, as a program would that leaves the names and orders as it has found them.
func (s *Store) WithoutDerivedKeys(f func()) error {
	if err := s.checkpoint(); err != nil {
		return err
	}
	keys := func() [][]byte {
		return slices.Concat(s.keysIn(nameSpace), s.keysIn(hidingSpace), s.keysIn(coveredSpace))
	}
	found := make(map[string][]byte)
	for _, key := range keys() {
		found[string(key)] = slices.Clone(s.index.Get(key))
	}
	f()
	if err := s.checkpoint(); err != nil {
		return err
	}
	for _, key := range keys() {
		s.index.Delete(key)
	}
	for key, value := range found {
		s.index.Put([]byte(key), value)
	}
	return s.index.Save(s.index.Batch())
}

// FillIndex leaves so many bytes of the index unsaved.
func (s *Store) FillIndex(bytes int) { s.index.Put([]byte("z"), make([]byte, bytes)) }

func (s *Store) IndexedNames() int { return len(s.keysIn(nameSpace)) }

func (s *Store) SharedValues() int { return len(s.keysIn(valueSpace)) }

func (s *Store) keysIn(ks keyspace) (keys [][]byte) {
	for key := range s.index.Walk(ks.all()) {
		keys = append(keys, []byte(string(key)))
	}
	return keys
}

// SegmentsFor returns how many segments a log has by the time that it fills a disk, and whether one record can list so many.
func SegmentsFor(capacity int64) (segments int, listable bool) {
	var layout layoutRecord
	for bytes := int64(0); bytes < capacity; bytes += segmentBytesFor(capacity, bytes) {
		segments++
		layout.segments = append(layout.segments, seglog.Position{Segment: uint32(segments), Offset: maxSegmentBytes, Marker: 1 << 63})
	}
	return segments, segments <= maxSegments && len(codec.Encode(&layout)) <= seglog.MaxPartBytes
}

// Roll begins another segment.
func (s *Store) Roll() error { return s.update(s.roll) }

// BeginSummary takes one step of the walk through a block's orders, as a reader does before it lets writers in.
func (s *Store) BeginSummary(block proof.BlockID) {
	_, _ = s.advance(block, new(summary), (*summary).knowsHidden)
}
