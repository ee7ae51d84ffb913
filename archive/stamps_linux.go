package archive

import (
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const zfsMagic = 0x2fc12fc1

// longestWrite is how long one system call may go on changing a file after it has moved the file's times.
const longestWrite = time.Minute

// stateOf returns what any change to a file alters. No program can set its time of last change.
func stateOf(info fs.FileInfo) string {
	s := info.Sys().(*syscall.Stat_t)
	return fmt.Sprint(s.Ino, s.Size, s.Mtim, s.Ctim)
}

// willShowChanges reports whether every change after the watch will move the times of a file that has rested for so long before it.
// In memory, a write through a mapping does not. FAT keeps no time of last change, and a network file system may show an old one.
func (w *watch) willShowChanges(rested time.Duration) bool {
	switch w.kind {
	case unix.OVERLAYFS_SUPER_MAGIC:
		if !isOnDisk(w.fd) {
			return false
		}
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfsMagic:
	default:
		return false
	}
	return w.leased || rested > longestWrite
}
