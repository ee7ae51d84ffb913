// Package seglog is an append-only log of checksummed records, cut into
// segments that can be deleted one by one.
//
// # Format
//
// A segment is a file named v1-NUMBER-MARKER.log: the format's version, a
// serial number and eight random bytes. They are in the name because that is
// where a flipped bit cannot reach them. The file is a run of records:
//
//	marker    8 bytes, as in the name
//	kind      1 byte
//	metadata  length and CRC-32C, 4 bytes each, big-endian
//	body      the same
//	check     CRC-32C of the above, seeded with the record's offset
//	          then the metadata, then the body
//
// After damage, a reader finds the next record by its marker. No stranger knows
// it, so a block whose bytes look like records cannot pass for them.
//
// Each sync is followed by a seal: a record that says how far the sync reached.
// Damage before that point is a loss; after it, a write that never finished.
package seglog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	version    = 1
	nameFormat = "v%d-%d-%x.log"

	// probeName is an empty file that Probe makes and removes. It is no segment's name, so one that a crash leaves means nothing.
	probeName = "probe"

	// copyBytes is the largest body that is cheaper to copy than to write by itself.
	copyBytes = 32 << 10
)

var (
	// ErrCorrupt reports bytes that are not the ones that were written.
	ErrCorrupt = errors.New("damaged on disk")
	// ErrUnreadable reports a read that the disk failed. That says nothing of the bytes, which may be whole.
	ErrUnreadable = errors.New("the disk failed a read")
	// ErrVanished reports a segment that someone else deleted, replaced or cut short.
	ErrVanished = errors.New("a segment was deleted or replaced while in use")
	// ErrNoNewFile reports a disk that makes no file. It may still take bytes for the files that it has.
	ErrNoNewFile = errors.New("no new file can be made")
	// ErrSync reports a failed sync. The system may have dropped the bytes and
	// would call a second try a success, so the log takes no more.
	ErrSync = errors.New("the disk failed to sync")
)

// A Folder holds segments. Files stay created and removed through a crash.
type Folder interface {
	List() ([]string, error)
	// Open creates the file if need be.
	Open(name string) (f File, size int64, err error)
	Remove(name string) error
	Random() uint64
}

// A File is one segment. It may keep zeros after what was written, until it is
// truncated; after a crash they are a torn tail like any other.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
	// Holds reports whether the file still has its name and at least size bytes.
	Holds(size int64) bool
}

type segment struct {
	File
	name   string
	number uint32
	marker uint64
	size   atomic.Uint32
}

func (s *segment) at(offset uint32) Position { return Position{s.number, offset, s.marker} }
func (s *segment) end() Position             { return s.at(s.size.Load()) }

// A Log is safe for concurrent use. Reads wait for neither writes nor syncs.
type Log struct {
	// OnFailure, if it is set before the log is used, is told when a sync stops the log, before anything is cut off. It must not call the log.
	OnFailure func(error)

	folder   Folder
	segments atomic.Pointer[[]*segment] // oldest first; replaced or added to, never changed
	synced   atomic.Pointer[Trail]      // changed only under mu

	standIns standIns

	inspected atomic.Uint64 // how many segments Inspect has looked for in turn
	suspect   atomic.Uint32 // the segment of which a read has last failed

	mu      sync.Mutex
	idle    sync.Cond // signalled when syncing ends
	syncing bool
	written Position // leaves out trailing seals, which need no sync of their own
	began   Position // where this Log began to write in the last segment
	digest  uint64   // of the headers that it has written since
	failure error
	flaws   []Extent // that the last Replay found
	buf     []byte

	unborn *segment // that a Roll failed to create, and may have left an empty file of

	expected Position // how far the log is known, from outside it, to have been synced
}

// Open opens the log in a folder. Call [Log.Replay] before writing to it, and
// [Log.Roll] too if it has no segment.
func Open(folder Folder) (*Log, error) {
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	l := &Log{folder: folder}
	l.idle.L = &l.mu
	l.synced.Store(new(Trail))
	l.segments.Store(new([]*segment))
	for _, name := range names {
		s := &segment{name: name}
		var v int
		n, _ := fmt.Sscanf(name, nameFormat, &v, &s.number, &s.marker)
		switch {
		case n > 0 && v != version:
			err = fmt.Errorf("%s has format version %d, but this program reads version %d", name, v, version)
		case name != segmentName(s.number, s.marker) || s.number == 0:
		case l.segment(s.number) != nil:
			err = fmt.Errorf("%s and %s are from different histories of the store; move one of them away", l.segment(s.number).name, name)
		default:
			err = l.add(s)
		}
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	return l, nil
}

func segmentName(number uint32, marker uint64) string {
	return fmt.Sprintf("v%d-%08d-%016x.log", version, number, marker)
}

func (l *Log) add(s *segment) error {
	f, size, err := l.folder.Open(s.name)
	if err != nil {
		return err
	}
	s.File = f
	s.size.Store(uint32(size))
	i, _ := l.find(s.number)
	all := l.all()
	if i < len(all) { // no reader looks beyond the end of its list, so a last segment needs no new one
		all = slices.Clone(all)
	}
	all = slices.Insert(all, i, s)
	l.segments.Store(&all)
	return nil
}

func (l *Log) all() []*segment { return *l.segments.Load() }

func (l *Log) last() *segment {
	all := l.all()
	return all[len(all)-1]
}

func byNumber(s *segment, number uint32) int { return cmp.Compare(s.number, number) }

func (l *Log) find(number uint32) (int, bool) {
	return slices.BinarySearchFunc(l.all(), number, byNumber)
}

func (l *Log) segment(number uint32) *segment {
	all := l.all()
	if i, ok := slices.BinarySearchFunc(all, number, byNumber); ok {
		return all[i]
	}
	return nil
}

// Segments returns the end of each segment, oldest first.
func (l *Log) Segments() []Position {
	var ends []Position
	for _, s := range l.all() {
		ends = append(ends, s.end())
	}
	return ends
}

// Bytes returns the size of all segments.
func (l *Log) Bytes() (n int64) {
	for _, s := range l.all() {
		n += int64(s.size.Load())
	}
	return n
}

// Reaches reports whether p's segment exists and is at least that long.
func (l *Log) Reaches(p Position) bool {
	s := l.segment(p.Segment)
	return s != nil && s.marker == p.Marker && s.size.Load() >= p.Offset
}

// Has reports whether the record with this metadata is there, though it may be damaged.
func (l *Log) Has(meta Extent) (bool, error) {
	if s := l.segment(meta.Segment); s != nil {
		r, at := reader{log: l, segment: s}, min(meta.Offset-HeaderBytes, s.size.Load())
		if _, ok := parseHeader(r.peek(at, HeaderBytes), s.at(at)); ok || r.err != nil {
			return ok, r.err
		}
	}
	_, err := l.Read(meta, nil)
	return err == nil, nil
}

// Answers reports whether the disk reads anything at all. If not, a failed read is no sign of a bad sector.
func (l *Log) Answers() bool {
	var b [1]byte
	for _, s := range l.all() {
		for _, offset := range []uint32{0, max(s.size.Load(), 1) - 1} {
			if n, _ := s.ReadAt(b[:], int64(offset)); n > 0 {
				return true
			}
		}
	}
	return false
}

// End returns the end of the last record appended, which the next Sync will cover.
func (l *Log) End() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.written
}

// Synced returns the position up to which the log is durable. It never waits for the disk.
func (l *Log) Synced() Position { return l.synced.Load().To }

// Read returns the bytes at e, in buf if they fit. Its errors wrap [ErrCorrupt] or [ErrUnreadable].
func (l *Log) Read(e Extent, buf []byte) ([]byte, error) {
	s := l.segment(e.Segment)
	if s == nil {
		return nil, fmt.Errorf("%w: segment %d is missing", ErrCorrupt, e.Segment)
	}
	if cap(buf) < int(e.Length) {
		buf = make([]byte, e.Length)
	}
	buf = buf[:e.Length]
	if n, err := s.ReadAt(buf, int64(e.Offset)); n < len(buf) {
		l.suspect.Store(s.number)
		kind := ErrUnreadable
		if err == io.EOF && !errors.Is(l.Err(), ErrSync) { // after a failed sync the log has cut the file short itself
			kind = ErrCorrupt
		}
		return nil, fmt.Errorf("%w: %s at %d: %w", kind, s.name, e.Offset, withoutPath(err))
	}
	if checksum(buf) != e.CRC {
		return nil, fmt.Errorf("%w: %s at %d: wrong checksum", ErrCorrupt, s.name, e.Offset)
	}
	return buf, nil
}

// Peek reports whether it could fill buf from some place. No checksum covers that, so the caller needs a check of its own.
func (l *Log) Peek(segment, offset uint32, buf []byte) bool {
	s := l.segment(segment)
	if s == nil {
		return false
	}
	n, _ := s.ReadAt(buf, int64(offset))
	return n == len(buf)
}

// withoutPath takes the file's path out of an error, which a peer may pass on to a stranger.
func withoutPath(err error) error {
	if inner, ok := errors.AsType[*fs.PathError](err); ok {
		return inner.Err
	}
	return err
}

// Append adds a record. If it fails, the log is as it was.
func (l *Log) Append(kind Kind, meta, body []byte) (Place, error) {
	if max(len(meta), len(body)) > MaxPartBytes {
		return Place{}, fmt.Errorf("record of over %d bytes", MaxPartBytes)
	}
	h := header{kind, uint32(len(meta)), checksum(meta), uint32(len(body)), coldChecksum(body)}
	l.mu.Lock()
	defer l.mu.Unlock()
	place, err := l.write(h, meta, body)
	if err == nil {
		l.written = l.last().end()
	}
	return place, err
}

func (l *Log) write(h header, meta, body []byte) (Place, error) {
	if l.failure != nil {
		return Place{}, l.failure
	}
	s := l.last()
	at := s.end()
	l.buf = append(h.append(l.buf[:0], at), meta...)
	if len(body) <= copyBytes {
		l.buf, body = append(l.buf, body...), nil
	}
	_, err := s.WriteAt(l.buf, int64(at.Offset))
	if err == nil && body != nil {
		_, err = s.WriteAt(body, int64(at.Offset)+int64(len(l.buf)))
	}
	if err != nil {
		return Place{}, errors.Join(withoutPath(err), withoutPath(s.Truncate(int64(at.Offset))))
	}
	s.size.Add(h.recordBytes())
	l.digest = digestWith(l.digest, l.buf[:HeaderBytes])
	return h.place(at), nil
}

// Probe reports whether the disk would take so many more bytes. It writes zeros, and cuts them off again.
// If a Roll has left a file, it tries to open that instead, since zeros before that file would pass for a loss.
// If the last Roll could make none, it first tries to make one, and fails with [ErrNoNewFile].
func (l *Log) Probe(bytes int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure != nil {
		return l.failure
	}
	if left, err := l.leftFile(); err != nil {
		return withoutPath(err)
	} else if left {
		f, _, err := l.folder.Open(l.unborn.name)
		if err != nil {
			return withoutPath(err)
		}
		return withoutPath(f.Close())
	}
	s := l.last()
	if l.unborn != nil && l.unborn.number > s.number {
		f, _, err := l.folder.Open(probeName)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNoNewFile, withoutPath(err))
		}
		if err := cmp.Or(f.Close(), l.folder.Remove(probeName)); err != nil {
			return withoutPath(err)
		}
	}
	end := int64(s.size.Load())
	_, err := s.WriteAt(make([]byte, bytes), end)
	return withoutPath(cmp.Or(err, s.trim()))
}

// Sync makes durable every record appended before the call. Callers that
// arrive during one sync share the next.
func (l *Log) Sync() error { return l.SyncTo(l.End()) }

// SyncTo is Sync for the records before an earlier [Log.End].
func (l *Log) SyncTo(target Position) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.syncing && l.Synced().before(target) {
		l.idle.Wait()
	}
	if !l.Synced().before(target) {
		return nil
	}
	if l.failure != nil {
		return l.failure
	}
	s := l.last()
	end, trail := s.end(), l.trail()
	l.syncing = true
	l.mu.Unlock()
	err := s.flush(end)
	l.mu.Lock()
	l.syncing = false
	l.idle.Broadcast()
	if err != nil {
		return l.fail(err)
	}
	l.synced.Store(&trail)
	l.standIns.forget(end)
	seal := binary.BigEndian.AppendUint32(nil, end.Offset)
	// The records are safe without their seal, so a full disk need not fail the sync.
	_, _ = l.write(header{kind: kindSeal, metaBytes: uint32(len(seal)), metaCRC: checksum(seal)}, seal, nil)
	return nil
}

// trim cuts off any zeros after the last record.
func (s *segment) trim() error {
	if size := int64(s.size.Load()); s.Holds(size) {
		return s.Truncate(size)
	}
	return nil
}

func (s *segment) flush(end Position) error {
	if err := s.Sync(); err != nil {
		return fmt.Errorf("%w: %w", ErrSync, withoutPath(err))
	}
	if !s.Holds(int64(end.Offset)) {
		return ErrVanished
	}
	return nil
}

// fail stops the log for good. It also cuts off what a failed sync left in
// doubt, which a restart would otherwise find in the system's cache and trust.
func (l *Log) fail(err error) error {
	if l.OnFailure != nil {
		l.OnFailure(err)
	}
	if s := l.last(); errors.Is(err, ErrSync) && s.number == l.Synced().Segment {
		err = errors.Join(err, s.Truncate(int64(l.Synced().Offset)))
	}
	l.failure = err
	return err
}

// Err returns the reason why the log takes no more records, if it does not.
func (l *Log) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failure
}

// Roll starts a new segment, whose number is above the given one. It syncs the old one first, so that only the last
// can ever be torn.
func (l *Log) Roll(number uint32) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.syncing {
		l.idle.Wait()
	}
	if l.failure != nil {
		return l.failure
	}
	next := &segment{number: number + 1, marker: l.folder.Random()}
	if len(l.all()) > 0 {
		s := l.last()
		if err := s.trim(); err != nil {
			return err
		}
		if err := s.flush(s.end()); err != nil {
			return l.fail(err)
		}
		l.synced.Store(new(l.trail()))
		next.number = max(next.number, s.number+1)
	}
	if l.unborn != nil && l.unborn.number == next.number {
		next = l.unborn // since Open refuses two files of one number
	}
	next.name = segmentName(next.number, next.marker)
	if err := l.add(next); err != nil {
		l.unborn = next
		return err
	}
	l.beginAt(next.end())
	return nil
}

// HalfRolled reports whether a Roll that failed may have left a file, which a restart would take for the last segment.
func (l *Log) HalfRolled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	left, err := l.leftFile()
	return left || err != nil
}

func (l *Log) leftFile() (bool, error) {
	if l.unborn == nil || l.segment(l.unborn.number) != nil {
		return false, nil
	}
	names, err := l.folder.List()
	return slices.Contains(names, l.unborn.name), err
}

// Delete removes a segment other than the last. Reads of it that are under way fail.
func (l *Log) Delete(number uint32) error {
	l.mu.Lock()
	s := l.segment(number)
	if !s.Holds(0) { // another file has its name, and has not been read
		l.mu.Unlock()
		return ErrVanished
	}
	rest := slices.DeleteFunc(slices.Clone(l.all()), func(o *segment) bool { return o == s })
	l.segments.Store(&rest)
	l.mu.Unlock()
	return errors.Join(s.Close(), l.folder.Remove(s.name))
}

// Close closes the log without syncing it.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.syncing {
		l.idle.Wait()
	}
	var errs []error
	if l.failure == nil && len(l.all()) > 0 {
		errs = append(errs, l.last().trim())
	}
	l.failure = cmp.Or(l.failure, errors.New("the log is closed"))
	for _, s := range l.all() {
		errs = append(errs, s.Close())
	}
	return errors.Join(errs...)
}
