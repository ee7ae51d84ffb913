package archive

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A watch notices every change to an open file, also one through a memory mapping, in two ways.
//
// Linux grants a read lease only while nobody has the file open or mapped for writing, and tells its holder when somebody wants to.
// Without one, the file's dirty pages are written back, after which the next write to any of them moves the file's times.
type watch struct {
	fd     int
	name   string
	leased bool
	kind   uint32 // of the file system
}

// lease returns a watch that has a lease, unless there is a refusal.
func lease(file *os.File) (w *watch, refusal, _ error) {
	w = &watch{fd: int(file.Fd()), name: file.Name()}
	var disk unix.Statfs_t
	if err := unix.Fstatfs(w.fd, &disk); err != nil {
		return nil, nil, &os.PathError{Op: "statfs", Path: w.name, Err: err}
	}
	w.kind = uint32(disk.Type)
	// We ask about the lease, and want no signal. SIGIO can end a program, and SIGURG is ignored everywhere.
	_, refusal = unix.FcntlInt(uintptr(w.fd), unix.F_SETSIG, int(unix.SIGURG))
	if refusal == nil {
		_, refusal = unix.FcntlInt(uintptr(w.fd), unix.F_SETLEASE, unix.F_RDLCK)
	}
	w.leased = refusal == nil
	return w, refusal, nil
}

// beginWatch fails if neither way is open.
func beginWatch(file *os.File, mapped *mappings) (*watch, error) {
	w, refusal, err := lease(file)
	if err != nil {
		return nil, err
	}
	mayBeInMemory := w.kind == unix.OVERLAYFS_SUPER_MAGIC && !isOnDisk(w.fd)
	needsSearch := mayBeInMemory && changedSinceBoot(w.fd)
	const unsure = "and on this file system nothing would show a change while it is read, so no revision was saved"
	switch {
	case w.inMemory() && !w.leased && refusal != unix.EAGAIN:
		return nil, fmt.Errorf("%s cannot be kept from writers (%v), %s; run this as its owner, or add a copy", w.name, refusal, unsure)
	case needsSearch && os.Geteuid() != 0: // only root can see every program's mappings
		w.end()
		return nil, fmt.Errorf("%s lies on an overlay in memory, %s; run this as root, or add a copy from a disk or a tmpfs", w.name, unsure)
	case (w.inMemory() || mayBeInMemory) && refusal == unix.EAGAIN, needsSearch && mapped.has(w.fd, w.leased):
		w.end()
		return nil, fmt.Errorf("a program has %s open for writing, %s; stop that program, or exclude the file", w.name, unsure)
	}
	if w.kind == unix.OVERLAYFS_SUPER_MAGIC {
		_ = unix.Fdatasync(w.fd) // an overlay passes on nothing cheaper; a read-only layer refuses, and has nothing to write
	}
	return w, nil
}

// inMemory reports whether the file's pages are never written back.
func (w *watch) inMemory() bool {
	return w.kind == unix.TMPFS_MAGIC || w.kind == unix.RAMFS_MAGIC || w.kind == unix.HUGETLBFS_MAGIC
}

// excludesWriters reports whether the lease is enough. On other file systems it may miss other machines, or what lies beneath.
func (w *watch) excludesWriters() bool { return w.leased && w.isLocal() }

// isLocal reports whether the file system's leases depend on its writers, and on nothing else.
func (w *watch) isLocal() bool {
	return w.inMemory() || w.kind == unix.EXT4_SUPER_MAGIC || w.kind == unix.XFS_SUPER_MAGIC || w.kind == unix.BTRFS_SUPER_MAGIC
}

// state writes the file's dirty pages back, and asks for its times. A network file system must ask its server.
func (w *watch) state() (fileState, error) {
	_ = unix.SyncFileRange(w.fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) // a disk that fails this fails the writer too
	var s unix.Statx_t
	if err := unix.Statx(w.fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE|unix.STATX_MTIME|unix.STATX_CTIME, &s); err != nil {
		return fileState{}, &os.PathError{Op: "stat", Path: w.name, Err: err}
	}
	return fileState{int64(s.Size), time.Unix(s.Mtime.Sec, int64(s.Mtime.Nsec)), time.Unix(s.Ctime.Sec, int64(s.Ctime.Nsec))}, nil
}

// disturbed reports whether a program is waiting to write, or has been let in.
func (w *watch) disturbed() bool {
	if !w.leased {
		return false
	}
	lease, err := unix.FcntlInt(uintptr(w.fd), unix.F_GETLEASE, 0)
	return err != nil || lease != unix.F_RDLCK
}

func (w *watch) end() {
	if w.leased {
		_, _ = unix.FcntlInt(uintptr(w.fd), unix.F_SETLEASE, unix.F_UNLCK) // closing the file does that too
	}
}
