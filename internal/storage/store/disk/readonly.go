package disk

import (
	"errors"
	"os"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// ReadOnly returns the segments in dir, for a reader that must change nothing there. It refuses the store of a later release.
func ReadOnly(dir string) (seglog.Folder, error) {
	f := readOnlyFolder{New(dir)}
	return f, f.refuseNewer()
}

type readOnlyFolder struct{ *Folder }

func (readOnlyFolder) Remove(string) error { return errors.ErrUnsupported }

func (f readOnlyFolder) Open(name string) (seglog.File, int64, error) {
	info, err := os.Stat(f.path(name))
	if err != nil {
		return nil, 0, err
	}
	return readOnlyFile(f.path(name)), info.Size(), nil
}

// A readOnlyFile is the path of a segment. It ignores what a replay does to tidy the end of the log.
type readOnlyFile string

func (path readOnlyFile) ReadAt(b []byte, offset int64) (int, error) {
	f, err := os.Open(string(path))
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.ReadAt(b, offset)
}

func (readOnlyFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
func (readOnlyFile) Truncate(int64) error               { return nil }
func (readOnlyFile) Sync() error                        { return nil }
func (readOnlyFile) Close() error                       { return nil }
func (readOnlyFile) Holds(int64) bool                   { return true }
