package home

import (
	"os"
	"syscall"
)

// A peer on a read-only disk cannot note how its leave ended, and its log may be on that disk too. It uses shared locks on its key, which need no write.
// A lock at offset 0 says that the leave has ended. Each byte of its doubts is a lock in one of the following slots, whose length is the byte plus one.

// slotBytes is more than the longest lock, since locks that touch would merge.
const slotBytes = 257

// ShowLeft makes [ShowsLeft] true for other processes, until stop is called or this one ends.
// The doubts are what [UnaccountedPath] would hold, and are empty if everything was handed over.
func ShowLeft(dir string, doubts []byte) (stop func(), err error) {
	f, err := os.Open(IdentityPath(dir))
	if err != nil {
		return nil, err
	}
	slots := append([]byte{0}, doubts...)
	for i := len(slots) - 1; i >= 0; i-- { // backwards, so that nobody sees the end without its doubts
		lock := syscall.Flock_t{Type: syscall.F_RDLCK, Start: int64(i) * slotBytes, Len: int64(slots[i]) + 1}
		if err := syscall.FcntlFlock(f.Fd(), syscall.F_SETLK, &lock); err != nil {
			f.Close()
			return nil, err
		}
	}
	return func() { f.Close() }, nil
}

// ShowsLeft reports whether the process that has locked dir has called [ShowLeft], and with which doubts.
func ShowsLeft(dir string) (doubts []byte, shown bool) {
	f, err := os.Open(IdentityPath(dir))
	if err != nil {
		return nil, false
	}
	defer f.Close()
	pid := Holder(dir)
	ended := func() bool { return pid != 0 && holderOf(f) == pid }
	for start := int64(slotBytes); ended(); start += slotBytes {
		lock, err := lockAt(f, start)
		if err != nil {
			break
		} else if lock.Type != syscall.F_UNLCK {
			doubts = append(doubts, byte(lock.Len-1))
		} else if ended() { // or else the locks have only just gone
			return doubts, true
		}
	}
	return nil, false
}
