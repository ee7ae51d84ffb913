package mounts

import "golang.org/x/sys/unix"

// isMountRoot also knows a bind mount, which may have the device of the folder above it.
func isMountRoot(dir string) bool {
	var s unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, dir, unix.AT_SYMLINK_NOFOLLOW, 0, &s) == nil && s.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
