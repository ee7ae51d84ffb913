package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost.org/lanternpost/internal/base/system"
	"lanternpost.org/lanternpost/internal/storage/store/index"
)

// This file opens Pebble so that it is small, silent when idle, and can neither
// end nor hang the process, whatever happens to its files or the disk.

// pebbleFormat is what every release has written. Pebble converts an index to the format that it is given, for good, so
// this may rise only with formatVersion. Those before FormatTableFormatV6 leave a file's footer unchecked.
const pebbleFormat = pebble.FormatValueSeparation

const (
	// The cache is a 128th of the index, within these bounds. That holds the blocks that say where the others are.
	leastCacheBytes, mostCacheBytes, indexPerCache = 2 << 20, 128 << 20, 128
	// openingBytes is ample for the files that Pebble writes as it opens.
	openingBytes = 128 << 10
	// maxFileFailures tells a bad sector from a fault that passes. Pebble waits 30 s after a failed merge, so they take a minute.
	maxFileFailures = 3
	// Failures within oneSpell of the last that counted are the same fault, met by a write and a merge at once.
	oneSpell = 20 * time.Second
)

func (t *table) cacheBytes() int64 {
	var indexBytes int64
	entries, _ := os.ReadDir(t.dir) // if that fails, so does opening
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			indexBytes += info.Size()
		}
	}
	return min(max(indexBytes/indexPerCache, leastCacheBytes), mostCacheBytes)
}

func (t *table) newOptions(readOnly bool, s *scheduler, onError func(error)) *pebble.Options {
	o := &pebble.Options{
		ReadOnly:            readOnly,
		FS:                  pebbleFS{t.files, t},
		Logger:              logger{t},
		FormatMajorVersion:  pebbleFormat,
		DisableWAL:          true,
		DisableTableStats:   true,
		MemTableSize:        64 << 10,
		CacheSize:           t.cacheBytes(),
		LBaseMaxBytes:       16 << 20,
		MaxManifestFileSize: 256 << 10,
		MaxOpenFiles:        256,
		// Every batch spans all keys, so each is a level of its own until it is merged.
		L0CompactionThreshold: 6,
		L0StopWritesThreshold: 1 << 20,
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { t.fail(info.Details) },
			BackgroundError: onError,
			TableDeleted:    func(pebble.TableDeleteInfo) { t.measured.Store(false) },
		},
	}
	o.Experimental.CompactionScheduler = s
	o.Experimental.FileCacheShards = 1
	o.Experimental.ReadSamplingMultiplier = -1
	for i := range o.Levels {
		// Keys and values are mostly hashes.
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		o.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
	}
	o.EnsureDefaults()
	return o
}

// open opens the database. If a write fails while Pebble is opening, it retries
// for ever and cannot be cancelled, so that attempt is parked and abandoned.
func (t *table) open(readOnly bool) error {
	var db *pebble.DB
	var decided, abandoned atomic.Bool
	s, outcome := new(scheduler), make(chan error, 1)
	s.paused.Store(true) // until the first write
	o := t.newOptions(readOnly, s, func(err error) {
		if decided.CompareAndSwap(false, true) {
			abandoned.Store(true)
			outcome <- err
		}
		if abandoned.Load() {
			select {}
		}
		s.paused.Store(true) // or a failed merge is retried in a tight loop
		t.judge(err)
	})
	go func() {
		var err error
		defer func() {
			if decided.CompareAndSwap(false, true) {
				outcome <- err
			}
		}()
		defer t.survive(&err)
		db, err = pebble.Open(t.dir, o)
	}()
	if err := <-outcome; err != nil {
		return err
	}
	t.options, t.scheduler, t.replaced = o, s, t.db.Swap(db)
	t.measured.Store(false)
	return nil
}

func (t *table) hasRoom() bool {
	u, err := vfs.Default.GetDiskUsage(filepath.Dir(t.dir))
	return !t.frozen && (err != nil || u.AvailBytes >= openingBytes)
}

func (t *table) makeWritable() error {
	exists := t.db.Load() != nil
	switch {
	case exists && (!t.options.ReadOnly || t.err() != nil):
		return t.err()
	case !t.hasRoom():
		return syscall.ENOSPC
	case exists:
		if err := t.open(false); err != nil {
			t.fail(err)
		}
		return t.err()
	}
	// Start clean: an earlier try may have failed half way.
	t.damage.Store(nil)
	if err := errors.Join(os.RemoveAll(t.dir), t.open(false)); system.IsFull(err) {
		return fmt.Errorf("create the index: %w", syscall.ENOSPC)
	} else if err != nil {
		return fmt.Errorf("create the index: %v", err) // not ErrDamaged: there is nothing to rebuild
	}
	return nil
}

// judge takes the failure of a write or a merge for damage, if there is no use in trying again.
func (t *table) judge(err error) {
	if pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) || t.failures.note(err, time.Now()) >= maxFileFailures {
		t.fail(err)
	}
}

// fileFailures counts in how many spells in a row the same saved file has been to blame for an input/output error.
type fileFailures struct {
	mu    sync.Mutex
	path  string
	count int
	last  time.Time
}

func (f *fileFailures) note(err error, now time.Time) (count int) {
	failed, ok := errors.AsType[*os.PathError](err)
	if !ok || !errors.Is(err, syscall.EIO) || filepath.Ext(failed.Path) != ".sst" {
		return 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.path != failed.Path {
		f.path, f.count = failed.Path, 0
	}
	if f.count == 0 || now.Sub(f.last) >= oneSpell {
		f.count, f.last = f.count+1, now
	}
	return f.count
}

func (t *table) fail(err error) {
	err = fmt.Errorf("%w: %w", index.ErrDamaged, err)
	t.damage.CompareAndSwap(nil, &err)
}

func (t *table) err() error {
	if err := t.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// survive turns a panic into damage. Whatever Pebble makes of a bad file, the
// remedy is to build the index again, not to crash at every start.
func (t *table) survive(err *error) {
	if p := recover(); p != nil {
		t.fail(fmt.Errorf("panic: %v", p))
		*err = t.err()
	}
}

// A pebbleFS is the plain file system, without the watchdog that Pebble would add,
// which ticks, and without Pebble's lock. The folder has one already, and this
// one could be left held by a database too damaged to close.
type pebbleFS struct {
	vfs.FS
	t *table
}

func (pebbleFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (p pebbleFS) OpenDir(name string) (vfs.File, error) {
	dir, err := p.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return pebbleDir{dir, p.t}, nil
}

// A pebbleDir hides a failed sync from Pebble, which would panic on a goroutine
// of its own. No write succeeds after it, so nothing is taken for saved.
type pebbleDir struct {
	vfs.File
	t *table
}

func (d pebbleDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.t.fail(err)
	}
	return nil
}

// A logger keeps Pebble quiet, and from ending the process.
type logger struct{ t *table }

func (logger) Infof(string, ...any)                {}
func (logger) Errorf(string, ...any)               {}
func (l logger) Fatalf(format string, args ...any) { l.t.fail(fmt.Errorf(format, args...)) }
