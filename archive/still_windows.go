package archive

import (
	"io/fs"
	"os"

	"golang.org/x/sys/windows"
)

// A watch has a file open in a way that lets nobody write to it. Windows refuses that while
// anybody could write, through a handle or a memory mapping.
type watch struct{ file, guard *os.File }

// mappings are searched for only on Linux.
type mappings struct{}

func (*mappings) close() {}

var reOpenFile = windows.NewLazySystemDLL("kernel32.dll").NewProc("ReOpenFile")

func beginWatch(file *os.File, _ *mappings) (*watch, error) {
	guard, _, err := reOpenFile.Call(file.Fd(), windows.GENERIC_READ, windows.FILE_SHARE_READ|windows.FILE_SHARE_DELETE, 0)
	switch {
	case windows.Handle(guard) != windows.InvalidHandle:
		return &watch{file, os.NewFile(guard, file.Name())}, nil
	case err == windows.ERROR_SHARING_VIOLATION:
		return nil, errChanged(file)
	}
	return nil, &fs.PathError{Op: "open", Path: file.Name(), Err: err}
}

func (w *watch) state() (fileState, error) {
	info, err := w.file.Stat()
	if err != nil {
		return fileState{}, err
	}
	return fileState{info.Size(), info.ModTime(), info.ModTime()}, nil
}

func (*watch) excludesWriters() bool { return true }
func (*watch) disturbed() bool       { return false }
func (w *watch) end()                { w.guard.Close() }
