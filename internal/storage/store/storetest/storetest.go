// Package storetest runs the real store on a disk in memory, which can crash,
// fill up, rot, fail reads, lose files and be copied. It starts no goroutine, and the same calls always
// give the same results.
package storetest

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// ErrCrashed is what a store meets once its disk has crashed.
var ErrCrashed = errors.New("the disk has crashed")

// A Disk holds one store. It is safe for concurrent use.
type Disk struct {
	mu sync.RWMutex
	contents
	mounted    *mount // the one user that has not crashed or closed
	fuse       int    // if positive, the writes left before power fails, plus one
	syncError  error
	forgets    bool // a failed sync leaves zeros in place of what it was to save
	writeError error
	readError  func(file string, offset int64, n int) error
	indexError func() error
	stall      atomic.Pointer[func()] // is called before each write
}

// contents is what a snapshot copies. Bytes and rows are never changed in
// place, so copies can share them.
type contents struct {
	files    map[string]file
	table    rows
	capacity int64
	spare    int64
	others   int64  // bytes beyond that, which are not the store's
	maxFiles int    // or zero for no limit
	next     uint64 // what Random returns next
}

type file struct {
	data   []byte
	synced int
}

// NewDisk returns an empty disk, whose store will have the given id.
func NewDisk(id proof.StoreID) *Disk {
	return &Disk{contents: contents{files: make(map[string]file), capacity: 1 << 40, next: binary.BigEndian.Uint64(id[:])}}
}

// Open opens the disk's store, and panics if it cannot. A store that was open
// already stops working, as if its process had been killed.
func (d *Disk) Open() *store.Store {
	s, err := d.OpenWith(store.Options{})
	if err != nil {
		panic(err)
	}
	return s
}

// OpenWith is Open with options, and an error.
func (d *Disk) OpenWith(o store.Options) (*store.Store, error) {
	m := &mount{d}
	d.edit(func() { d.mounted = m })
	return store.OpenOn(m, o)
}

func (d *Disk) edit(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

// Crash cuts the power: what was not synced is gone, and the open store stops working.
func (d *Disk) Crash() { d.Tear(0) }

// Tear is Crash, except that up to keep bytes of what was not synced survive.
func (d *Disk) Tear(keep int) {
	d.edit(func() {
		d.mounted, d.fuse = nil, 0
		for name, f := range d.files {
			n := min(f.synced+keep, len(f.data))
			d.files[name] = file{f.data[:n:n], n}
		}
	})
}

// FailAfter makes the disk stop after n more writes of any kind, until Crash or Tear.
func (d *Disk) FailAfter(n int) { d.edit(func() { d.fuse = n + 1 }) }

// FailSyncs makes every sync return err, or work again if err is nil.
func (d *Disk) FailSyncs(err error) { d.edit(func() { d.syncError = err }) }

// ForgetWhatSyncsFail makes a failed sync drop what it was to save from the system's cache too, so that zeros are read there.
func (d *Disk) ForgetWhatSyncsFail() { d.edit(func() { d.forgets = true }) }

// FailWrites makes every write to the log return err, or work again if err is nil.
func (d *Disk) FailWrites(err error) { d.edit(func() { d.writeError = err }) }

// ErrBadSector is what a disk says of a sector that it cannot read.
const ErrBadSector = syscall.EIO

// FailReads has f say whether each read of n bytes of the log fails. With nil, all work again.
func (d *Disk) FailReads(f func(file string, offset int64, n int) error) {
	d.edit(func() { d.readError = f })
}

// FailIndexReads has f say whether each read of the saved index fails. With nil, all work again.
func (d *Disk) FailIndexReads(f func() error) { d.edit(func() { d.indexError = f }) }

// Files returns the names of the log's files, oldest first.
func (d *Disk) Files() (names []string) {
	d.edit(func() { names = slices.Sorted(maps.Keys(d.files)) })
	return names
}

// TakeAway removes a file from a store that is not open, and returns the way to put it back.
func (d *Disk) TakeAway(name string) (putBack func()) {
	var taken file
	d.edit(func() {
		taken = d.files[name]
		delete(d.files, name)
	})
	return func() { d.edit(func() { d.files[name] = taken }) }
}

// Stall makes writes wait until resume is called. The channel is closed once one does.
func (d *Disk) Stall() (stalled <-chan struct{}, resume func()) {
	waiting, resumed := make(chan struct{}), make(chan struct{})
	d.stall.Store(new(sync.OnceFunc(func() {
		close(waiting)
		<-resumed
	})))
	return waiting, func() { close(resumed) }
}

// SetCapacity sets the size of the disk, which may be less than is in use.
func (d *Disk) SetCapacity(n int64) { d.edit(func() { d.capacity = n }) }

// Crowd makes the disk ten times as large, and fills all the new room with other files.
func (d *Disk) Crowd() { d.edit(func() { d.others = 9 * d.capacity }) }

// SetMaxFiles sets how many inodes the disk has, or lifts the limit if n is zero. Saving the index needs some for a moment.
func (d *Disk) SetMaxFiles(n int) { d.edit(func() { d.maxFiles = n }) }

func (d *Disk) canMake(files int) bool { return d.maxFiles == 0 || d.usedFiles()+files <= d.maxFiles }

func (d *Disk) usedFiles() int {
	if d.spare > 0 {
		return len(d.files) + filesPerSave
	}
	return len(d.files)
}

// TakeFreeBytes has another program take every free byte.
func (d *Disk) TakeFreeBytes() { d.edit(func() { d.capacity -= d.free() }) }

// TakeFreeInodes has another program take every free inode.
func (d *Disk) TakeFreeInodes() { d.edit(func() { d.maxFiles = d.usedFiles() }) }

// LoseIndex deletes the saved index of a store that is not open.
func (d *Disk) LoseIndex() { d.edit(func() { d.table = nil }) }

// Corrupt flips a bit in every copy of needle in the log, such as a block's
// bytes or a vote's signature, and reports whether there was one.
func (d *Disk) Corrupt(needle []byte) (found bool) {
	flipped := bytes.Clone(needle)
	flipped[len(flipped)/2] ^= 1
	d.edit(func() {
		for name, f := range d.files {
			if bytes.Contains(f.data, needle) {
				d.files[name], found = file{bytes.ReplaceAll(f.data, needle, flipped), f.synced}, true
			}
		}
	})
	return found
}

// Garble flips the bits of a mask, so far after the first copy of needle in each file, and reports whether there was one.
func (d *Disk) Garble(needle []byte, offset int, mask []byte) (found bool) {
	d.edit(func() {
		for name, f := range d.files {
			if i := bytes.Index(f.data, needle); i >= 0 {
				f.data = bytes.Clone(f.data)
				subtle.XORBytes(f.data[i+offset:], f.data[i+offset:], mask)
				d.files[name], found = f, true
			}
		}
	})
	return found
}

// Snapshot returns a copy of the disk as it is now, at a cost that does not grow with its data.
func (d *Disk) Snapshot() *Disk {
	d.mu.RLock()
	defer d.mu.RUnlock()
	c := d.contents
	c.files = maps.Clone(d.files)
	for name, f := range c.files {
		c.files[name] = file{slices.Clip(f.data), f.synced}
	}
	return &Disk{contents: c}
}

func (c *contents) free() int64 {
	used := c.table.bytes() + c.spare
	for _, f := range c.files {
		used += int64(len(f.data))
	}
	return max(c.capacity-used, 0)
}

func (c *contents) random() uint64 {
	n := c.next
	c.next = rand.NewPCG(n, 1).Uint64()
	return n
}
