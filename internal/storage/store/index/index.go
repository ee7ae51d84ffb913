// Package index is an ordered map that keeps its changes in memory until it is
// told to save them.
//
// That lets its user save only what a log has already made durable. It also
// means that a short-lived key never reaches the disk, and that a table which
// cannot be written costs memory but stops nothing.
package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"sync/atomic"
	"syscall"

	"github.com/google/btree"
)

var (
	// ErrDamaged reports an index that can no longer be trusted.
	ErrDamaged = errors.New("damaged index")
	// ErrUnreadable reports a read that the system failed. That says nothing of the table, which may be whole.
	ErrUnreadable = errors.New("the index could not be read")
)

// A Change sets a key, or deletes it if Value is nil.
type Change struct{ Key, Value []byte }

// A Range is the keys from From up to, but not including, To.
type Range struct {
	From, To []byte
	Reverse  bool
}

// A Table is where an index is saved. It is safe for concurrent use.
type Table interface {
	// Get returns nil if key is absent. The caller must not change the value.
	Get(key []byte) ([]byte, error)
	Open(Range) Cursor
	// Write makes all of the changes durable, or none. They are sorted by key.
	// Its error wraps ErrDamaged if there is no use in trying again.
	Write([]Change) error
	Bytes() int64
	Close() error
}

// A Cursor walks through a range of a table.
type Cursor interface {
	// Next returns a nil key at the end. Its results are good until the next call.
	Next() (key, value []byte)
	// Close returns the error that ended the walk early, if any.
	Close() error
}

// An Index may be read concurrently, but not while it is being changed.
//
// A read that fails finds nothing, and the index remembers why: check
// [Index.Err] before trusting what was read.
type Index struct {
	table   Table
	unsaved *btree.BTreeG[slot]
	bytes   int
	round   uint64 // how many batches have been taken
	failure atomic.Pointer[error]
	reread  atomic.Pointer[func() error] // repeats the last read that the system failed
}

type entry struct {
	Change
	round uint64
	fresh bool // neither the table nor, as of round, any batch has the key
}

// entryBytes estimates what an entry takes beside its key and value.
const entryBytes = 96

func (e *entry) size() int { return entryBytes + len(e.Key) + len(e.Value) }

// A slot has the start of its entry's key, so that a search seldom has to leave the tree's own memory.
type slot struct {
	start uint64
	*entry
}

func slotOf(e *entry) slot {
	var start [8]byte
	copy(start[:], e.Key)
	return slot{binary.BigEndian.Uint64(start[:]), e}
}

func probe(key []byte) slot { return slotOf(&entry{Change: Change{Key: key}}) }

func newTree() *btree.BTreeG[slot] {
	return btree.NewG(16, func(a, b slot) bool {
		return a.start < b.start || a.start == b.start && bytes.Compare(a.Key, b.Key) < 0
	})
}

// New returns the index that is saved in table.
func New(table Table) *Index { return &Index{table: table, unsaved: newTree()} }

// Fail marks the index as damaged, unless err is nil.
func (x *Index) Fail(err error) {
	if err != nil {
		failure := fmt.Errorf("%w: %w", ErrDamaged, err)
		x.failure.CompareAndSwap(nil, &failure)
	}
}

// failRead notes why a read of the table has failed, and how to try it again.
func (x *Index) failRead(err error, again func() error) {
	errno, bySystem := errors.AsType[syscall.Errno](err)
	if !bySystem || errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		x.Fail(err)
		return
	}
	failure := fmt.Errorf("%w: %w", ErrUnreadable, errno) // without the path, since a stranger may be told
	x.failure.CompareAndSwap(nil, &failure)
	x.reread.Store(&again)
}

// Reread repeats the last read that the system failed, if it has not worked since.
func (x *Index) Reread() error {
	again := x.reread.Load()
	if again == nil {
		return nil
	}
	err := (*again)()
	if err == nil {
		x.reread.CompareAndSwap(again, nil)
	}
	return err
}

// Forget clears the failure, for a caller that has dropped all that it read or changed since.
func (x *Index) Forget() { x.failure.Store(nil) }

// Err returns the first failure, which wraps [ErrDamaged] or [ErrUnreadable].
func (x *Index) Err() error {
	if err := x.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Get returns the value of key, or nil.
func (x *Index) Get(key []byte) []byte {
	if e, ok := x.unsaved.Get(probe(key)); ok {
		return e.Value
	}
	value, err := x.table.Get(key)
	if err != nil {
		key := bytes.Clone(key)
		x.failRead(err, func() error {
			_, err := x.table.Get(key)
			return err
		})
	}
	return value
}

// Put sets key to a value that is not nil. It keeps both slices.
func (x *Index) Put(key, value []byte) { x.set(Change{key, value}, false) }

// Insert is Put for a key that is known to be absent. If it is deleted before
// the next batch, the table never hears of it.
func (x *Index) Insert(key, value []byte) { x.set(Change{key, value}, true) }

// Delete removes key.
func (x *Index) Delete(key []byte) { x.set(Change{Key: key}, false) }

func (x *Index) set(c Change, fresh bool) {
	e := slotOf(&entry{c, x.round, fresh})
	x.bytes += e.size()
	if old, ok := x.unsaved.ReplaceOrInsert(e); ok {
		x.bytes -= old.size()
		e.fresh = old.fresh && old.round == x.round
	}
	if e.fresh && e.Value == nil {
		x.unsaved.Delete(e)
		x.bytes -= e.size()
	}
}

// Walk yields the keys and values in r, each good until the next.
// The index must not be changed meanwhile.
func (x *Index) Walk(r Range) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if bytes.Compare(r.From, r.To) >= 0 {
			return
		}
		saved := &countingCursor{Cursor: x.table.Open(r)}
		defer x.endWalk(r, saved)
		key, value := saved.Next()
		for e := range x.walkUnsaved(r) {
			for ; key != nil && r.precedes(key, e.Key); key, value = saved.Next() {
				if !yield(key, value) {
					return
				}
			}
			if e.Value != nil && !yield(e.Key, e.Value) {
				return
			}
			if bytes.Equal(key, e.Key) {
				key, value = saved.Next()
			}
		}
		for key != nil && yield(key, value) {
			key, value = saved.Next()
		}
	}
}

type countingCursor struct {
	Cursor
	steps int
}

func (c *countingCursor) Next() (key, value []byte) {
	c.steps++
	return c.Cursor.Next()
}

func (x *Index) endWalk(r Range, walked *countingCursor) {
	if err := walked.Close(); err != nil {
		r := Range{bytes.Clone(r.From), bytes.Clone(r.To), r.Reverse}
		x.failRead(err, func() error { return x.rewalk(r, walked.steps) })
	}
}

func (x *Index) rewalk(r Range, steps int) error {
	c := x.table.Open(r)
	for range steps {
		if key, _ := c.Next(); key == nil {
			break
		}
	}
	return c.Close()
}

func (r Range) precedes(a, b []byte) bool {
	if r.Reverse {
		a, b = b, a
	}
	return bytes.Compare(a, b) < 0
}

func (x *Index) walkUnsaved(r Range) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		if !r.Reverse {
			x.unsaved.AscendRange(probe(r.From), probe(r.To), yield)
			return
		}
		x.unsaved.DescendLessOrEqual(probe(r.To), func(e slot) bool {
			return bytes.Equal(e.Key, r.To) || bytes.Compare(e.Key, r.From) >= 0 && yield(e)
		})
	}
}

// UnsavedBytes estimates the memory that saving would free.
func (x *Index) UnsavedBytes() int { return x.bytes }

// SavedBytes returns the size of the table.
func (x *Index) SavedBytes() int64 { return x.table.Bytes() }

// A Batch is the unsaved changes at one moment.
type Batch struct {
	changes []Change
	round   uint64
}

// Batch returns the changes so far. It counts as a change to the index.
func (x *Index) Batch() Batch {
	b := Batch{make([]Change, 0, x.unsaved.Len()), x.round}
	x.unsaved.Ascend(func(e slot) bool {
		b.changes = append(b.changes, e.Change)
		return true
	})
	x.round++
	return b
}

// Save writes b to the table. The index may be read and changed meanwhile,
// because what is in memory hides the keys that are being written.
func (x *Index) Save(b Batch) error {
	if err := x.Err(); err != nil {
		return err
	}
	err := x.table.Write(b.changes)
	if errors.Is(err, ErrDamaged) {
		x.failure.CompareAndSwap(nil, &err)
	}
	return err
}

// Release frees the memory of a batch that has been saved.
func (x *Index) Release(b Batch) {
	old := x.unsaved
	x.unsaved, x.bytes = newTree(), 0
	old.Ascend(func(e slot) bool {
		if e.round > b.round {
			x.unsaved.ReplaceOrInsert(e)
			x.bytes += e.size()
		}
		return true
	})
}

// Close closes the table, and drops what is unsaved.
func (x *Index) Close() error { return x.table.Close() }
