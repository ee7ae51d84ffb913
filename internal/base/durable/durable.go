// Package durable changes files so that the change, once made, survives a power cut.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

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
	return install(path, write, perm, system.Replace)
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
	return install(path, writing(data), perm, system.Place)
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
	if err := errors.Join(write(f), f.Chmod(perm), f.Sync(), f.Close()); err != nil {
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
	return errors.Join(system.Sync(d), d.Close())
}
