//go:build unix

package system

import (
	"io/fs"
	"math"
	"os"
	"os/signal"
	"syscall"
)

// FullErrors are the ways in which this system says that a disk is full.
var FullErrors = []error{syscall.ENOSPC, syscall.EDQUOT}

// Lock waits for the exclusive lock of an open file. The lock hinders no reads or writes, and ends when the file is closed.
func Lock(fd uintptr) error { return flock(fd, syscall.LOCK_EX) }

// TryLock is Lock, but gives ErrHeld instead of waiting.
func TryLock(fd uintptr) error { return flock(fd, syscall.LOCK_EX|syscall.LOCK_NB) }

// Unlock ends a lock.
func Unlock(fd uintptr) error { return flock(fd, syscall.LOCK_UN) }

func flock(fd uintptr, how int) error {
	for {
		if err := syscall.Flock(int(fd), how); err == syscall.EWOULDBLOCK {
			return ErrHeld
		} else if err != syscall.EINTR {
			return err
		}
	}
}

// OpenReplaceable opens an existing file, which can be renamed, replaced or removed while it is open.
func OpenReplaceable(path string, flag int) (*os.File, error) { return os.OpenFile(path, flag, 0) }

// Replace gives a file another name in the same folder, though a file of that name exists and is open.
func Replace(from, to string) error { return os.Rename(from, to) }

// Place gives a file a name that must be free, or else gives fs.ErrExist. The file may keep its old name too.
func Place(from, to string) error { return os.Link(from, to) }

// Sync makes a file or a folder durable, though it is open only for reading.
func Sync(f *os.File) error { return f.Sync() }

// SyncAll makes everything durable. It is for a folder that can be written but not opened.
func SyncAll() error {
	syscall.Sync()
	return nil
}

// InheritOwner gives a file the group and owner of another, as far as this user and this file system can.
func InheritOwner(f *os.File, other fs.FileInfo) {
	if s, ok := other.Sys().(*syscall.Stat_t); ok {
		_ = f.Chown(-1, int(s.Gid))
		_ = f.Chown(int(s.Uid), -1)
	}
}

// MaxDescriptors returns how many files and sockets this process may have open.
func MaxDescriptors() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return uint64(limit.Cur)
}

var signals = map[Request]syscall.Signal{Stop: syscall.SIGTERM, Leave: syscall.SIGUSR1}

// Notify sends to c, without waiting, whenever r is asked of this process.
func (r Request) Notify(c chan<- os.Signal) { signal.Notify(c, signals[r]) }

// Send asks r of a process. One that is to stop is woken too, in case it has been paused.
func (r Request) Send(pid int) error {
	err := syscall.Kill(pid, signals[r])
	if err == nil && r == Stop {
		_ = syscall.Kill(pid, syscall.SIGCONT) // it may have ended already
	}
	return err
}
