package durable

import (
	"os"
	"syscall"
)

// SyncData makes a file's bytes and length durable, but not its times.
func SyncData(f *os.File) error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); err != syscall.EINTR {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
