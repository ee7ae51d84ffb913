package home

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/base/durable"
)

// ErrLocked reports a folder that another process is running from.
var ErrLocked = errors.New("already in use")

func lockPath(dir string) string { return filepath.Join(dir, "lock") }

// Lock keeps other processes from running a daemon in dir, until the result is
// closed or this process ends.
func Lock(dir string) (io.Closer, error) {
	if err := durable.MakeDir(dir); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(lockPath(dir), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := hold(f); err != nil {
		f.Close()
		if pid := Holder(dir); pid != 0 {
			return nil, fmt.Errorf("%s is %w by process %d", dir, ErrLocked, pid)
		}
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return f, nil
}

// Holder returns the id of the process that has locked dir, or 0.
// The holder itself must not ask: that would release its lock.
func Holder(dir string) int {
	f, err := os.Open(lockPath(dir))
	if err != nil {
		return 0
	}
	defer f.Close()
	return holder(f)
}
