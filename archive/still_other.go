//go:build unix && !linux

package archive

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A watch notices changes to an open file by its times. POSIX has a write through a memory mapping move those by the next sync.
type watch struct{ file *os.File }

// mappings are searched for only on Linux.
type mappings struct{}

func (*mappings) close() {}

func beginWatch(file *os.File, _ *mappings) (*watch, error) { return &watch{file}, nil }

func (w *watch) state() (fileState, error) {
	_ = unix.Fsync(int(w.file.Fd())) // a read-only disk may refuse, and has nothing to write
	var s unix.Stat_t
	err := unix.Fstat(int(w.file.Fd()), &s)
	return fileState{s.Size, time.Unix(s.Mtim.Unix()), time.Unix(s.Ctim.Unix())}, err
}

func (*watch) excludesWriters() bool { return false }
func (*watch) disturbed() bool       { return false }
func (*watch) end()                  {}
