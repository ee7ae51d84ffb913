package disk

import (
	"errors"
	"io/fs"
	"os"

	"lanternpost.org/lanternpost/internal/base/durable"
)

// A sync that changes a file's length must wait for the file system's journal
// too, which nearly doubles its cost. So a segment that is growing by small
// writes is padded with zeros, which the next few dozen overwrite. For large
// writes, padding would cost more than it saves.
const (
	smallWriteBytes = 32 << 10
	smallRunBytes   = 64 << 10  // of small writes in a row, before padding starts
	maxPadBytes     = 256 << 10 // and at most an eighth of the file
)

var zeros [maxPadBytes]byte

// A segment is a file of the log. Its writes come one at a time.
type segment struct {
	*os.File
	opened   fs.FileInfo
	size     int64 // with the padding
	smallRun int
}

func (s *segment) ReadAt(b []byte, offset int64) (int, error) {
	if n := readCached(s.File, b, offset); n == len(b) {
		return n, nil
	}
	return s.File.ReadAt(b, offset)
}

func (s *segment) WriteAt(b []byte, offset int64) (int, error) {
	n, err := s.File.WriteAt(b, offset)
	s.smallRun += n
	if n > smallWriteBytes {
		s.smallRun = 0
	}
	if end := offset + int64(n); end > s.size {
		s.size = end
		if err == nil && s.smallRun >= smallRunBytes {
			padded, _ := s.File.WriteAt(zeros[:min(end/8, maxPadBytes)], end) // only for speed
			s.size += int64(padded)
		}
	}
	return n, err
}

func (s *segment) Truncate(size int64) error {
	s.size = size
	return s.File.Truncate(size)
}

func (s *segment) Sync() error { return durable.SyncData(s.File) }

func (s *segment) Holds(size int64) bool {
	now, err := os.Stat(s.Name())
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return os.SameFile(now, s.opened) && now.Size() >= size
}
