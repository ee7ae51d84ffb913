package archive

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const zfsMagic = 0x2fc12fc1

// longestWrite is how long one system call may go on changing a file after it has moved the file's times.
const longestWrite = time.Minute

// stateOf returns what any change to a file in a folder alters, or nothing if that is not known. No program can set the time of last change.
// But after a crash a file may have new bytes and old times, and another disk may have the same inodes. So a state holds for one mount only.
func (s *stamps) stateOf(in *os.Root, info fs.FileInfo) string {
	if s == nil {
		return ""
	}
	file := info.Sys().(*syscall.Stat_t)
	if s.mountIn != in || s.mountDevice != uint64(file.Dev) {
		s.mountIn, s.mountDevice, s.mount = in, uint64(file.Dev), mountOf(in, info.Name())
	}
	if s.mount == "" {
		return ""
	}
	return fmt.Sprint(s.mount, file.Dev, file.Ino, file.Size, file.Mtim, file.Ctim)
}

var bootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

// mountOf returns a text that a file's disk has from its mounting until it goes away, and that no disk ever has again. It is empty if there is none.
func mountOf(in *os.Root, name string) string {
	boot, unknown := bootID()
	dir, err := in.Open(".")
	if err != nil {
		return ""
	}
	defer dir.Close()
	var file unix.Statx_t
	if unknown != nil || unix.Statx(int(dir.Fd()), name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_MNT_ID_UNIQUE, &file) != nil {
		return ""
	}
	// These drivers make a folder for a disk when it is first mounted, and the system does not use its number again.
	// It is the same in every container, which a mount's number is not, and kernels before 6.8 have it too.
	if device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", file.Dev_major, file.Dev_minor)); err == nil {
		for _, driver := range []string{"ext4", "xfs", "f2fs"} {
			var made unix.Stat_t
			if unix.Stat(filepath.Join("/sys/fs", driver, filepath.Base(device)), &made) == nil {
				return fmt.Sprintf("%s %s %d ", boot, driver, made.Ino)
			}
		}
	}
	if file.Mask&unix.STATX_MNT_ID_UNIQUE == 0 {
		return ""
	}
	return fmt.Sprintf("%s mount %d ", boot, file.Mnt_id)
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
