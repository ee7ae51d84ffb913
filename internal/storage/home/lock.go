package home

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"lanternpost.org/lanternpost/internal/base/durable"
)

// ErrLocked reports a folder that another process is running from.
var ErrLocked = errors.New("already in use")

func lockPath(dir string) string { return filepath.Join(dir, "lock") }

// Lock keeps other processes from running a daemon in dir, until the result is
// closed or this process ends. It is a POSIX lock because those can be asked
// who holds them, which a file with a pid in it cannot say for sure.
func Lock(dir string) (io.Closer, error) {
	if err := durable.MakeDir(dir); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(lockPath(dir), os.O_RDWR|os.O_CREATE, 0o600)
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if errors.Is(err, syscall.EROFS) && !Held(dir) { // a peer can still serve what it has, but can take only a shared lock
		if existing, failure := os.Open(lockPath(dir)); failure == nil {
			f, err, lock.Type = existing, nil, syscall.F_RDLCK
		}
	}
	if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(f.Fd(), syscall.F_SETLK, &lock); err != nil {
		f.Close()
		if pid := Holder(dir); pid != 0 {
			return nil, fmt.Errorf("%s is %w by process %d", dir, ErrLocked, pid)
		} else if Held(dir) {
			return nil, fmt.Errorf("%s is %w by a process in another container", dir, ErrLocked)
		}
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return f, nil
}

// Held reports whether a process has locked dir. The holder itself must not ask: that would release its lock.
func Held(dir string) bool {
	_, held := lockOn(lockPath(dir))
	return held
}

// Holder returns the id of the process for which [Held] is true. It is 0 if there is none, and also if that has no id
// where the caller runs, as in another container.
func Holder(dir string) int {
	lock, _ := lockOn(lockPath(dir))
	return max(int(lock.Pid), 0)
}

// lockOn returns another process's lock on a file, or zero.
func lockOn(path string) (_ syscall.Flock_t, held bool) {
	f, err := os.Open(path)
	if err != nil {
		return syscall.Flock_t{}, false
	}
	defer f.Close()
	return lockIn(f.Fd(), 0, 0)
}

// lockIn is lockOn for some bytes of an open file. A length of zero reaches beyond its end.
func lockIn(fd uintptr, start, length int64) (_ syscall.Flock_t, held bool) {
	lock := syscall.Flock_t{Type: syscall.F_WRLCK, Start: start, Len: length}
	if syscall.FcntlFlock(fd, syscall.F_GETLK, &lock) != nil || lock.Type == syscall.F_UNLCK {
		return syscall.Flock_t{}, false
	}
	return lock, true
}
