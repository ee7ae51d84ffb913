package home

import (
	"os"
	"syscall"
)

// A peer on a read-only disk cannot note how its leave ended. It shows that by a shared lock on its key, which needs no write.

// An Ending is how a leave has ended. It is also the length of the lock that shows it.
type Ending int64

const (
	NotShown    Ending = iota
	Left               // in place of the note at [LeftPath]
	Unaccounted        // in place of the note at [UnaccountedPath]
)

// ShowEnding makes [ShownEnding] return e in other processes, until stop is called or this one ends.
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

// ShownEnding returns what the process that has locked dir has given to [ShowEnding].
func ShownEnding(dir string) Ending {
	if lock := lockOn(IdentityPath(dir)); lock.Pid > 0 && int(lock.Pid) == Holder(dir) {
		return Ending(lock.Len)
	}
	return NotShown
}
