package system

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/windows"
)

// FullErrors are the ways in which this system says that a disk is full. Our own code says it with the first.
var FullErrors = []error{syscall.ENOSPC, windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED}

// Lock waits for the exclusive lock of an open file. The lock hinders no reads or writes, and ends when the file is closed.
func Lock(fd uintptr) error { return LockByte(fd, 0, windows.LOCKFILE_EXCLUSIVE_LOCK) }

// TryLock is Lock, but gives ErrHeld instead of waiting.
func TryLock(fd uintptr) error {
	return LockByte(fd, 0, windows.LOCKFILE_EXCLUSIVE_LOCK|windows.LOCKFILE_FAIL_IMMEDIATELY)
}

// Unlock ends a lock.
func Unlock(fd uintptr) error { return windows.UnlockFileEx(windows.Handle(fd), 0, 1, 0, farByte(0)) }

// LockByte takes the n'th of a file's locks, with the flags of LockFileEx.
func LockByte(fd uintptr, n, flags uint32) error {
	err := windows.LockFileEx(windows.Handle(fd), flags, 0, 1, 0, farByte(n))
	if err == windows.ERROR_LOCK_VIOLATION {
		return ErrHeld
	}
	return err
}

// farByte is past the end of any file, because others can neither read nor write a byte that is locked.
func farByte(n uint32) *windows.Overlapped {
	return &windows.Overlapped{OffsetHigh: 1 << 30, Offset: n}
}

func open(path string, access, flags uint32) (*os.File, error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	const shared = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	h, err := windows.CreateFile(name, access, shared, nil, windows.OPEN_EXISTING, flags, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(h), path), nil
}

// OpenReplaceable opens an existing file, which can be renamed, replaced or removed while it is open.
// [os.OpenFile] forbids that here, and [os.Root] does not.
func OpenReplaceable(path string, flag int) (*os.File, error) {
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	return root.OpenFile(filepath.Base(path), flag, 0)
}

// OpenAttributes opens a file, a folder or a link itself, to set its times.
func OpenAttributes(path string) (*os.File, error) {
	return open(path, windows.FILE_WRITE_ATTRIBUTES, windows.FILE_FLAG_BACKUP_SEMANTICS|windows.FILE_FLAG_OPEN_REPARSE_POINT)
}

// replacePatience outlasts another program's look at a file, such as a virus scanner's, during which the file cannot be renamed.
const replacePatience = 2 * time.Second

// Replace gives a file another name in the same folder, though a file of that name exists.
// On NTFS that one may be open, by OpenReplaceable.
func Replace(from, to string) error {
	root, err := os.OpenRoot(filepath.Dir(to))
	if err != nil {
		return err
	}
	defer root.Close()
	for until := time.Now().Add(replacePatience); ; time.Sleep(10 * time.Millisecond) {
		err := root.Rename(filepath.Base(from), filepath.Base(to))
		if inUse := errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, fs.ErrPermission); !inUse || time.Now().After(until) {
			return err
		}
	}
}

// Place gives a file a name that must be free, or else gives fs.ErrExist. The file may keep its old name too.
func Place(from, to string) error {
	if err := syscall.Rename(from, to); err != nil { // unlike os.Rename, it replaces nothing
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return nil
}

// Sync makes a file or a folder durable, though it is open only for reading. That takes a handle which may write.
func Sync(f *os.File) error {
	if err := f.Sync(); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	writable, err := open(f.Name(), windows.FILE_APPEND_DATA, windows.FILE_FLAG_BACKUP_SEMANTICS)
	if err != nil {
		return err
	}
	defer writable.Close()
	if err := writable.Sync(); !errors.Is(err, windows.ERROR_INVALID_FUNCTION) { // a file server syncs its folders itself
		return err
	}
	return nil
}

// SyncAll would make everything durable, but only an administrator may ask for that here.
func SyncAll() error { return fmt.Errorf("sync a folder that cannot be opened: %w", fs.ErrPermission) }

// InheritOwner does nothing, since a new file takes its access rights from its folder.
func InheritOwner(*os.File, fs.FileInfo) {}

// MaxDescriptors returns how many files and sockets this process may have open.
func MaxDescriptors() uint64 { return math.MaxUint64 }

// event names what stands in for a signal. By default only its maker's user and administrators may set it.
func (r Request) event(pid int) *uint16 {
	return windows.StringToUTF16Ptr(fmt.Sprintf(`Global\lanternpost-%s-%d`, r, pid))
}

// Notify sends to c, without waiting, whenever r is asked of this process.
func (r Request) Notify(c chan<- os.Signal) {
	if r == Stop {
		signal.Notify(c, syscall.SIGTERM) // the window is closed, or the system shuts down
	}
	event, _ := windows.CreateEvent(nil, 0, 0, r.event(os.Getpid())) // without one, Send reports the failure
	go func() {
		for {
			if _, err := windows.WaitForSingleObject(event, windows.INFINITE); err != nil {
				return
			}
			select {
			case c <- syscall.SIGTERM:
			default:
			}
		}
	}()
}

// Send asks r of a process.
func (r Request) Send(pid int) error {
	event, err := windows.OpenEvent(windows.EVENT_MODIFY_STATE, false, r.event(pid))
	if err != nil {
		return err
	}
	defer windows.CloseHandle(event)
	return windows.SetEvent(event)
}
