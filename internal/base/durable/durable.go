// Package durable changes files so that the change, once made, survives a power cut.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"lanternpost.org/lanternpost/internal/base/system"
)

// WriteFile replaces the file at path, making its folder if need be. On return
// the new contents are durable; a crash before that leaves the old or the new,
// never a mixture.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	return WriteWith(path, perm, writing(data))
}

// WriteWith is WriteFile for contents that are too large to hold in memory.
func WriteWith(path string, perm fs.FileMode, write func(io.WriterAt) error) error {
	return install(path, write, perm, os.Rename)
}

func writing(data []byte) func(io.WriterAt) error {
	return func(f io.WriterAt) error {
		_, err := f.WriteAt(data, 0)
		return err
	}
}

// CreateFile is WriteFile for a file that must not be replaced. Of several
// processes that race, one wins and the others get fs.ErrExist.
func CreateFile(path string, data []byte, perm fs.FileMode) error {
	return install(path, writing(data), perm, placeNew)
}

// link is replaced by tests.
var link = os.Link

// placeNew gives a file a name that nothing has. On a disk without hard links, such as exFAT, those who race take turns by a lock on the folder.
func placeNew(from, to string) error {
	if err := link(from, to); !isBeyondDisk(err) {
		return err
	}
	dir, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := system.Lock(dir.Fd()); err != nil {
		return &fs.PathError{Op: "lock", Path: dir.Name(), Err: err}
	}
	if _, err := os.Lstat(to); err == nil {
		return &fs.PathError{Op: "create", Path: to, Err: fs.ErrExist}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Rename(from, to)
}

// isBeyondDisk reports whether an error is how a disk says that it has no such thing as a hard link or permissions.
func isBeyondDisk(err error) bool {
	return errors.Is(err, syscall.EPERM) || errors.Is(err, errors.ErrUnsupported)
}

func install(path string, write func(io.WriterAt) error, perm fs.FileMode, place func(from, to string) error) error {
	dir := filepath.Dir(path)
	if err := MakeDir(dir); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err = f.Chmod(perm); isBeyondDisk(err) {
		err = nil // it was made as private as this disk allows
	}
	if err := errors.Join(err, write(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := place(f.Name(), path); err != nil {
		return err
	}
	return SyncDir(dir)
}

// MakeDir durably makes a private folder, and any that are missing above it.
func MakeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(parent)
}

// SyncDir makes the names in a folder durable.
func SyncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
