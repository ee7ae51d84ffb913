package store

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// tendAside goes on with the pass over what is set aside or could not be read, for a caller that holds upkeep.
func (s *Store) tendAside(now time.Time) error {
	m := &s.maintenance
	if len(m.tending) == 0 && due(&m.tended, now, tendEvery) {
		if err := s.step(func() error { return s.planTending(now) }); err != nil {
			return err
		}
	}
	for seen, moved := 0, int64(0); len(m.tending) > 0 && seen < pageKeys && moved < stepBytes; seen++ {
		ref := m.tending[0]
		m.tending = m.tending[1:]
		s.readAgain(ref)
		err := s.step(func() error {
			moved += int64(s.aside.rows[ref].body.Length)
			return s.takeBack(ref)
		})
		if err != nil && !errors.Is(err, ErrFull) { // compaction, which comes next, may make room
			return err
		}
	}
	return nil
}

// A rereading is when the log was last read again for the sake of a sector, and how long to wait before the next time.
type rereading struct {
	last time.Time
	wait time.Duration
}

// planTending begins a pass. It fails with errUnread if a sector that a replay had to do without can now be read.
// Each such rebuild doubles the wait for the next, or a disk that fails at random would never get out of them.
func (s *Store) planTending(now time.Time) error {
	s.retryConversion()
	unread := slices.DeleteFunc(slices.Clone(s.aside.flaws), func(flaw seglog.Extent) bool { return flaw.Length == 0 })
	if len(unread) == 0 {
		s.rereading = rereading{}
	}
	reads := func(flaw seglog.Extent) bool {
		_, err := s.log.Read(flaw, nil)
		return !errors.Is(err, ErrUnreadable)
	}
	if r := &s.rereading; now.Sub(r.last).Abs() >= r.wait && slices.ContainsFunc(unread, reads) {
		r.last, r.wait = now, min(max(2*r.wait, tendEvery), 24*time.Hour)
		return errUnread
	}
	all := maps.Clone(s.aside.rows)
	for _, f := range s.failed.all() {
		all[f.ref] = row{}
	}
	s.maintenance.tending = sortedRefs(all)
	return nil
}

// takeBack puts what is set aside of a proposal to use again, as far as it can be.
func (s *Store) takeBack(ref proof.Ref) error {
	kept, ok := s.aside.rows[ref]
	if !ok || s.pruned(ref) {
		return s.dropAside(ref)
	}
	if record := s.asideProof(kept); record != nil && !s.revision(ref).exists() {
		if err := s.commit(record, nil, s.writer.reserveFor(nil)); err != nil {
			return err
		}
	}
	if src, err := s.find(ref); err == nil && src.wanted() {
		if p, err := src.proposal(); err == nil {
			if body := s.asideBytes(ref, &p.Change); body != nil {
				if err := s.commit(&bytesRecord{*p}, body, s.writer.reserveFor(nil)); err != nil {
					return err
				}
			}
		}
	}
	if r, proven := s.either(ref); (proven || kept.charter == 0) && (r.held() || kept.body.IsZero()) {
		return s.dropAside(ref)
	}
	return nil
}

// asideProof returns the proof of a row that is set aside, if it can be read and its charter is here.
func (s *Store) asideProof(r row) *proofRecord {
	if r.charter == 0 || s.sharedValue(r.charter) == nil {
		return nil
	}
	if r.anchor != 0 && s.sharedValue(r.anchor) == nil {
		r = r.withoutStamp()
	}
	record, _ := source{row: r, proven: true, log: s.log}.proofRecord()
	return record
}
