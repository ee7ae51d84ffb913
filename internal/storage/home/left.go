package home

import (
	"os"
	"syscall"
)

// A peer on a read-only disk cannot note that it has left. It shows that by a shared lock on its key, which needs no write.

// ShowLeft makes [ShowsLeft] true for other processes, until stop is called or this one ends.
func ShowLeft(dir string) (stop func(), err error) {
	f, err := os.Open(IdentityPath(dir))
	if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(f.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		f.Close()
		return nil, err
	}
	return func() { f.Close() }, nil
}

// ShowsLeft reports whether the process that has locked dir has called [ShowLeft].
func ShowsLeft(dir string) bool {
	pid := holderOf(IdentityPath(dir))
	return pid != 0 && pid == Holder(dir)
}
