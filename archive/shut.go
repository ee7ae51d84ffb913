package archive

import (
	"os"
	"syscall"
)

// This file lets a restore read a file of its own user whose permissions forbid that, as it enters such a folder.

// letRead gives the owner leave to read a file that lacks it, until the returned function is called.
func (r *restorer) letRead(at string) (undo func()) {
	info, err := r.root.Lstat(at)
	if err != nil || !info.Mode().IsRegular() || info.Mode()&0o400 != 0 || os.Geteuid() == 0 ||
		int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() || r.root.Chmod(at, info.Mode()|0o400) != nil {
		return func() {}
	}
	return func() {
		if now, err := r.root.Lstat(at); err == nil && os.SameFile(info, now) {
			if err := r.root.Chmod(at, info.Mode()); err != nil {
				r.mention(err)
			}
		}
	}
}

// open opens a plain file of the target for reading.
func (r *restorer) open(at string) (*os.File, error) {
	defer r.letRead(at)()
	file, _, err := openFile(r.root, at)
	return file, err
}
