package archive

import (
	"os"

	"golang.org/x/sys/unix"
)

// watchMappings writes a file's dirty pages back. The next write to one of them through a memory mapping then moves the file's time.
func watchMappings(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) // the second reading does not depend on it
}
