// Package floors remembers the newest revision of each block that a client has
// returned or saved, so that it never goes back to an older one.
//
// Floors only rise, and none is ever evicted. They are kept in a file that several
// processes may share. It is searched where it lies, so opening it costs the same however many there are.
package floors

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// ErrDamaged reports a log that may have lost a floor.
var ErrDamaged = errors.New("damaged floors")

// Floors is safe for concurrent use.
type Floors struct {
	logMu sync.Mutex // held during I/O, and taken before mu
	log   *log       // nil if the floors live in memory

	mu      sync.RWMutex
	durable map[proof.BlockID]proof.Revision // the log's tail, changed only under both locks; or all, if there is no log
	next    *batch                           // raises that wait for the disk
	read    log                              // a copy of log as of durable
	writing bool                             // we hold the file's lock, so nobody else can raise
}

// A batch is the raises that share one sync.
type batch struct {
	floors []floor
	err    error
	done   chan struct{}
}

type floor struct {
	block    proof.BlockID
	revision proof.Revision
}

// InMemory returns floors that last as long as the process.
func InMemory() *Floors { return &Floors{durable: make(map[proof.BlockID]proof.Revision)} }

// Open returns the floors kept at path, making the file if there is none.
func Open(path string) (*Floors, error) { return OpenWithin(path, 0) }

// OpenWithin is Open for floors that fail with ErrLocked after waiting so long for another process. Zero means DefaultPatience.
func OpenWithin(path string, patience time.Duration) (*Floors, error) {
	l, err := openLog(path)
	if err != nil {
		return nil, err
	}
	f := InMemory()
	f.log, l.patience = l, cmp.Or(patience, DefaultPatience)
	if err := f.commit(nil); err != nil {
		return nil, errors.Join(err, l.close())
	}
	return f, nil
}

// Close releases the file. Every floor is durable already.
func (f *Floors) Close() error {
	if f.log == nil {
		return nil
	}
	f.logMu.Lock()
	defer f.logMu.Unlock()
	return f.log.close()
}

// Get returns the floor of a block, or the zero revision. It reflects every
// Raise that has returned, in this process or another.
func (f *Floors) Get(block proof.BlockID) (proof.Revision, error) {
	if f.behind() {
		f.logMu.Lock()
		err := f.commit(nil)
		f.logMu.Unlock()
		if err != nil {
			return proof.Revision{}, err
		}
	}
	return f.known(block)
}

// known returns the floor of a block as of the last look at the log.
func (f *Floors) known(block proof.BlockID) (proof.Revision, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	// Another process may have appended a lower floor, not knowing of the higher.
	sorted, err := f.read.search(block)
	if tail := f.durable[block]; err == nil && tail.After(sorted) {
		return tail, nil
	}
	return sorted, err
}

// behind reports whether another process may have raised a floor.
func (f *Floors) behind() bool {
	if f.log == nil {
		return false
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	return !f.writing && f.read.changed()
}

// Raise makes the floor of a block at least revision, durably. If it is that
// high already, Raise writes nothing.
func (f *Floors) Raise(block proof.BlockID, revision proof.Revision) error {
	if known, err := f.known(block); err != nil || !revision.After(known) {
		return err
	}
	f.mu.Lock()
	if f.log == nil {
		f.merge(floor{block, revision})
		f.mu.Unlock()
		return nil
	}
	first := f.next == nil
	if first {
		f.next = &batch{done: make(chan struct{})}
	}
	b := f.next
	b.floors = append(b.floors, floor{block, revision})
	f.mu.Unlock()

	// The first in a batch writes it, and others join while it waits its turn.
	if first {
		f.logMu.Lock()
		f.mu.Lock()
		f.next = nil
		f.mu.Unlock()
		b.err = f.commit(b.floors)
		f.logMu.Unlock()
		close(b.done)
	}
	<-b.done
	return b.err
}

// merge needs mu.
func (f *Floors) merge(floors ...floor) {
	for _, fl := range floors {
		if fl.revision.After(f.durable[fl.block]) {
			f.durable[fl.block] = fl.revision
		}
	}
}

// commit takes in what other processes have written, then appends raises.
// The caller holds logMu.
func (f *Floors) commit(raises []floor) error {
	if err := f.log.lock(); err != nil {
		return err
	}
	defer f.log.unlock()
	theirs, err := f.log.readNew()
	if err != nil {
		return err
	}
	replaced := f.read.file != f.log.file
	if f.log.overgrown() {
		tail := theirs
		if !replaced {
			for block, revision := range f.durable {
				tail = append(tail, floor{block, revision})
			}
		}
		if err := f.log.rewrite(tail); errors.Is(err, ErrDamaged) {
			f.log.end = 0 // so that what has just been read is read again
			return err
		} else if named, unknown := f.log.isNamed(); unknown != nil {
			f.log.end = 0
			return errors.Join(err, unknown)
		} else if !named { // a rewrite can fail after its file has taken the name
			f.log.unlock()
			return f.commit(raises) // to the new file, which has a lock of its own
		}
		theirs = tail // A disk without room for a second copy costs only time.
	}

	f.mu.Lock()
	if replaced {
		f.read.close()
		clear(f.durable)
	}
	f.merge(theirs...)
	f.read, f.writing = *f.log, true
	f.mu.Unlock()
	err = f.log.append(raises)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.writing = false; err == nil {
		f.merge(raises...)
		f.read = *f.log
	}
	return err
}
