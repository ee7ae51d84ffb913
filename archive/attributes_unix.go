//go:build unix

package archive

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setTime sets the time of a file, a folder, or a link itself, unless it is zero or beyond this system's range.
// [os.Root.Chtimes] would follow a link, and turns a time after 2262 into another.
func setTime(root *os.Root, name string, t time.Time) error {
	spec, outOfRange := unix.TimeToTimespec(t)
	if t.IsZero() || outOfRange != nil {
		return nil
	}
	dir, err := root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := unix.UtimesNanoAt(int(dir.Fd()), path.Base(name), []unix.Timespec{spec, spec}, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return &fs.PathError{Op: "set the time of", Path: name, Err: err}
	}
	return nil
}

// hardLinked returns the device and inode of a plain file that has several names.
func hardLinked(_ string, info fs.FileInfo) (file [2]uint64, linked bool) {
	if s, ok := info.Sys().(*syscall.Stat_t); ok && s.Nlink > 1 && info.Mode().IsRegular() {
		return [2]uint64{uint64(s.Dev), s.Ino}, true
	}
	return file, false
}

// hasAttributes reports whether something has extended attributes.
func hasAttributes(onDisk string) bool {
	var names [256]byte
	n, err := unix.Llistxattr(onDisk, names[:])
	// Where SELinux runs, every file has its label, which the system gives anew.
	owners := func(name string) bool { return name != "" && name != "security.selinux" }
	return err == unix.ERANGE || err == nil && slices.ContainsFunc(strings.Split(string(names[:n]), "\x00"), owners)
}
