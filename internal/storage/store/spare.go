package store

import "time"

// A store leaves room for what frees room, but cannot keep other programs from taking it.
// So it holds some bytes and files in advance, and gives them up when it cannot free anything without them.

const (
	// The spare has leastSpareBytes, and is doubled until it has spareBytesEach for the removal of each revision or proposal.
	leastSpareBytes, spareBytesEach = 128 << 10, 256
	// spareFromFiles is how many free inodes the disk must have for a spare to be made. It takes under a third of them.
	spareFromFiles = 64
	spareEvery     = time.Minute
)

func (s *Store) spareBytes() int64 {
	if !s.keepsSpare {
		return 0
	}
	return s.medium.Spare()
}

// tendSpare makes or enlarges the spare, if that leaves the store far from full.
func (s *Store) tendSpare(now time.Time) {
	if !s.keepsSpare || !due(&s.maintenance.spared, now, spareEvery) {
		return
	}
	want, has, usage := int64(leastSpareBytes), s.spareBytes(), s.Usage()
	for want < spareBytesEach*(usage.Revisions+usage.Pendings) {
		want *= 2
	}
	roomy, _ := guarded(s, &s.writing, func() (bool, error) {
		return has < want && s.measure() == nil && s.writer.room >= s.writer.leastRoom()+4*want, nil
	})
	if roomy && s.medium.FreeFiles() >= spareFromFiles {
		_ = s.medium.SetSpare(min(want, has+stepBytes)) // or else it is tried again
	}
}

// giveUpSpare reports whether there was one.
func (s *Store) giveUpSpare() bool { return s.spareBytes() > 0 && s.medium.SetSpare(0) == nil }

// MakeRoomToRemove gives up the spare if the disk has next to no room. It is for a caller that has notes to write before it may remove a copy.
func (s *Store) MakeRoomToRemove() { s.spareFor(0) }

// spareFor gives up the spare if so many bytes would leave the disk next to no room.
func (s *Store) spareFor(bytes int64) {
	if s.spareBytes() == 0 {
		return
	}
	if free, _, err := s.medium.Space(); err == nil && free < bytes+leastSpareBytes {
		s.giveUpSpare()
	}
}
