package mounts

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// isMountRoot also knows a bind mount, which may have the device of the folder above it.
func isMountRoot(dir string) bool {
	var s unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, dir, unix.AT_SYMLINK_NOFOLLOW, 0, &s) == nil && s.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// stackAt names the mounts at a mount point, the visible one first, or none if that cannot be found out.
// A name is a device and a folder on it, since the ids of mounts are used again.
func stackAt(dir string) (stack []string) {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_MNT_ID, &s) != nil || s.Mask&unix.STATX_MNT_ID == 0 {
		return nil
	}
	type mount struct{ parent, name, point string }
	byID := make(map[string]mount)
	table, _ := os.ReadFile("/proc/self/mountinfo")
	for line := range strings.Lines(string(table)) {
		if f := strings.Split(line, " "); len(f) > 4 {
			byID[f[0]] = mount{parent: f[1], name: f[2] + " " + f[3], point: f[4]}
		}
	}
	top, found := byID[strconv.FormatUint(s.Mnt_id, 10)]
	for m := top; found && m.point == top.point && len(stack) < len(byID); m, found = byID[m.parent] {
		stack = append(stack, m.name)
	}
	return stack
}
