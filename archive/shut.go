package archive

import (
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// This file lets a restore read a file, or empty a folder, of its own user whose permissions forbid that.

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

// letEnter gives the owner every leave in a folder that lacks some that is needed, until shutAgain is called.
func (r *restorer) letEnter(at string, needed fs.FileMode) {
	if info, err := r.root.Lstat(at); err == nil && info.IsDir() && info.Mode()&needed != needed && r.root.Chmod(at, info.Mode()|0o700) == nil {
		r.opened = append(r.opened, &local{at: at, info: info})
	}
}

// shutAgain gives those of them that stay their permissions back.
func (r *restorer) shutAgain() {
	for _, l := range slices.Backward(r.opened) {
		if now, err := r.root.Lstat(l.at); err == nil && now.IsDir() && os.SameFile(l.info, now) {
			if err := r.root.Chmod(l.at, l.info.Mode()); err != nil && !os.IsNotExist(err) {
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
