package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store/index"
)

// A fault lets some of the operations that it hits pass, and then fails some.
type fault struct {
	mu           sync.Mutex
	hits         func(errorfs.Op) bool
	after, count int
	err          syscall.Errno
	fired        bool
}

func (f *fault) inject(op errorfs.Op) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.count == 0 || !f.hits(op) {
		return nil
	}
	if f.after--; f.after >= 0 {
		return nil
	}
	f.count, f.fired = f.count-1, true
	return &fs.PathError{Op: "injected", Path: op.Path, Err: f.err}
}

func (f *fault) end() (fired bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.count = 0
	return f.fired
}

// A trial keeps a table and a map side by side.
type trial struct {
	*testing.T
	dir   string
	files vfs.FS
	index *index.Index
	model map[string]string
}

// save changes some keys and saves them. A batch that fails stays in memory for the next.
func (r *trial) save(round int) error {
	for i := range 3 {
		key := fmt.Sprint((round*3 + i*5) % 11)
		r.model[key] = fmt.Sprint(round)
		r.index.Put([]byte(key), []byte(r.model[key]))
	}
	batch := r.index.Batch()
	err := r.index.Save(batch)
	if err == nil {
		r.index.Release(batch)
	}
	return err
}

// read fails the test if the table gives a wrong answer, and returns why it gave none.
func (r *trial) read() error {
	walked, got := make(map[string]string), make(map[string]string)
	for key, value := range r.index.Walk(index.Range{From: []byte("0"), To: []byte("z")}) {
		walked[string(key)] = string(value)
	}
	for key := range r.model {
		got[key] = string(r.index.Get([]byte(key)))
	}
	err := r.index.Err()
	if err == nil && !(maps.Equal(walked, r.model) && maps.Equal(got, r.model)) {
		r.Fatalf("a walk finds %v and lookups find %v, want %v", walked, got, r.model)
	}
	if errors.Is(err, index.ErrUnreadable) {
		r.index.Forget()
	}
	return err
}

func (r *trial) reopen() error {
	_ = r.index.Close()
	saved := &table{dir: r.dir, files: r.files}
	r.index = index.New(saved)
	return saved.open(false)
}

// endure saves enough for files to be merged, opens the table again, and wants it
// to work once the fault is over. It returns the reason if the table has to be rebuilt.
func endure(t *testing.T, f *fault) error {
	r := &trial{T: t, dir: filepath.Join(t.TempDir(), indexName), model: make(map[string]string)}
	r.files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(f.inject))
	r.index = index.New(&table{dir: r.dir, files: r.files})
	defer func() { _ = r.index.Close() }()
	for round := range 16 {
		if round == 12 {
			f.end()
		}
		err := r.save(round)
		if err == nil && (round == 8 || round == 15) && r.reopen() != nil {
			f.end()
			check(t, r.reopen())
		}
		switch err = errors.Join(err, r.read()); {
		case errors.Is(err, index.ErrDamaged):
			return err
		case err != nil && round > 12:
			t.Fatalf("the fault is over, and yet: %v", err)
		}
	}
	return nil
}

// One operation on Pebble's files after another fails, by itself or with all that follow for a while.
// The table may have to be rebuilt if a write has failed. It may not lie, hang or end the process.
func TestPebbleGetsOverAFaultAtAnyPoint(t *testing.T) {
	slow.Test(t)
	reads := func(op errorfs.Op) bool { return op.Kind.ReadOrWrite() == errorfs.OpIsRead }
	writes := func(op errorfs.Op) bool { return !reads(op) }
	syncs := func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData }
	for name, kind := range map[string]struct {
		hits func(errorfs.Op) bool
		err  syscall.Errno
	}{"reads": {reads, syscall.EIO}, "writes": {writes, syscall.ENOSPC}, "syncs": {syncs, syscall.EIO}} {
		for _, count := range []int{1, 1 << 20} {
			t.Run(fmt.Sprint(count, " ", name), func(t *testing.T) {
				t.Parallel()
				for after := 0; ; after += 1 + after/64 { // the later rounds repeat the first
					f := &fault{hits: kind.hits, after: after, count: count, err: kind.err}
					damage := endure(t, f)
					if !f.end() {
						check(t, damage)
						return
					}
					if damage != nil && name == "reads" {
						t.Errorf("a failed read, after %d, is taken for damage: %v", after, damage)
					}
				}
			})
		}
	}
}

func TestFailuresInOneSpellCountOnce(t *testing.T) {
	var failures fileFailures
	err, start := &fs.PathError{Op: "read", Path: "000008.sst", Err: syscall.EIO}, time.Now()
	for _, step := range []struct {
		after time.Duration
		want  int
	}{{0, 1}, {time.Millisecond, 1}, {time.Second, 1}, {30 * time.Second, 2}, {31 * time.Second, 2}, {time.Minute, maxFileFailures}} {
		if got := failures.note(err, start.Add(step.after)); got != step.want {
			t.Errorf("after %v it counts %d, want %d", step.after, got, step.want)
		}
	}
}

// No lookup meets the bad sector, but Pebble needs it to merge files. This waits a minute, for Pebble to try twice more.
func TestAFileThatPebbleCanNeverReadIsTakenForDamage(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	r := &trial{T: t, dir: filepath.Join(t.TempDir(), indexName), model: make(map[string]string)}
	f := &fault{err: syscall.EIO}
	r.files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(f.inject))
	r.index = index.New(&table{dir: r.dir, files: r.files})
	defer func() { _ = r.index.Close() }()
	check(t, r.save(0), r.reopen())
	files, err := filepath.Glob(filepath.Join(r.dir, "*.sst"))
	check(t, err)
	f.mu.Lock()
	f.count, f.hits = 1<<20, func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt && op.Path == files[0] }
	f.mu.Unlock()
	for round := 1; !errors.Is(err, index.ErrDamaged); round++ {
		if err = r.save(round); round == 600 {
			t.Fatalf("after %d batches it still goes on with the file, and says %v", round, err)
		}
		time.Sleep(250 * time.Millisecond)
	}
}
