package archive

import (
	"os"

	"golang.org/x/sys/unix"
)

// watchMappings writes a file's dirty pages back. The next write to one of them through a memory mapping then moves the file's time.
func watchMappings(file *os.File) {
	// The second reading does not depend on this, so errors are ignored.
	var disk unix.Statfs_t
	if fd := int(file.Fd()); unix.Fstatfs(fd, &disk) == nil && disk.Type == unix.OVERLAYFS_SUPER_MAGIC {
		_ = unix.Fdatasync(fd) // an overlay passes on nothing cheaper
	} else {
		_ = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
}
