package archive

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

const renameNoReplace, renameExchange = unix.RENAME_EXCL, unix.RENAME_SWAP

func renameAt(dir int, from, to string, flags uint) error {
	return unix.RenameatxNp(dir, from, dir, to, uint32(flags))
}

// This system has no leases, and every mount has a device of its own.

func excludeWriters(*os.File, fs.FileInfo) guard { return unguarded }

func isMountPoint(*os.File) bool { return false }
