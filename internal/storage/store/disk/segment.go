package disk

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"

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
	path     string
	size     atomic.Int64 // with the padding
	smallRun int
	readOnly bool

	descriptors *descriptors
	file        atomic.Pointer[os.File]     // nil while it has no descriptor
	opened      atomic.Pointer[fs.FileInfo] // of that descriptor
	used        atomic.Bool
	closed      bool // guarded by descriptors.mu
}

func (s *segment) openFile() (*os.File, error) {
	if s.readOnly {
		return os.Open(s.path)
	}
	return os.OpenFile(s.path, os.O_RDWR, 0)
}

func (s *segment) ReadAt(b []byte, offset int64) (n int, err error) {
	err = s.descriptors.use(s, func(file *os.File) (err error) {
		if n = readCached(file, b, offset); n < len(b) {
			n, err = file.ReadAt(b, offset)
		}
		return err
	})
	return n, err
}

// change is for a call that leaves something to be synced.
func (s *segment) change(f func(*os.File) error) error {
	s.descriptors.pin(s)
	return s.descriptors.use(s, f)
}

func (s *segment) WriteAt(b []byte, offset int64) (n int, err error) {
	if s.readOnly {
		return 0, syscall.EROFS
	}
	err = s.change(func(file *os.File) (err error) {
		n, err = s.writePadded(file, b, offset)
		return err
	})
	return n, err
}

func (s *segment) writePadded(file *os.File, b []byte, offset int64) (int, error) {
	n, err := file.WriteAt(b, offset)
	s.smallRun += n
	if n > smallWriteBytes {
		s.smallRun = 0
	}
	if end := offset + int64(n); end > s.size.Load() {
		s.size.Store(end)
		if err == nil && s.smallRun >= smallRunBytes {
			padded, _ := file.WriteAt(zeros[:min(end/8, maxPadBytes)], end) // only for speed
			s.size.Add(int64(padded))
		}
	}
	return n, err
}

func (s *segment) Truncate(size int64) error {
	if s.readOnly {
		return syscall.EROFS
	}
	s.size.Store(size)
	return s.change(func(file *os.File) error { return file.Truncate(size) })
}

func (s *segment) Sync() error {
	if s.readOnly {
		return nil
	}
	return s.change(durable.SyncData)
}

func (s *segment) Close() error { return s.descriptors.close(s) }

func (s *segment) Holds(size int64) bool {
	now, err := os.Stat(s.path)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return s.is(now) && now.Size() >= size
}

// is reports whether the file that has the segment's name is the segment. On FAT, SMB and many FUSE mounts a file keeps its number
// only while it is open. So a closed one is known by its length, and by its name, which has its marker. Every read checks its bytes.
func (s *segment) is(named fs.FileInfo) bool {
	if s.file.Load() == nil {
		return named.Size() == s.size.Load()
	}
	return os.SameFile(named, *s.opened.Load())
}
