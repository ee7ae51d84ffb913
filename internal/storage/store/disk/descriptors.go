package disk

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// maxDescriptors is how many segments a store keeps open, which is 8 GiB of them. With the index's
// files, that leaves over half of the usual limit of 1,024 descriptors to the network.
const maxDescriptors = 128

// descriptors keeps the segments open that have been used lately, and always the one that was written last:
// the system reports a failed write-back to the descriptors that were open at the time. The log syncs a segment before it writes another.
type descriptors struct {
	written atomic.Pointer[segment]

	mu   sync.Mutex
	open []*segment // the next to be considered for closing comes first
}

// use calls f with a segment's descriptor. Another call may close that at any time, and f is then called again.
func (d *descriptors) use(s *segment, f func(*os.File) error) (err error) {
	for {
		file := s.file.Load()
		if file == nil {
			if file, err = d.reopen(s); err != nil {
				return err
			}
		}
		s.used.Store(true)
		if err := f(file); err == nil || s.file.Load() == file {
			return err
		}
	}
}

// reopen refuses a file that is not the one that the segment had, and never creates one.
func (d *descriptors) reopen(s *segment) (*os.File, error) {
	file, err := s.openFile()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, seglog.ErrVanished
	} else if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && !s.is(info) {
		err = seglog.ErrVanished
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return d.keep(s, file, info)
}

// keep gives a segment a descriptor, and returns the one that it then has.
func (d *descriptors) keep(s *segment, file *os.File, info fs.FileInfo) (*os.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s.closed {
		return nil, errors.Join(os.ErrClosed, file.Close())
	} else if other := s.file.Load(); other != nil {
		return other, file.Close()
	}
	// A segment that has been used since its last turn gets another, but only for one round, or readers could keep this going.
	for turn := 0; len(d.open) >= maxDescriptors; turn++ {
		oldest := d.open[0]
		if d.open = d.open[1:]; oldest == d.written.Load() || oldest.used.Swap(false) && turn < maxDescriptors {
			d.open = append(d.open, oldest)
		} else {
			_ = oldest.file.Swap(nil).Close() // reads that are under way still end well, and all its writes are synced
		}
	}
	s.opened.Store(&info)
	s.file.Store(file)
	d.open = append(d.open, s)
	return file, nil
}

// pin keeps a segment open until another is pinned.
func (d *descriptors) pin(s *segment) {
	if d.written.Load() != s {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.written.Store(s)
	}
}

func (d *descriptors) close(s *segment) error {
	d.mu.Lock()
	s.closed, d.open = true, slices.DeleteFunc(d.open, func(o *segment) bool { return o == s })
	file := s.file.Swap(nil)
	d.mu.Unlock()
	if file == nil {
		return nil
	}
	return file.Close()
}
