package floors

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

// slackRecords in the tail take about a millisecond to read, and are never worth a rewrite.
const slackRecords = 4096

// tailStart returns where the sorted records end.
func (l *log) tailStart() int64 { return (1 + l.sorted) * recordBytes }

// overgrown reports whether it is time to sort the tail into the rest. Opening reads the tail, and a
// rewrite copies everything, so a tail that follows the square root of the whole keeps both cheap.
func (l *log) overgrown() bool {
	return (l.end-l.tailStart())/recordBytes > slackRecords+8*int64(math.Sqrt(float64(l.sorted)))
}

// search returns a block's floor among the sorted records, which never change. It needs no lock.
func (l *log) search(block proof.BlockID) (proof.Revision, error) {
	var record [recordBytes]byte
	for low, high := int64(0), l.sorted; low < high; {
		middle := low + (high-low)/2
		offset := (1 + middle) * recordBytes
		if _, err := l.file.ReadAt(record[:], offset); err != nil {
			return proof.Revision{}, fmt.Errorf("read %s: %w", l.path, err)
		}
		fl, err := parseRecord(record[:], offset)
		if err != nil {
			return proof.Revision{}, l.damaged(err)
		}
		switch bytes.Compare(fl.block[:], block[:]) {
		case 0:
			return fl.revision, nil
		case -1:
			low = middle + 1
		default:
			high = middle
		}
	}
	return proof.Revision{}, nil
}

// rewrite replaces the file with one that has the floors of the tail among its sorted records.
func (l *log) rewrite(tail []floor) error {
	slices.SortFunc(tail, func(a, b floor) int { return bytes.Compare(a.block[:], b.block[:]) })
	return durable.WriteWith(l.path, 0o600, func(file io.WriterAt) error {
		out := bufio.NewWriterSize(io.NewOffsetWriter(file, recordBytes), 1<<20) // keeps its first error for Flush
		var count int64
		var held *floor // until it is known to be the highest for its block
		var latest floor
		release := func() {
			if held != nil {
				count++
				out.Write(appendRecord(out.AvailableBuffer(), *held, count*recordBytes))
			}
		}
		put := func(fl floor) {
			if held == nil || fl.block != held.block {
				release()
			} else if !fl.revision.After(held.revision) {
				return
			}
			latest, held = fl, &latest
		}

		in := bufio.NewReaderSize(io.NewSectionReader(l.file, recordBytes, l.sorted*recordBytes), 1<<20)
		record := make([]byte, recordBytes)
		for i := range l.sorted {
			if _, err := io.ReadFull(in, record); err != nil {
				return err
			}
			old, err := parseRecord(record, (1+i)*recordBytes)
			if err != nil {
				return l.damaged(err)
			}
			for ; len(tail) > 0 && bytes.Compare(tail[0].block[:], old.block[:]) <= 0; tail = tail[1:] {
				put(tail[0])
			}
			put(old)
		}
		for _, fl := range tail {
			put(fl)
		}
		release()
		if err := out.Flush(); err != nil {
			return err
		}
		_, err := file.WriteAt(headerOf(count), 0)
		return err
	})
}
