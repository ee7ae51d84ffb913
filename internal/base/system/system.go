// Package system has the Unix calls on files and processes that several packages need: locks, owners, limits and signals.
package system

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"os/signal"
	"slices"
	"syscall"
)

// ErrHeld reports a lock that is held through another open file.
var ErrHeld = errors.New("the file is locked")

// IsFull reports whether a call failed for want of room on the disk, or in the user's quota.
func IsFull(err error) bool {
	return slices.ContainsFunc(FullErrors, func(full error) bool { return errors.Is(err, full) })
}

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

// A Request is what one of a user's processes can ask of another.
type Request string

const (
	Stop  Request = "stop"  // end in good order
	Leave Request = "leave" // as a peer, hand the data over and then end
)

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
