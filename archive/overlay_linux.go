package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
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

// mappings are the writable shared mappings of the processes that we may look at. The zero value has yet to search for them.
//
// A search takes tens of milliseconds, so one serves all the files of a folder. To map a file later, a program must have it
// open for writing. Then either the lease is refused, or the program has closed the file, which inotify tells.
type mappings struct {
	lines   []string // of /proc/*/maps
	folder  string
	closes  *os.File // tells when a file in the folder is closed after writing, or a name there changes
	watched int      // the folder's number in closes
}

// has reports whether an open file is mapped for writing.
func (m *mappings) has(fd int, leased bool) bool {
	var s unix.Stat_t
	_ = unix.Fstat(fd, &s)
	path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
	if disturbed := m.follow(filepath.Dir(path)); disturbed || !leased || s.Nlink > 1 { // a hard link may be in another folder
		m.search()
	}
	// Which device a line names depends on the kernel's version, and the path on the process's root.
	inode := fmt.Sprintf(" %02x:%02x %d ", unix.Major(s.Dev), unix.Minor(s.Dev), s.Ino)
	return slices.ContainsFunc(m.lines, func(line string) bool {
		return strings.Contains(line, inode) || strings.HasSuffix(line, " "+path+"\n")
	})
}

// follow watches a folder from now on, and reports whether a file in it may have been closed after writing since the last call.
func (m *mappings) follow(folder string) (disturbed bool) {
	if m.closes == nil {
		fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			return true
		}
		m.closes = os.NewFile(uintptr(fd), "inotify")
	}
	fd := int(m.closes.Fd())
	if disturbed = folder != m.folder; disturbed {
		_, _ = unix.InotifyRmWatch(fd, uint32(m.watched)) // there is none at first
		var err error
		if m.watched, err = unix.InotifyAddWatch(fd, folder, unix.IN_CLOSE_WRITE|unix.IN_CREATE|unix.IN_DELETE|unix.IN_MOVE|unix.IN_MOVE_SELF); err != nil {
			folder = ""
		}
		m.folder = folder
	}
	var events [4096]byte
	for {
		n, err := unix.Read(fd, events[:])
		if n <= 0 {
			return disturbed || err != unix.EAGAIN
		}
		disturbed = true
	}
}

func (m *mappings) search() {
	m.lines = nil
	processes, _ := filepath.Glob("/proc/[0-9]*/maps")
	for _, process := range processes {
		maps, _ := os.ReadFile(process)
		for line := range strings.Lines(string(maps)) {
			if strings.Contains(line, " rw-s ") {
				m.lines = append(m.lines, strings.Clone(line))
			}
		}
	}
}

func (m *mappings) close() {
	if m.closes != nil {
		m.closes.Close()
	}
}
