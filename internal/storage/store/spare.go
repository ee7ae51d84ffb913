package store

import "time"

// A store leaves room for what frees room, but cannot keep other programs from taking it.
// So it holds some bytes and files in advance, and gives them up when it cannot free anything without them.

const (
	// The spare has leastSpareBytes, and is doubled until it has spareBytesEach for the removal of each revision or proposal.
	leastSpareBytes, spareBytesEach = 128 << 10, 256
	spareEvery                      = time.Minute
)

// A sparer is a medium that can hold room in advance.
type sparer interface {
	// Spare returns how many bytes it holds.
	Spare() int64
	// SetSpare holds so many bytes and some files, or gives all up if that is zero.
	SetSpare(bytes int64) error
}

func (s *Store) spareBytes() int64 {
	if s.sparer == nil {
		return 0
	}
	return s.sparer.Spare()
}

// tendSpare makes or enlarges the spare, if the store has room enough.
func (s *Store) tendSpare(now time.Time) {
	if s.sparer == nil || !due(&s.maintenance.spared, now, spareEvery) {
		return
	}
	want, usage := int64(leastSpareBytes), s.Usage()
	for want < spareBytesEach*(usage.Revisions+usage.Pendings) {
		want *= 2
	}
	roomy, _ := guarded(s, &s.writing, func() (bool, error) {
		return s.sparer.Spare() < want && s.measure() == nil && s.writer.hasRoom() && s.writer.room >= 4*want, nil
	})
	if roomy {
		_ = s.sparer.SetSpare(min(want, s.sparer.Spare()+stepBytes)) // or else it is tried again
	}
}

// giveUpSpare reports whether there was one.
func (s *Store) giveUpSpare() bool { return s.spareBytes() > 0 && s.sparer.SetSpare(0) == nil }

// MakeRoomToRemove gives up the spare if the disk has next to no room. It is for a caller that has notes to write before it may remove a copy.
func (s *Store) MakeRoomToRemove() {
	if free, _, err := s.medium.Space(); err == nil && free < leastSpareBytes {
		s.giveUpSpare()
	}
}
