// Package store keeps a peer's proofs, pending proposals and bytes.
//
// A log of records is the only truth, and the only thing that a write waits to
// sync. An index says what the log holds and where. It is saved now and then,
// with the position in the log that it reflects, so opening a store replays
// only what came after. An index that is missing or damaged is built again.
//
// The store verifies nothing that it is given: that is the caller's part. It
// does check everything that it reads back. A revision whose bytes are damaged
// becomes wanted, and one whose proof is damaged is forgotten, so that ordinary
// repair brings either back. Until then the store says which one it has lost.
// If it has forgotten something that it had synced, and cannot say what, it takes a new id.
//
// What it cannot read or use is set aside, and is not deleted until it has a good copy again.
// A read that the disk fails, of the log or the index, is not damage: the call fails, and nothing is dropped.
// [Store.Health] tells of that, and of a disk that takes no writes or hangs.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

var (
	// ErrNotFound reports something that the store does not have.
	ErrNotFound = errors.New("not in the store")
	// ErrCorrupt reports something that the store had, but found damaged.
	ErrCorrupt = seglog.ErrCorrupt
	// ErrUnreadable reports a read that the disk failed. The store still has what was asked for.
	ErrUnreadable = seglog.ErrUnreadable
	// ErrFull reports a write for which there is no room. None of it was kept.
	ErrFull = errors.New("the store is full")
	// ErrPruned reports a revision that its owner has ordered holders to drop.
	ErrPruned = errors.New("revision was pruned")
	// ErrClosed reports use of a store after Close.
	ErrClosed = errors.New("the store is closed")
)

// Options adjust a store. The zero value is ready to use.
type Options struct {
	// MaxBytes is the flag --max-disk, whose comment in internal/app/cli says what it gains and when to set it. See
	// journal/recovery.md.
	MaxBytes int64 // on disk, log and index together; zero means no limit
	Reached  Mark  // as noted in an earlier run; a store that falls short of it takes a new id
	Log      *slog.Logger
	// KeepsSpare has the store hold a little of its disk in advance, with which it can free more if others fill the rest.
	// A peer sets it. It is off for stores that have a disk to themselves, as in the simulator. See journal/bugs/store-113.md.
	KeepsSpare bool
	// After is the trail of a store that has stopped in this place. A log that departs from it takes a new id.
	After Trail
	// ReadOnly, with After, serves what that store had made durable, and neither writes nor syncs anything.
	ReadOnly bool
}

// A Mark says how much a store has made durable. It never falls, unless the store
// loses something. Kept outside the store, it gives away one restored from a backup.
type Mark uint64

func markOf(log *seglog.Log) Mark { return markAt(log.Synced()) }

func markAt(p seglog.Position) Mark { return Mark(p.Segment)<<32 | Mark(p.Offset) }

// A Medium is what a store lives on.
type Medium interface {
	seglog.Folder
	// Mount claims the medium, or claims it again if it has been replaced.
	Mount() error
	// OpenTable opens the saved index.
	OpenTable() (index.Table, error)
	// ReadTable opens it only for reading, which needs no room on the disk.
	ReadTable() (index.Table, error)
	// NewTable replaces the saved index, which is not open, with an empty one.
	NewTable() (index.Table, error)
	// Fence makes older releases refuse the medium.
	Fence() error
	// Space returns how many bytes are free, and how many there are in all.
	Space() (free, total int64, err error)
	// FreeFiles returns how many more files can be made, or a huge number if that is not known.
	FreeFiles() int64
	// Spare returns how many bytes are held in advance.
	Spare() int64
	// SetSpare holds so many bytes and some files, or gives all up if that is zero.
	SetSpare(bytes int64) error
	// Go runs upkeep, in the background if it can.
	Go(func())
	Close() error
}

// An Entry describes one proven revision.
type Entry struct {
	proof.Ref
	Size       uint32
	Held       bool // the bytes are here, but see [Store.CannotRead]; always so if Size is zero
	Stamped    bool // in time, so that it is anchored for good
	Unanchored bool
}

// outranks is the rule of [proof.Verified.Outranks].
func (e Entry) outranks(o Entry) bool {
	if e.Revision != o.Revision {
		return e.Revision.After(o.Revision)
	}
	if e.Unanchored != o.Unanchored {
		return o.Unanchored
	}
	if e.Stamped != o.Stamped {
		return e.Stamped
	}
	return e.Hash.Compare(o.Hash) < 0
}

// A Top is the latest that the store knows of a block.
type Top struct {
	Newest  Entry     // the proven revision to serve; zero if there is none
	Forked  bool      // another proposal is proven at Newest's revision
	Pending proof.Ref // the highest unproven proposal above Newest, if any
	// Lost is the highest revision above Newest whose proof or proposal was found damaged, if any.
	Lost proof.Revision
}

// Usage says what a store holds.
type Usage struct {
	Bytes     int64 // on disk
	Revisions int64
	Wanted    int64 // revisions whose bytes are missing
	Unstamped int64
	Pendings  int64
	Aside     int64 // proposals and stretches of the log that are kept, though they cannot be read or used

	Collections map[proof.Key]int64 // the total size of each one's revisions and pending proposals
}

// A Store is safe for concurrent use. A change is visible at once, and durable
// after [Store.Sync]. Where a method takes a limit, zero means none.
type Store struct {
	medium       Medium
	logger       *slog.Logger
	maxBytes     int64
	readOnly     bool
	keepsSpare   bool
	openedAt     Mark
	id           atomic.Pointer[proof.StoreID]
	savedID      atomic.Pointer[proof.StoreID]
	roomy        atomic.Bool // any block would be taken, as of the last write
	crowded      atomic.Bool // little room was left when it was last measured
	unwritable   atomic.Bool
	diskCapacity atomic.Int64
	recoveries   atomic.Uint64
	fault        atomic.Pointer[error] // see stop
	stopped      chan struct{}
	blind        atomic.Bool // as upkeep last found readsNothing
	calls        diskCalls
	besides      diskCalls // see Beside
	failed       failedReads
	saving       atomic.Bool                // a checkpoint has been started in the background
	syncWanted   atomic.Bool                // see Durable
	marked       atomic.Pointer[seglog.Log] // the log, for those who cannot wait for a lock
	full         atomic.Bool                // as Full last found it
	losses       atomic.Uint64              // records found damaged since it was opened
	onLoss       atomic.Pointer[func(proof.Ref)]
	onRot        atomic.Pointer[func(proof.Ref)]
	onProof      atomic.Pointer[func(proof.BlockID, *proof.Change)]
	damaged      *recent.Map[proof.BlockID, proof.Revision] // the highest of each block's records that were among those losses
	changed      changeRing
	released     atomic.Bool // some block has been, since the last pass over the names began

	// Locks are taken in this order. What mu guards is changed only with writing
	// held too, so either is enough for reading it, and readers never wait for
	// the disk to take a write.
	upkeep  sync.Mutex // one checkpoint, compaction step or recovery at a time
	writing sync.Mutex // one change at a time
	mu      sync.RWMutex

	maintenance maintenance // guarded by upkeep
	rereading   rereading   // likewise, and outlasts a recovery
	writer      writer      // guarded by writing
	first       *firstNote  // likewise, and outlasts a recovery

	// Guarded by mu.
	down   error // why the store cannot be used, if it cannot
	misled bool  // a change may rest on a failed read of the index
	log    *seglog.Log
	index  *index.Index
	state  state
	lost   lossList
	aside  aside
	trie   *fingerprint.Trie
	heads  *recent.Map[proof.BlockID, *head]
	tops   *tops
	filter *bloomFilter
	shared *recent.Map[sharedID, *sharedValue]

	summaries *recent.Map[proof.BlockID, summary]

	erased     atomic.Bool                      // some segment may have pruned bytes
	halfPruned map[proof.BlockID]proof.Revision // as the halfPrunedNotes say
}

// Open opens the store in dir, creating it if need be.
func Open(dir string, o Options) (*Store, error) {
	folder := disk.New(dir)
	folder.NoWrites = o.ReadOnly
	s, err := OpenOn(folder, o)
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	return s, nil
}

// OpenOn opens the store on a medium.
func OpenOn(medium Medium, o Options) (*Store, error) {
	s := &Store{maxBytes: o.MaxBytes, readOnly: o.ReadOnly, keepsSpare: o.KeepsSpare && !o.ReadOnly, stopped: make(chan struct{}), logger: cmp.Or(o.Log, slog.New(slog.DiscardHandler))}
	s.medium = timedMedium{medium, &s.calls}
	s.damaged = recent.New[proof.BlockID, proof.Revision](2 * maxLost)
	if err := s.load(nil, o); err != nil {
		return nil, errors.Join(err, medium.Close())
	}
	return s, nil
}

// ID returns the store's id. It changes, even while the store is open, when
// damage has made the store forget something, and it cannot say what.
func (s *Store) ID() proof.StoreID { return *s.id.Load() }

// SavedID returns the id that a restart would bring back. It is behind ID only while the disk takes no write at all.
// Until then, whatever is remembered of how far the store had got must be kept under this one.
func (s *Store) SavedID() proof.StoreID { return *s.savedID.Load() }

// Mark returns how far the store has got. Heartbeats carry it, so it never waits for the disk.
func (s *Store) Mark() Mark { return markOf(s.marked.Load()) }

// OpenedAt returns how far the store had got when it was opened, before it wrote anything of its own.
func (s *Store) OpenedAt() Mark { return s.openedAt }

// Disown gives the store a new id, for a caller who knows that it has lost something.
func (s *Store) Disown() error {
	return s.update(func() error {
		s.renewID()
		return nil
	})
}

// Sync makes durable every change made before the call. Concurrent calls share
// one flush of the disk. Once a flush has failed, the store has [Store.Stopped].
func (s *Store) Sync() error { return s.Changes().Sync() }

// Changes are all that had been made to a store at some moment.
type Changes struct {
	store *Store
	log   *seglog.Log
	end   seglog.Position
}

// Changes returns those made so far.
func (s *Store) Changes() Changes {
	s.mu.RLock()
	log := s.log
	s.mu.RUnlock()
	return Changes{s, log, log.End()}
}

// Sync is [Store.Sync], but does not wait for later changes.
func (c Changes) Sync() error {
	s := c.store
	s.mu.RLock()
	log, err := s.log, s.outOfUse()
	s.mu.RUnlock()
	if err != nil {
		return err
	}
	if log != c.log { // the store has been recovered since
		c.end = log.End()
	}
	if err = log.SyncTo(c.end); err != nil {
		s.roomy.Store(false)
	}
	return err
}

// Close syncs and closes the store.
func (s *Store) Close() error {
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	if err := s.checkpoint(); err != nil && !errors.Is(err, ErrClosed) && s.Fault() == nil && !s.readOnly {
		s.logger.Warn("store: the index was not saved, so the next start will be slower", "error", err)
	}
	defer s.lockAll()()
	var err error
	switch s.down {
	case ErrClosed:
		return nil
	case nil:
		err = errors.Join(s.log.Sync(), s.unload())
	}
	s.down = ErrClosed
	return errors.Join(err, s.medium.Close())
}

// Usage returns what the store holds.
func (s *Store) Usage() Usage {
	s.mu.RLock()
	defer s.mu.RUnlock()
	u := s.state.usage
	u.Aside = int64(len(s.aside.rows) + len(s.aside.flaws))
	u.Bytes, u.Collections = s.diskBytes(), maps.Clone(u.Collections)
	return u
}

// CollectionWeight returns the [Weight] of all of a collection's revisions and pending proposals, at no cost.
func (s *Store) CollectionWeight(collection proof.Key) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.state.weight(collection)
}

// CollectionWeights returns CollectionWeight for each collection.
func (s *Store) CollectionWeights() map[proof.Key]int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	weights := make(map[proof.Key]int64, len(s.state.records))
	for collection := range s.state.records {
		weights[collection] = s.state.weight(collection)
	}
	return weights
}

// lockAll shuts out readers and writers, and returns the way to let them in.
func (s *Store) lockAll() (unlock func()) {
	s.writing.Lock()
	s.mu.Lock()
	return func() {
		s.mu.Unlock()
		s.writing.Unlock()
	}
}

// outOfUse returns why no call can be answered, for a caller that holds any lock.
func (s *Store) outOfUse() error { return cmp.Or(s.Fault(), s.down) }

// guarded runs f under a lock. Whatever f made of a failed read of the index is void.
func guarded[T any](s *Store, lock sync.Locker, f func() (T, error)) (T, error) {
	lock.Lock()
	defer lock.Unlock()
	var zero T
	if err := s.outOfUse(); err != nil {
		return zero, err
	}
	if err := s.indexErr(); err != nil {
		return zero, err
	}
	result, err := f()
	if err = cmp.Or(s.indexErr(), err); err != nil {
		return zero, err
	}
	return result, nil
}

// indexErr returns the index's failure.
func (s *Store) indexErr() error {
	err := s.index.Err()
	if errors.Is(err, index.ErrUnreadable) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// persist is guarded, with a second try if the store had to be recovered.
func persist[T any](s *Store, lock sync.Locker, f func() (T, error)) (T, error) {
	result, err := guarded(s, lock, f)
	if err != nil && s.recoverFrom(err) {
		return guarded(s, lock, f)
	}
	return result, err
}

// view runs f, which changes nothing.
func view[T any](s *Store, f func() (T, error)) (T, error) { return persist(s, s.mu.RLocker(), f) }

// update runs f as the only writer. It may be run twice.
func (s *Store) update(f func() error) error {
	overdue, err := persist(s, &s.writing, func() (int64, error) {
		err := f()
		return s.overdue(), err
	})
	s.checkpointIfDue(overdue)
	return err
}

// step runs f as the only writer, for a caller that holds upkeep.
func (s *Store) step(f func() error) error {
	_, err := guarded(s, &s.writing, func() (none struct{}, err error) { return none, f() })
	return err
}

// change runs f, which changes the index, for a caller that holds writing.
func (s *Store) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	s.misled = s.misled || s.index.Err() != nil
}
