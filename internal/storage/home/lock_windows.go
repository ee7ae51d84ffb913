package home

import (
	"fmt"
	"os"

	"golang.org/x/sys/windows"

	"lanternpost.org/lanternpost/internal/base/system"
)

// Windows does not say who holds a lock. So the holder writes its id in the file, and then takes a second lock,
// which vouches for that id. Those who ask try only the second, so they never make a daemon's start fail.
const vouchingLock = 1

func hold(f *os.File) error {
	if err := system.TryLock(f.Fd()); err != nil {
		return err
	}
	if _, err := fmt.Fprintf(f, "%-10d\n", os.Getpid()); err != nil {
		return err
	}
	return system.LockByte(f.Fd(), vouchingLock, windows.LOCKFILE_EXCLUSIVE_LOCK)
}

func holder(f *os.File) (pid int) {
	if system.LockByte(f.Fd(), vouchingLock, windows.LOCKFILE_FAIL_IMMEDIATELY) == system.ErrHeld {
		fmt.Fscan(f, &pid)
	}
	return pid
}
