package archive

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

const renameNoReplace, renameExchange = unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE

func renameAt(dir int, from, to string, flags uint) error {
	return unix.Renameat2(dir, from, dir, to, flags)
}

// excludeWriters holds off those who would write to a file, until it is closed. It is sure of that only if the file is the one expected.
func excludeWriters(file *os.File, expected fs.FileInfo) guard {
	w, refusal, err := lease(file)
	if err != nil {
		return unguarded
	}
	info, err := file.Stat()
	return guard{
		isOpen:   refusal == unix.EAGAIN && (w.isLocal() || w.kind == unix.OVERLAYFS_SUPER_MAGIC),
		excludes: err == nil && os.SameFile(info, expected) && w.excludesWriters(),
		waits:    w.disturbed,
	}
}

// isMountPoint reports whether a disk, or a folder of one, is mounted on an open folder.
func isMountPoint(dir *os.File) bool {
	var s unix.Statx_t
	return unix.Statx(int(dir.Fd()), "", unix.AT_EMPTY_PATH, 0, &s) == nil && s.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
