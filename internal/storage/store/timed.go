package store

import (
	"math/bits"
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// diskCalls counts the calls to the disk that are under way, in two groups. New calls join one while the other
// empties, and then the two change places. So only a single long call keeps a group waiting, and no number of short ones does.
type diskCalls struct {
	groups  [2]atomic.Int64
	joining atomic.Uint32
	waited  atomic.Int64  // ticks since the groups changed places
	waits   atomic.Uint32 // a bit for each of the last ticks, set if one call outlasted it
}

// begin counts a call, and returns the count from which to take it when it has ended.
func (c *diskCalls) begin() *atomic.Int64 {
	group := &c.groups[c.joining.Load()]
	group.Add(1)
	return group
}

func (c *diskCalls) emptied() bool { return c.groups[1-c.joining.Load()].Load() == 0 }

func (c *diskCalls) tick() {
	if c.waits.Store(c.waits.Load() << 1); c.emptied() {
		c.waited.Store(0)
		c.joining.Store(1 - c.joining.Load())
	} else {
		c.waited.Add(1)
		c.waits.Or(1)
	}
}

// lately returns how many long calls there have been in the last 32 ticks, and how many of those ticks they took.
func (c *diskCalls) lately() (calls, ticks int) {
	waits := c.waits.Load()
	return bits.OnesCount32(waits &^ (waits >> 1)), bits.OnesCount32(waits)
}

// longest returns a number of ticks for which some call has been under way.
func (c *diskCalls) longest() int64 {
	if c.emptied() {
		return 0
	}
	return c.waited.Load()
}

// A timedMedium counts the calls that a working disk ends soon. Opening and saving the index take longer the larger it is, and are left out.
type timedMedium struct {
	Medium
	calls *diskCalls
}

func (m timedMedium) List() ([]string, error) {
	defer m.calls.begin().Add(-1)
	return m.Medium.List()
}

func (m timedMedium) Remove(name string) error {
	defer m.calls.begin().Add(-1)
	return m.Medium.Remove(name)
}

func (m timedMedium) Space() (free, total int64, err error) {
	defer m.calls.begin().Add(-1)
	return m.Medium.Space()
}

func (m timedMedium) FreeFiles() int64 {
	defer m.calls.begin().Add(-1)
	return m.Medium.FreeFiles()
}

func (m timedMedium) Spare() int64 {
	defer m.calls.begin().Add(-1)
	return m.Medium.Spare()
}

func (m timedMedium) SetSpare(bytes int64) error {
	defer m.calls.begin().Add(-1)
	return m.Medium.SetSpare(bytes)
}

func (m timedMedium) Open(name string) (seglog.File, int64, error) {
	defer m.calls.begin().Add(-1)
	f, size, err := m.Medium.Open(name)
	return timedFile{f, m.calls}, size, err
}

func (m timedMedium) OpenTable() (index.Table, error) { return m.timed(m.Medium.OpenTable()) }
func (m timedMedium) ReadTable() (index.Table, error) { return m.timed(m.Medium.ReadTable()) }
func (m timedMedium) NewTable() (index.Table, error)  { return m.timed(m.Medium.NewTable()) }

func (m timedMedium) timed(t index.Table, err error) (index.Table, error) {
	return timedTable{t, m.calls}, err
}

type timedFile struct {
	seglog.File
	calls *diskCalls
}

func (f timedFile) ReadAt(b []byte, offset int64) (int, error) {
	defer f.calls.begin().Add(-1)
	return f.File.ReadAt(b, offset)
}

func (f timedFile) WriteAt(b []byte, offset int64) (int, error) {
	defer f.calls.begin().Add(-1)
	return f.File.WriteAt(b, offset)
}

func (f timedFile) Truncate(size int64) error {
	defer f.calls.begin().Add(-1)
	return f.File.Truncate(size)
}

func (f timedFile) Sync() error {
	defer f.calls.begin().Add(-1)
	return f.File.Sync()
}

func (f timedFile) Holds(size int64) bool {
	defer f.calls.begin().Add(-1)
	return f.File.Holds(size)
}

type timedTable struct {
	index.Table
	calls *diskCalls
}

func (t timedTable) Get(key []byte) ([]byte, error) {
	defer t.calls.begin().Add(-1)
	return t.Table.Get(key)
}

func (t timedTable) Open(keys index.Range) index.Cursor {
	defer t.calls.begin().Add(-1)
	return timedCursor{t.Table.Open(keys), t.calls}
}

type timedCursor struct {
	index.Cursor
	calls *diskCalls
}

func (c timedCursor) Next() (key, value []byte) {
	defer c.calls.begin().Add(-1)
	return c.Cursor.Next()
}
