package disk

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost.org/lanternpost/internal/storage/store/index"
)

const batchName = "batch.tmp"

// A table is an index saved in Pebble.
//
// Each batch is written as a finished file and handed over whole, so Pebble's
// own log and memory tables go unused. That makes a full disk an ordinary
// error, where a memory table that cannot be flushed would block for ever.
type table struct {
	frozen bool // its folder is read-only, so all changes stay in memory

	dir       string
	files     vfs.FS
	db        atomic.Pointer[pebble.DB] // nil until there is something to save
	options   *pebble.Options           // of db
	scheduler *scheduler
	replaced  *pebble.DB // opened for reading only; a reader may still have it
	damage    atomic.Pointer[error]
	failures  fileFailures
	bytes     atomic.Int64
	measured  atomic.Bool // bytes is up to date
}

func (t *table) Get(key []byte) (value []byte, err error) {
	db := t.db.Load()
	if db == nil {
		return nil, nil
	}
	defer t.survive(&err)
	found, closer, err := db.Get(key)
	if err == pebble.ErrNotFound {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte{}, found...), closer.Close()
}

func (t *table) Open(r index.Range) index.Cursor { return &cursor{table: t, keys: r} }

type cursor struct {
	table *table
	keys  index.Range
	iter  *pebble.Iterator
	err   error
}

func (c *cursor) Next() (key, value []byte) {
	defer c.table.survive(&c.err)
	if c.err != nil || !c.advance() {
		return nil, nil
	}
	if value, c.err = c.iter.ValueAndErr(); c.err != nil {
		return nil, nil
	}
	return c.iter.Key(), value
}

func (c *cursor) advance() bool {
	if c.iter != nil {
		if c.keys.Reverse {
			return c.iter.Prev()
		}
		return c.iter.Next()
	}
	db := c.table.db.Load()
	if db == nil {
		return false
	}
	if c.iter, c.err = db.NewIter(&pebble.IterOptions{LowerBound: c.keys.From, UpperBound: c.keys.To}); c.err != nil {
		return false
	}
	if c.keys.Reverse {
		return c.iter.Last()
	}
	return c.iter.First()
}

func (c *cursor) Close() (err error) {
	if c.iter == nil {
		return c.err
	}
	defer c.table.survive(&err)
	return errors.Join(c.err, c.iter.Close())
}

func (t *table) Write(changes []index.Change) (err error) {
	if err := t.makeWritable(); err != nil {
		return err
	}
	defer t.survive(&err)
	path := filepath.Join(t.dir, batchName)
	defer os.Remove(path)
	if err = t.writeFile(path, changes); err == nil {
		t.scheduler.resume()
		err = t.db.Load().Ingest(context.Background(), []string{path})
	}
	t.judge(err)
	t.measured.Store(false)
	return errors.Join(t.err(), err)
}

func (t *table) writeFile(path string, changes []index.Change) error {
	// A crash can leave this name linked to a file that Pebble has taken.
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	f, err := t.files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), t.options.MakeWriterOptions(0, t.db.Load().TableFormat()))
	for i := 0; err == nil && i < len(changes); i++ {
		if c := changes[i]; c.Value == nil {
			err = w.Delete(c.Key)
		} else {
			err = w.Set(c.Key, c.Value)
		}
	}
	return errors.Join(err, w.Close())
}

func (t *table) Bytes() int64 {
	if db := t.db.Load(); db != nil && !t.measured.Swap(true) {
		t.bytes.Store(int64(db.Metrics().DiskSpaceUsage()))
	}
	return t.bytes.Load()
}

func (t *table) Close() (err error) {
	db := t.db.Swap(nil)
	if db == nil {
		return nil
	}
	defer t.survive(&err)
	if t.replaced != nil {
		err = t.replaced.Close()
	}
	return errors.Join(err, db.Close())
}
