package home

import (
	"os"
	"syscall"
)

// A peer and the command that has it leave talk by shared locks on its key. Those need no write, which a read-only disk
// would refuse, and no process id, which another container lacks. To close the file drops all of a process's locks on it.

// requestAt is the byte that a request to leave locks. It is beyond those of any Ending.
const requestAt = 16

// An Ending is how a leave has ended. It is also the length of the lock that shows it.
type Ending int64

const (
	NotShown    Ending = iota
	Left               // in place of the note at [LeftPath]
	Unaccounted        // in place of the note at [UnaccountedPath]
)

// ShowEnding makes [LeaveRequest.Ending] return e in other processes, until stop is called or this one ends.
func ShowEnding(dir string, e Ending) (stop func(), err error) {
	f, err := os.Open(IdentityPath(dir))
	if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(f.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK, Len: int64(e)}); err != nil {
		f.Close()
		return nil, err
	}
	return func() { f.Close() }, nil
}

// A LeaveRequest asks the peer in a home to leave.
type LeaveRequest struct {
	dir string
	fd  uintptr
}

// AskToLeave makes a request that stands until this process has ended, so that the peer can wait for that.
func AskToLeave(dir string) (*LeaveRequest, error) {
	fd, err := syscall.Open(IdentityPath(dir), syscall.O_RDONLY|syscall.O_CLOEXEC, 0) // an os.File would be closed once it is garbage
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: IdentityPath(dir), Err: err}
	}
	if err := syscall.FcntlFlock(uintptr(fd), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK, Start: requestAt, Len: 1}); err != nil {
		syscall.Close(fd)
		return nil, &os.PathError{Op: "lock", Path: IdentityPath(dir), Err: err}
	}
	return &LeaveRequest{dir, uintptr(fd)}, nil
}

// Ending returns what the process that has locked the home has given to [ShowEnding].
func (r *LeaveRequest) Ending() Ending {
	lock, shown := lockIn(r.fd, 0, requestAt)
	if holder, held := lockOn(lockPath(r.dir)); shown && held && lock.Pid == holder.Pid {
		return Ending(lock.Len)
	}
	return NotShown
}

// LeaveRequests shows a peer whether it is asked to leave.
type LeaveRequests struct{ key *os.File }

// WatchLeaveRequests must be closed only when the peer has no Ending to show.
func WatchLeaveRequests(dir string) (LeaveRequests, error) {
	key, err := os.Open(IdentityPath(dir))
	return LeaveRequests{key}, err
}

// Any reports whether another process has called [AskToLeave], and has not ended.
func (r LeaveRequests) Any() bool {
	lock, held := lockIn(r.key.Fd(), requestAt, 1)
	return held && lock.Start == requestAt && lock.Len == 1 // a backup program may lock the whole file
}

func (r LeaveRequests) Close() error { return r.key.Close() }
