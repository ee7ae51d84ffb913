// Package sampled remembers how far a check has come, so that one that is interrupted can resume.
//
// Its file is the time at which the check began, and then a short hash of each name. Nothing is synced,
// since a name that is forgotten is only checked again.
package sampled

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	recordBytes = 8
	// A check that has not gone on for so long is begun anew.
	maxPause = 7 * 24 * time.Hour
)

// A File is a set of names. It is safe for concurrent use.
type File struct {
	Began   time.Time // when the first of the runs that it remembers did
	Resumed int       // how many names the earlier runs have left

	mu    sync.Mutex
	file  *os.File
	names map[uint64]struct{}
}

// Open returns the set that is kept at a path, or a new one.
func Open(path string) (_ *File, err error) {
	f := &File{Began: time.Now(), names: make(map[uint64]struct{})}
	if info, err := os.Stat(path); err == nil && f.Began.Sub(info.ModTime()) > maxPause {
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	if f.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f.file)
	if err == nil && len(data)%recordBytes != 0 {
		data = data[:len(data)-len(data)%recordBytes]
		err = os.Truncate(path, int64(len(data)))
	}
	if err != nil {
		return nil, errors.Join(err, f.file.Close())
	} else if len(data) == 0 {
		f.write(uint64(f.Began.Unix()))
		return f, nil
	}
	f.Began = time.Unix(int64(binary.BigEndian.Uint32(data[4:])), 0)
	for record := range slices.Chunk(data[recordBytes:], recordBytes) {
		f.names[binary.BigEndian.Uint64(record)] = struct{}{}
	}
	f.Resumed = len(f.names)
	return f, nil
}

func hash(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

func (f *File) write(record uint64) { f.file.Write(binary.BigEndian.AppendUint64(nil, record)) }

// Has reports whether a name was added, in this run or an earlier one.
func (f *File) Has(name string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, has := f.names[hash(name)]
	return has
}

// Add adds a name.
func (f *File) Add(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.names[hash(name)] = struct{}{}
	f.write(hash(name))
}

// Close leaves the file for the next run.
func (f *File) Close() error { return f.file.Close() }

// Remove closes and deletes the file, once the check has ended.
func (f *File) Remove() error { return errors.Join(f.file.Close(), os.RemoveAll(f.file.Name())) }
