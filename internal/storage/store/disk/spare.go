package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

const (
	// spareName is a folder whose files hold nothing of value.
	spareName, spareBytesName = "spare", "bytes"
	// spareFiles is more than it takes to save the index for the first time.
	spareFiles = 16
)

// Spare returns how many bytes are held in advance.
func (f *Folder) Spare() int64 {
	info, err := os.Stat(filepath.Join(f.dir, spareName, spareBytesName))
	if err != nil {
		return 0
	}
	return info.Size()
}

// SetSpare holds at least so many bytes and some files, or gives all up if that is zero.
func (f *Folder) SetSpare(bytes int64) error {
	if err := f.disks.Check(); err != nil {
		return err
	}
	dir := f.path(spareName)
	if bytes == 0 {
		return os.RemoveAll(dir)
	}
	_ = os.Mkdir(dir, 0o700) // if it is not there, the next step fails
	for i := range spareFiles {
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), nil, 0o600); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(filepath.Join(dir, spareBytesName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, bytes-f.Spare()) // which no file system can compress
	return errors.Join(err, file.Close())
}
