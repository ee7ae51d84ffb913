package floors

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/system"
	"lanternpost.org/lanternpost/proof"
)

// The log is a header, some records in order of block, and a tail of records in the order in which they
// were raised. Only the tail is read into memory. Records are all of one size, so that none straddles
// two sectors. A crash can then leave a record short or all zeros, but not
// garbled, which is how a torn write is told from damage. A record is
//
//	block (32) | term (8) | seq (8) | offset of its batch (8) | zeros (4) | CRC-32C (4)
//
// The file grows a page at a time, so it may end in zeros: a sync that does not
// change its length costs little over half as much.
//
// After each sync the header is given the number of records in the tail. It needs no sync of its own,
// since it is never ahead of the disk. A file with fewer has been cut, which no torn write can do.
const (
	headerFormat, formatVersion = "lanternpost floors, version %d", 3

	recordBytes  = 64
	checkedBytes = recordBytes - 4
	pageBytes    = 4096
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// headerOf returns the header of a log with that many sorted records and no tail. It is the same as in version 2, or with none as in version 1.
func headerOf(sorted int64) []byte {
	text := fmt.Sprintf(headerFormat, 1)
	if sorted > 0 {
		text = fmt.Sprintf(headerFormat+", %d sorted", 2, sorted)
		text += fmt.Sprintf(", %08x", crc32.Checksum([]byte(text), castagnoli))
	}
	return fmt.Appendf(nil, "%-*s\n", recordBytes-1, text)
}

// headerWithTail is headerOf for a log that has at least so many records in its tail.
func headerWithTail(sorted, tail int64) []byte {
	if tail == 0 {
		return headerOf(sorted)
	}
	text := fmt.Sprintf(headerFormat+", %d, %d", formatVersion, sorted, tail)
	text += fmt.Sprintf(", %08x", crc32.Checksum([]byte(text), castagnoli))
	return fmt.Appendf(nil, "%-*s\n", recordBytes-1, text)
}

// A log is one process's handle on the file. Only the holder of the file's
// lock may read or write it.
type log struct {
	path   string
	file   *os.File
	sorted int64       // how many records are in order
	end    int64       // of the records read or written so far
	least  int64       // what end must reach, by the header
	size   int64       // of the file, while it is locked
	info   fs.FileInfo // tells the file from one that replaces it

	patience  time.Duration // for the lock
	abandoned chan struct{} // if set, it is closed when a wait for the lock that was given up has ended
}

func openLog(path string) (*log, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := durable.CreateFile(path, headerOf(0), 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return &log{path: path, file: file}, nil
}

func (l *log) close() error { return l.file.Close() }

// changed reports whether the file has gained a record, or been replaced, since
// l was last locked. It may be called on a copy of l, without the lock.
func (l *log) changed() bool {
	now, err := os.Stat(l.path)
	if err != nil || !os.SameFile(now, l.info) || now.Size() != l.size {
		return true
	}
	var next [recordBytes]byte
	if _, err = l.file.ReadAt(next[:], l.end); errors.Is(err, os.ErrClosed) {
		data, err := os.ReadFile(l.path)
		return err != nil || int64(len(data)) != l.size || !isZeros(data[l.end:])
	}
	return err != nil && err != io.EOF || !isZeros(next[:])
}

func isZeros(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }

// lock waits for the file's lock, moving on to a new file if someone rewrote the log.
// It leaves the old one open, for those who are still searching it.
func (l *log) lock() error {
	for {
		if err := l.acquire(); err != nil {
			return fmt.Errorf("lock %s: %w", l.path, err)
		}
		mine, mineErr := l.file.Stat()
		named, namedErr := os.Stat(l.path)
		if mineErr == nil && namedErr == nil && os.SameFile(mine, named) {
			l.info, l.size = mine, mine.Size()
			return nil
		}
		l.unlock()
		if err := errors.Join(mineErr, namedErr); err != nil {
			return err
		}
		file, err := os.OpenFile(l.path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		l.file, l.end = file, 0
	}
}

// isNamed reports whether the locked file is still the one at the path.
func (l *log) isNamed() (bool, error) {
	named, err := os.Stat(l.path)
	return err == nil && os.SameFile(named, l.info), err
}

func (l *log) unlock() { _ = system.Unlock(l.file.Fd()) }

// readHeader goes to the start of the tail.
func (l *log) readHeader() error {
	header := make([]byte, recordBytes)
	if _, err := l.file.ReadAt(header, 0); err != nil && err != io.EOF {
		return err
	}
	var version int
	var sorted, tail int64
	fmt.Sscanf(string(header), headerFormat+", %d, %d", &version, &sorted, &tail)
	if version > formatVersion {
		return l.damaged(fmt.Errorf("it has format version %d, but this program reads version %d", version, formatVersion))
	} else if !bytes.Equal(header, headerWithTail(sorted, tail)) {
		return l.damaged(errors.New("its header is wrong"))
	}
	if err := durable.SyncDir(filepath.Dir(l.path)); err != nil {
		return err
	}
	l.sorted = sorted
	l.end = l.tailStart()
	l.least = l.end + tail*recordBytes
	return nil
}

// readNew returns the records that others have added, and cuts off a torn write.
func (l *log) readNew() ([]floor, error) {
	if l.end == 0 {
		if err := l.readHeader(); err != nil {
			return nil, err
		}
	}
	if l.size < l.end {
		return nil, l.damaged(errors.New("it has shrunk"))
	}
	data := make([]byte, l.size-l.end)
	if _, err := l.file.ReadAt(data, l.end); err != nil || isZeros(data) && l.end >= l.least {
		return nil, err
	}
	floors, end, err := parse(data, l.end)
	if err != nil {
		return nil, l.damaged(err)
	} else if end < l.least {
		return nil, l.damaged(fmt.Errorf("its records end at byte %d, and had reached byte %d", end, l.least))
	}
	if !isZeros(data[end-l.end:]) {
		err = l.truncate(end)
	}
	// The writer may have died before its own sync, and we are about to rely on it.
	if err := errors.Join(err, l.file.Sync()); err != nil {
		return nil, err
	}
	l.end = end
	return floors, nil
}

func (l *log) truncate(size int64) error {
	l.size = size
	return l.file.Truncate(size)
}

func (l *log) damaged(err error) error { return Damaged(l.path, err) }

// Damaged returns the error for floors that cannot be trusted, with what to do about it.
func Damaged(path string, cause error) error {
	return fmt.Errorf(`%w: %s: %w; restore it, or run "lanternpost reset-floors" to accept revisions older than ones already seen`, ErrDamaged, path, cause)
}

// parse reads the tail of a log from offset on, and returns where its whole records end.
func parse(data []byte, offset int64) (floors []floor, end int64, err error) {
	floors = make([]floor, 0, len(data)/recordBytes)
	for end = offset; len(data) >= recordBytes; data, offset = data[recordBytes:], offset+recordBytes {
		r := [recordBytes]byte(data)
		if r == [recordBytes]byte{} {
			continue
		}
		fl, err := parseRecord(data, offset)
		if err != nil {
			return nil, 0, err
		}
		if end == offset {
			floors = append(floors, fl)
			end += recordBytes
		} else if binary.BigEndian.Uint64(r[48:]) > uint64(end) {
			// A later batch was written, so the one with the hole had been synced.
			return nil, 0, fmt.Errorf("records are missing at byte %d", end)
		}
	}
	return floors, end, nil
}

func parseRecord(r []byte, offset int64) (floor, error) {
	if crc32.Checksum(r[:checkedBytes], castagnoli) != binary.BigEndian.Uint32(r[checkedBytes:]) {
		return floor{}, fmt.Errorf("bad checksum at byte %d", offset)
	}
	term, seq := binary.BigEndian.Uint64(r[32:]), binary.BigEndian.Uint64(r[40:])
	return floor{proof.BlockID(r[:32]), proof.Revision{Term: proof.Term(term), Seq: seq}}, nil
}

func appendRecord(dst []byte, fl floor, batchOffset int64) []byte {
	start := len(dst)
	dst = append(dst, fl.block[:]...)
	dst = binary.BigEndian.AppendUint64(dst, uint64(fl.revision.Term))
	dst = binary.BigEndian.AppendUint64(dst, fl.revision.Seq)
	dst = binary.BigEndian.AppendUint64(dst, uint64(batchOffset))
	dst = append(dst, 0, 0, 0, 0)
	return binary.BigEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// append adds floors durably, as one batch.
func (l *log) append(floors []floor) error {
	if len(floors) == 0 {
		return nil
	}
	data := make([]byte, 0, len(floors)*recordBytes)
	for _, fl := range floors {
		data = appendRecord(data, fl, l.end)
	}
	end := l.end + int64(len(data))
	if end > l.size {
		l.size = (end + pageBytes - 1) / pageBytes * pageBytes
		data = append(data, make([]byte, l.size-end)...)
	}
	_, err := l.file.WriteAt(data, l.end)
	if err == nil {
		err = durable.SyncData(l.file)
	}
	if err != nil {
		// After a failed sync the pages may read back well and still never reach the disk.
		return errors.Join(err, l.truncate(l.end))
	}
	l.end = end
	_, _ = l.file.WriteAt(headerWithTail(l.sorted, (end-l.tailStart())/recordBytes), 0) // the floors are durable without it
	return nil
}
