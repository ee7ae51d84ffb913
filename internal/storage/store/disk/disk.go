// Package disk puts a store in a folder: the log's segments as files, and the
// index in Pebble.
package disk

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/mounts"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

const (
	lockName  = "lock"
	indexName = "index"

	// formatVersion is that of the store as a whole. An empty file has it in its name, where
	// every release looks for it. Version 1 had no such file, and version 2 only once it had set something aside.
	formatVersion = 4
	fenceName     = "v4-format"
)

// oldFenceNames are those of versions 3 and 2.
var oldFenceNames = []string{"v3-format", "v2-has-set-aside"}

// ErrLocked reports a folder that another store has open.
var ErrLocked = errors.New("in use; is another peer running on this folder?")

// A Folder is a store's medium on a real disk.
type Folder struct {
	// NoWrites, if it is set before Mount, treats the file system as a read-only one.
	NoWrites bool

	dir      string
	lock     io.Closer
	readOnly bool          // the file system was so when the folder was mounted
	disks    mounts.Points // on the way to the folder

	descriptors descriptors
}

// New returns the medium in dir, without touching it.
func New(dir string) *Folder { return &Folder{dir: dir} }

func (f *Folder) path(name string) string { return filepath.Join(f.dir, name) }

// Mount creates the folder if need be, and locks it until Close. It refuses that of a later release, and changes nothing in it.
// It also refuses while a disk that the folder was on is unmounted, even since an earlier run, as that disk's return would hide whatever had been written.
func (f *Folder) Mount() error {
	if err := errors.Join(f.Close(), f.disks.Check()); err != nil {
		return err
	}
	// A folder that has been deleted was no mount point, and one that has a log is judged by that.
	if names, err := f.List(); err == nil && !slices.ContainsFunc(names, isSegment) {
		if err := mounts.CheckNoted(f.dir); err != nil {
			return err
		}
	}
	f.disks = mounts.Of(f.dir)
	if f.readOnly = f.NoWrites; f.readOnly {
		return f.refuseNewer()
	}
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	if err := f.refuseNewer(); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(f.path(lockName))
	if f.readOnly = errors.Is(err, syscall.EROFS); f.readOnly {
		return nil // it may hold last copies, and nothing will be written that a lock would guard
	} else if _, ok := errors.AsType[*fs.PathError](err); ok {
		return err
	} else if err != nil {
		return fmt.Errorf("%w (%w)", ErrLocked, err)
	}
	f.lock = lock
	_ = f.disks.Note(f.dir) // a home that takes no writes must not keep the store from serving
	// A process that was killed may have created a file, and not synced its name.
	return errors.Join(durable.SyncDir(f.dir), durable.SyncDir(filepath.Dir(filepath.Clean(f.dir))))
}

func isSegment(name string) bool { return filepath.Ext(name) == ".log" }

func (f *Folder) refuseNewer() error {
	names, err := f.List()
	for _, name := range names {
		var version int
		if n, _ := fmt.Sscanf(name, "v%d-", &version); n == 1 && version > formatVersion {
			return fmt.Errorf("it has format version %d, but this program reads version %d; run the later release that wrote it", version, formatVersion)
		}
	}
	return err
}

// Close unlocks the folder.
func (f *Folder) Close() error {
	lock := f.lock
	f.lock = nil
	if lock == nil {
		return nil
	}
	return lock.Close()
}

// List returns the names in the folder, sorted.
func (f *Folder) List() ([]string, error) {
	entries, err := os.ReadDir(f.dir)
	var names []string
	for _, e := range entries {
		if e.Name() != fenceName && !slices.Contains(oldFenceNames, e.Name()) && e.Name() != spareName {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// Open opens a file, and creates it durably if it is absent.
func (f *Folder) Open(name string) (seglog.File, int64, error) {
	s := &segment{path: f.path(name), readOnly: f.readOnly, descriptors: &f.descriptors}
	file, err := s.openFile()
	if errors.Is(err, fs.ErrNotExist) && f.readOnly {
		err = syscall.EROFS
	} else if errors.Is(err, fs.ErrNotExist) {
		file, err = f.create(s.path)
	}
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil && info.Size() == 0 && !f.readOnly { // a try to create it may have failed half way
		err = durable.SyncDir(f.dir)
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	s.size.Store(info.Size())
	_, err = f.descriptors.keep(s, file, info)
	return s, info.Size(), err
}

func (f *Folder) create(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := durable.SyncDir(f.dir); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(path))
	}
	return file, nil
}

// Fence keeps out, for good, the releases that read only earlier formats.
func (f *Folder) Fence() error {
	if f.readOnly {
		return nil // nothing will be written that they could misread
	}
	for _, old := range oldFenceNames {
		_ = os.Rename(f.path(old), f.path(fenceName)) // which needs no free inode; if there is none to rename, Open makes one
	}
	file, _, err := f.Open(fenceName)
	if err != nil {
		return err
	}
	return file.Close()
}

// Remove deletes a file durably.
func (f *Folder) Remove(name string) error {
	if f.readOnly {
		return syscall.EROFS
	}
	if err := os.Remove(f.path(name)); err != nil {
		return err
	}
	return durable.SyncDir(f.dir)
}

// Space returns the free and total bytes of the file system.
func (f *Folder) Space() (free, total int64, err error) {
	u, err := vfs.Default.GetDiskUsage(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = seglog.ErrVanished
	}
	return int64(u.AvailBytes), int64(u.TotalBytes), err
}

// Random returns a number that nobody can guess.
func (*Folder) Random() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// Go runs f on its own goroutine.
func (*Folder) Go(f func()) { go f() }

// OpenTable opens the saved index: on a full disk, only for reading until there is room.
func (f *Folder) OpenTable() (index.Table, error) { return f.openTable(false) }

// ReadTable opens the saved index only for reading.
func (f *Folder) ReadTable() (index.Table, error) { return f.openTable(true) }

func (f *Folder) openTable(readOnly bool) (index.Table, error) {
	t := &table{dir: f.path(indexName), files: vfs.Default, frozen: f.readOnly}
	if _, err := os.Stat(t.dir); err != nil {
		return nil, err
	}
	return t, t.open(readOnly || !t.hasRoom())
}

// NewTable deletes the saved index. The new one takes no room until it is
// first written, so a store can open on a full disk.
func (f *Folder) NewTable() (index.Table, error) {
	t := &table{dir: f.path(indexName), files: vfs.Default, frozen: f.readOnly}
	if t.frozen {
		return t, nil
	}
	return t, os.RemoveAll(t.dir)
}
