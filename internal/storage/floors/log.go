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
	"syscall"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

// The log is a header and then records, all of one size so that none straddles
// two sectors. A crash can then leave a record short or all zeros, but not
// garbled, which is how a torn write is told from damage. A record is
//
//	block (32) | term (8) | seq (8) | offset of its batch (8) | zeros (4) | CRC-32C (4)
//
// The file grows a page at a time, so it may end in zeros: a sync that does not
// change its length costs little over half as much.
const (
	headerFormat, formatVersion = "lanternpost floors, version %d", 1

	recordBytes  = 64
	checkedBytes = recordBytes - 4
	pageBytes    = 4096
	slackRecords = 4096 // superseded records that are never worth a rewrite
)

var (
	header     = fmt.Appendf(nil, "%-*s\n", recordBytes-1, fmt.Sprintf(headerFormat, formatVersion))
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A log is one process's handle on the file. Only the holder of the file's
// lock may read or write it.
type log struct {
	path string
	file *os.File
	end  int64       // of the records read or written so far
	size int64       // of the file, while it is locked
	info fs.FileInfo // tells the file from one that replaces it
}

func openLog(path string) (*log, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := durable.CreateFile(path, header, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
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
func (l *log) lock() error {
	for {
		if err := syscall.Flock(int(l.file.Fd()), syscall.LOCK_EX); err == syscall.EINTR {
			continue
		} else if err != nil {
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
		l.file.Close()
		l.file, l.end = file, 0
	}
}

func (l *log) unlock() { syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN) }

// readNew passes on the records that others have added, and cuts off a torn write.
func (l *log) readNew(merge func(...floor)) error {
	if l.size < l.end {
		return l.damaged(errors.New("it has shrunk"))
	}
	data := make([]byte, l.size-l.end)
	if _, err := l.file.ReadAt(data, l.end); err != nil {
		return err
	}
	if l.end > 0 && isZeros(data) {
		return nil
	}
	floors, end, err := parse(data, l.end)
	if err != nil {
		return l.damaged(err)
	}
	if !isZeros(data[end-l.end:]) {
		err = l.truncate(end)
	}
	if l.end == 0 {
		err = errors.Join(err, durable.SyncDir(filepath.Dir(l.path)))
	}
	// The writer may have died before its own sync, and we are about to rely on it.
	if err := errors.Join(err, l.file.Sync()); err != nil {
		return err
	}
	merge(floors...)
	l.end = end
	return nil
}

func (l *log) truncate(size int64) error {
	l.size = size
	return l.file.Truncate(size)
}

func (l *log) damaged(err error) error {
	return fmt.Errorf("%w: %s: %w; restore it, or delete it to accept revisions older than ones already seen",
		ErrDamaged, l.path, err)
}

// parse reads the part of a log from offset on, and returns where its whole records end.
func parse(data []byte, offset int64) (floors []floor, end int64, err error) {
	if offset == 0 {
		var version int
		fmt.Sscanf(string(data[:min(len(data), recordBytes)]), headerFormat, &version)
		if version > formatVersion {
			return nil, 0, fmt.Errorf("it has format version %d, but this program reads version %d", version, formatVersion)
		}
		if !bytes.HasPrefix(data, header) {
			return nil, 0, fmt.Errorf("it does not start with %q", bytes.TrimSpace(header))
		}
		data, offset = data[recordBytes:], recordBytes
	}
	floors = make([]floor, 0, len(data)/recordBytes)
	for end = offset; len(data) >= recordBytes; data, offset = data[recordBytes:], offset+recordBytes {
		r := [recordBytes]byte(data)
		if r == [recordBytes]byte{} {
			continue
		}
		if crc32.Checksum(data[:checkedBytes], castagnoli) != binary.BigEndian.Uint32(r[checkedBytes:]) {
			return nil, 0, fmt.Errorf("bad checksum at byte %d", offset)
		}
		if end == offset {
			term, seq := binary.BigEndian.Uint64(r[32:]), binary.BigEndian.Uint64(r[40:])
			floors = append(floors, floor{proof.BlockID(r[:32]), proof.Revision{Term: proof.Term(term), Seq: seq}})
			end += recordBytes
		} else if binary.BigEndian.Uint64(r[48:]) > uint64(end) {
			// A later batch was written, so the one with the hole had been synced.
			return nil, 0, fmt.Errorf("records are missing at byte %d", end)
		}
	}
	return floors, end, nil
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
	return nil
}

// wasteful reports whether the log is over twice the size that live floors need.
func (l *log) wasteful(live int) bool { return l.end/recordBytes > int64(2*live+slackRecords) }

// rewrite replaces the file with one that has a record for each floor.
func (l *log) rewrite(floors map[proof.BlockID]proof.Revision) error {
	data := append(make([]byte, 0, (1+len(floors))*recordBytes), header...)
	for block, revision := range floors {
		// This write cannot tear, so each record is its own batch and any hole is damage.
		data = appendRecord(data, floor{block, revision}, int64(len(data)))
	}
	return durable.WriteFile(l.path, data, 0o600)
}
