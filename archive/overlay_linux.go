package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A lease on a file of an overlay misses a mapping whose descriptor has been closed, since that holds only the file beneath.
// If the layer beneath is in memory, no time shows a write through it either. So such mappings are looked for in /proc.

// isOnDisk reports whether an open file can say where on a disk its bytes are, which one in memory cannot.
func isOnDisk(fd int) bool {
	const fiemap = 0xc020660b                         // FS_IOC_FIEMAP
	request := struct{ start, length, _, _ uint64 }{} // with no room for extents, which are then only counted
	request.length = 1
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), fiemap, uintptr(unsafe.Pointer(&request)))
	return errno == 0
}

// changedSinceBoot reports whether an open file can have been made in memory. Those of a read-only image are older, and need no search.
func changedSinceBoot(fd int) bool {
	var s unix.Stat_t
	var system unix.Sysinfo_t
	if unix.Fstat(fd, &s) != nil || unix.Sysinfo(&system) != nil {
		return true
	}
	const slack = 24 * time.Hour // the clock may have been set since
	return time.Since(time.Unix(s.Ctim.Unix())) < time.Duration(system.Uptime)*time.Second+slack
}

// isMappedForWriting reports whether any process that we may look at has a writable shared mapping of an open file.
func isMappedForWriting(fd int) bool {
	var s unix.Stat_t
	_ = unix.Fstat(fd, &s)
	path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
	inode := fmt.Sprintf(" %02x:%02x %d ", unix.Major(s.Dev), unix.Minor(s.Dev), s.Ino)
	processes, _ := filepath.Glob("/proc/[0-9]*/maps")
	for _, process := range processes {
		maps, _ := os.ReadFile(process)
		for line := range strings.Lines(string(maps)) {
			// Which device a line names depends on the kernel's version, and the path on the process's root.
			if strings.Contains(line, " rw-s ") && (strings.Contains(line, inode) || strings.HasSuffix(line, " "+path+"\n")) {
				return true
			}
		}
	}
	return false
}
