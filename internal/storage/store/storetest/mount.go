package storetest

import (
	"bytes"
	"io"
	"maps"
	"math"
	"slices"
	"syscall"

	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// A mount is one store's use of a disk: its store.Medium.
type mount struct{ disk *Disk }

func (m *mount) read(f func(*Disk) error) error {
	d := m.disk
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.mounted != m {
		return ErrCrashed
	}
	return f(d)
}

func (m *mount) write(f func(*Disk) error) error {
	d := m.disk
	if stall := d.stall.Load(); stall != nil {
		(*stall)()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.mounted != m || d.fuse == 1 {
		return ErrCrashed
	}
	d.fuse = max(d.fuse-1, 0)
	return f(d)
}

func (m *mount) Mount() error { return m.read(func(*Disk) error { return nil }) }
func (m *mount) Close() error { return nil }
func (m *mount) Fence() error { return nil }
func (m *mount) Go(f func())  { f() }

func (m *mount) Random() (n uint64) {
	m.disk.edit(func() { n = m.disk.random() })
	return n
}

func (m *mount) Space() (free, total int64, err error) {
	err = m.read(func(d *Disk) error {
		free, total = d.free(), d.capacity+d.others
		return nil
	})
	return free, total, err
}

func (m *mount) FreeFiles() int64 {
	free := int64(math.MaxInt64)
	_ = m.read(func(d *Disk) error {
		if d.maxFiles > 0 {
			free = int64(max(d.maxFiles-d.usedFiles(), 0))
		}
		return nil
	})
	return free
}

func (m *mount) Spare() (n int64) {
	_ = m.read(func(d *Disk) error {
		n = d.spare
		return nil
	})
	return n
}

func (m *mount) SetSpare(n int64) error {
	return m.write(func(d *Disk) error {
		d.spare = min(n, d.spare+d.free())
		return nil
	})
}

func (m *mount) List() (names []string, err error) {
	err = m.read(func(d *Disk) error {
		names = slices.Sorted(maps.Keys(d.files))
		return nil
	})
	return names, err
}

func (m *mount) Open(name string) (_ seglog.File, size int64, err error) {
	err = m.write(func(d *Disk) error {
		f, exists := d.files[name]
		if !exists && !d.canMake(1) {
			return syscall.ENOSPC
		}
		d.files[name], size = f, int64(len(f.data))
		return nil
	})
	return handle{m, name}, size, err
}

func (m *mount) Remove(name string) error {
	return m.write(func(d *Disk) error {
		delete(d.files, name)
		return nil
	})
}

func (m *mount) OpenTable() (index.Table, error) { return table{m}, nil }
func (m *mount) ReadTable() (index.Table, error) { return table{m}, nil }

func (m *mount) NewTable() (index.Table, error) {
	return table{m}, m.write(func(d *Disk) error {
		d.table = nil
		return nil
	})
}

// A handle is an open file.
type handle struct {
	*mount
	name string
}

func (h handle) Holds(int64) bool { return true }

func (h handle) ReadAt(b []byte, offset int64) (n int, err error) {
	err = h.read(func(d *Disk) error {
		if d.readError != nil {
			if err := d.readError(h.name, offset, len(b)); err != nil {
				return err
			}
		}
		data := d.files[h.name].data
		n = copy(b, data[min(int(offset), len(data)):])
		if n < len(b) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (h handle) WriteAt(b []byte, offset int64) (n int, err error) {
	err = h.write(func(d *Disk) error {
		if d.writeError != nil {
			return d.writeError
		}
		if data := d.files[h.name].data; bytes.HasPrefix(data[min(int(offset), len(data)):], b) {
			n = len(b) // what is written over itself takes no room, and cannot be torn
			return nil
		}
		f := d.files[h.name].cut(int(offset))
		n = int(min(int64(len(b)), d.free()))
		f.data = append(f.data, b[:n]...)
		d.files[h.name] = f
		if n < len(b) {
			return syscall.ENOSPC
		}
		return nil
	})
	return n, err
}

func (f file) cut(size int) file {
	if size == len(f.data) {
		return f
	}
	return file{f.data[:size:size], min(f.synced, size)}
}

func (h handle) Truncate(size int64) error {
	return h.write(func(d *Disk) error {
		d.files[h.name] = d.files[h.name].cut(int(size))
		return nil
	})
}

func (h handle) Sync() error {
	return h.write(func(d *Disk) error {
		if data := d.files[h.name].data; d.syncError == nil {
			d.files[h.name] = file{data, len(data)}
		} else if synced := d.files[h.name].synced; d.forgets {
			d.files[h.name] = file{slices.Concat(data[:synced], make([]byte, len(data)-synced)), synced}
		}
		return d.syncError
	})
}

// rows is a saved index, sorted by key.
type rows []index.Change

// rowBytes is about what a row takes in a real table.
const rowBytes = 100

func (r rows) bytes() int64 { return int64(len(r)) * rowBytes }

func (r rows) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(r, key, func(c index.Change, key []byte) int { return bytes.Compare(c.Key, key) })
}

func (r rows) merge(changes []index.Change) rows {
	merged := make(rows, 0, len(r)+len(changes))
	for _, c := range changes {
		i, found := r.find(c.Key)
		merged = append(merged, r[:i]...)
		if found {
			i++
		}
		r = r[i:]
		if c.Value != nil {
			merged = append(merged, c)
		}
	}
	return append(merged, r...)
}

// filesPerSave is about how many files a real table makes for one save.
const filesPerSave = 2

// A table is the open index.
type table struct{ *mount }

func (t table) rows() (r rows, err error) {
	err = t.read(func(d *Disk) error {
		if d.indexError != nil && d.table != nil {
			if err := d.indexError(); err != nil {
				return err
			}
		}
		r = d.table
		return nil
	})
	return r, err
}

func (t table) Bytes() (n int64) {
	_ = t.read(func(d *Disk) error {
		n = d.table.bytes()
		return nil
	})
	return n
}

func (t table) Get(key []byte) ([]byte, error) {
	r, err := t.rows()
	if i, ok := r.find(key); ok {
		return r[i].Value, nil
	}
	return nil, err
}

func (t table) Open(keys index.Range) index.Cursor {
	r, err := t.rows()
	from, _ := r.find(keys.From)
	to, _ := r.find(keys.To)
	return &cursor{r[from:to], keys.Reverse, err}
}

func (t table) Write(changes []index.Change) error {
	return t.write(func(d *Disk) error {
		merged := d.table.merge(changes)
		if max(merged.bytes()-d.table.bytes(), 1) > d.free() || !d.canMake(filesPerSave) {
			return syscall.ENOSPC
		}
		d.table = merged
		return nil
	})
}

type cursor struct {
	left    rows
	reverse bool
	err     error
}

func (c *cursor) Close() error { return c.err }

func (c *cursor) Next() (key, value []byte) {
	var next index.Change
	switch n := len(c.left); {
	case n > 0 && c.reverse:
		next, c.left = c.left[n-1], c.left[:n-1]
	case n > 0:
		next, c.left = c.left[0], c.left[1:]
	}
	return next.Key, next.Value
}
