package store

import (
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// A pass over the index of 40 million revisions takes most of an hour, whatever it frees. So a large store
// finds what its victims hold by skimming them, and makes that pass only for what damage has hidden.

const (
	// skimRecords and skimBytes bound one step. Each record costs a look into the index.
	skimRecords = 2048
	skimBytes   = 64 << 20
	// skimShare is how small a part of the log the victims must be, for those looks to cost less than the pass.
	skimShare = stepKeys / skimRecords
)

func (s *Store) worthSkimming(c *compaction) bool {
	var bytes int64
	for _, end := range s.log.Segments() {
		if slices.Contains(c.victims, end.Segment) {
			bytes += int64(end.Offset)
		}
	}
	return s.state.usage.Revisions > stepKeys && bytes*skimShare < s.log.Bytes()
}

// skim moves what the index has of the victims' next few records.
// It goes on after the last live one, so that the index forgets the shared values that nothing uses.
func (s *Store) skim(c *compaction) error {
	for records, passed, moved := 0, 0, int64(0); len(c.unskimmed) > 0 && records < skimRecords && passed < skimBytes && moved < stepBytes; records++ {
		at := &c.unskimmed[0]
		kind, meta, next, more := s.log.Skim(*at)
		keys := keysOf(kind, meta)
		if !more {
			keys = nil
		}
		// Most keys are dead, and writers need not wait for the disk to tell.
		keys, err := guarded(s, s.mu.RLocker(), func() ([][]byte, error) {
			return slices.DeleteFunc(keys, func(key []byte) bool { return !s.pointsInto(c, key, s.index.Get(key)) }), nil
		})
		if err == nil && len(keys) > 0 {
			err = s.stepOf(c, func() error {
				defer func(before int64) { moved += s.writer.unsaved - before }(s.writer.unsaved)
				return s.move(c, keys[0])
			})
		}
		if err != nil {
			return err
		}
		if more {
			passed, *at = passed+int(next.Offset-at.Offset), next
		} else {
			c.unskimmed = c.unskimmed[1:]
		}
	}
	return nil
}

// keysOf returns the keys under which the index could point to a record. At most one of them does.
func keysOf(kind seglog.Kind, meta []byte) [][]byte {
	decoded, err := decodeRecord(kind, meta)
	if err != nil {
		return nil
	}
	either := func(ref proof.Ref) [][]byte { return [][]byte{pendingSpace.refKey(ref), revisionSpace.refKey(ref)} }
	switch r := decoded.(type) {
	case *bytesRecord:
		return either(r.proposal.Ref())
	case *proofRecord:
		return [][]byte{revisionSpace.refKey(r.proposal.Ref())}
	case *amendRecord:
		return [][]byte{revisionSpace.refKey(r.ref)}
	case *certificateRecord:
		return [][]byte{certificateSpace.refKey(r.Ref)}
	case *sharedRecord:
		return [][]byte{shareSpace.sharedKey(r.id)}
	case *noteRecord:
		return [][]byte{noteSpace.key([]byte(r.key))}
	}
	return nil
}
