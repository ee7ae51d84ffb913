package seglog

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

const testMarker = 0x1122334455667788

// A tape is a folder with one segment.
type tape struct {
	data   []byte
	onSync func()
}

func (t *tape) List() ([]string, error)          { return []string{segmentName(1, testMarker)}, nil }
func (t *tape) Open(string) (File, int64, error) { return t, int64(len(t.data)), nil }
func (t *tape) Remove(string) error              { return errors.ErrUnsupported }
func (t *tape) Random() uint64                   { return testMarker }
func (t *tape) Close() error                     { return nil }
func (t *tape) Holds(int64) bool                 { return true }

func (t *tape) ReadAt(b []byte, offset int64) (int, error) {
	return bytes.NewReader(t.data).ReadAt(b, offset)
}

func (t *tape) WriteAt(b []byte, offset int64) (int, error) {
	t.data = append(t.data[:offset], b...)
	return len(b), nil
}

func (t *tape) Truncate(size int64) error {
	t.data = t.data[:size]
	return nil
}

func (t *tape) Sync() error {
	if t.onSync != nil {
		t.onSync()
	}
	return nil
}

// play opens the log on a tape, and returns its metadata, in capitals where the body is there.
func play(t testing.TB, on *tape) (l *Log, records string, losses int) {
	l, err := Open(on)
	if err != nil {
		t.Fatal(err)
	}
	losses, err = l.Replay(Position{}, func(_ Kind, meta []byte, at Place) error {
		if _, err := l.Read(at.Body, nil); err == nil {
			meta = bytes.ToUpper(meta)
		}
		records += string(meta)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return l, records, losses
}

func add(t testing.TB, l *Log, meta string, body []byte) Place {
	at, err := l.Append(1, []byte(meta), body)
	if err != nil {
		t.Error(err)
	}
	return at
}

func flush(t testing.TB, l *Log) {
	if err := l.Sync(); err != nil {
		t.Error(err)
	}
}

func TestOneDamagedByteCostsAtMostABodyAndMoreCostOneRecord(t *testing.T) {
	var original tape
	l, _, _ := play(t, &original)
	a := add(t, l, "a", []byte("first"))
	b := add(t, l, "b", slices.Clone(original.data)) // a block that holds a genuine record
	c := add(t, l, "c", make([]byte, 2*sectorBytes))
	last, starts := c.Body, []uint32{a.Meta.Offset - HeaderBytes, b.Meta.Offset - HeaderBytes, c.Meta.Offset - HeaderBytes}
	flush(t, l)
	for offset := range int(last.Offset + last.Length) {
		damaged := tape{data: slices.Clone(original.data)}
		damaged.data[offset] ^= 1 << (offset % 8)
		_, records, losses := play(t, &damaged)
		lostBody := slices.Contains([]string{"aBC", "AbC", "ABc"}, records) && losses == 0
		if !lostBody && (records != "ABC" || losses > 0) {
			t.Fatalf("after a flip at %d: records %q, %d losses", offset, records, losses)
		}
	}
	for i, start := range starts {
		for offset := range uint32(HeaderBytes - 1) {
			damaged := tape{data: slices.Clone(original.data)}
			damaged.data[start+offset] ^= 0x55
			damaged.data[start+offset+1] ^= 0xff
			if _, records, losses := play(t, &damaged); records != []string{"BC", "AC", "AB"}[i] || losses == 0 {
				t.Fatalf("after two bytes were damaged at %d: records %q, %d losses", start+offset, records, losses)
			}
		}
	}
}

func TestTwoDamagedBytesInTheMetadataCostTheRecordAndAreReported(t *testing.T) {
	var original tape
	l, _, _ := play(t, &original)
	meta := add(t, l, strings.Repeat("a", 200), nil).Meta
	add(t, l, "b", nil)
	flush(t, l)
	for offset := range meta.Length - 1 {
		damaged := tape{data: slices.Clone(original.data)}
		damaged.data[meta.Offset] ^= 0x55
		damaged.data[meta.Offset+1+offset] ^= 0xff
		if _, records, losses := play(t, &damaged); !strings.EqualFold(records, "b") || losses == 0 {
			t.Fatalf("after damage at 0 and %d: records %q, %d losses", 1+offset, records, losses)
		}
	}
}

func TestHoleAfterTheLastSyncIsATornTail(t *testing.T) {
	var torn tape
	l, _, _ := play(t, &torn)
	add(t, l, "a", []byte("synced"))
	flush(t, l)
	hole := add(t, l, "b", []byte("never reached the disk")).Body
	add(t, l, "c", []byte("overtook it"))
	clear(torn.data[hole.Offset:][:hole.Length])
	if _, records, losses := play(t, &torn); records != "A" || losses != 0 {
		t.Fatalf("records %q, %d losses", records, losses)
	}
}

func TestWritersWhoWaitShareOneSync(t *testing.T) {
	var slow tape
	l, _, _ := play(t, &slow)
	var syncs atomic.Int32
	var writers sync.WaitGroup
	slow.onSync = func() {
		if syncs.Add(1) == 1 {
			for range 10 {
				add(t, l, "late", nil)
				writers.Go(func() { flush(t, l) })
			}
		}
	}
	add(t, l, "first", nil)
	flush(t, l)
	writers.Wait()
	flush(t, l)
	if n := syncs.Load(); n != 2 {
		t.Fatalf("%d syncs, want 2", n)
	}
}

// A scratched tape has a sector that cannot be read.
type scratched struct{ *tape }

func (s scratched) Open(string) (File, int64, error) { return s, int64(len(s.data)), nil }

func (s scratched) ReadAt(b []byte, offset int64) (int, error) {
	if offset >= 2*sectorBytes || offset+int64(len(b)) <= sectorBytes {
		return s.tape.ReadAt(b, offset)
	}
	return copy(b, s.data[min(offset, sectorBytes):sectorBytes]), io.ErrUnexpectedEOF
}

func TestUnreadableSectorDoesNotStopAReplay(t *testing.T) {
	var disk tape
	l, _, _ := play(t, &disk)
	add(t, l, "a", bytes.Repeat([]byte{1}, 3*sectorBytes))
	add(t, l, "b", []byte("after"))
	flush(t, l)
	l, _ = Open(scratched{&disk})
	var held []bool
	losses, err := l.Replay(Position{}, func(_ Kind, _ []byte, at Place) error {
		held = append(held, !at.Body.IsZero())
		return nil
	})
	if !slices.Equal(held, []bool{false, true}) || losses != 0 || err != nil {
		t.Fatalf("bodies %v, %d losses, error %v", held, losses, err)
	}
}

func FuzzReplay(f *testing.F) {
	var seed tape
	l, _, _ := play(f, &seed)
	add(f, l, "a", []byte("synced"))
	flush(f, l)
	add(f, l, "b", nil)
	f.Add(seed.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzed := tape{data: slices.Clone(data)}
		l, before, _ := play(t, &fuzzed)
		add(t, l, "z", []byte("new"))
		if _, after, _ := play(t, &fuzzed); after != before+"Z" {
			t.Fatalf("replayed %q, and after one more record %q", before, after)
		}
	})
}

// The seal that shows the records to be synced is as unreadable as they are.
func TestUnreadableTailIsALossAndIsNotCutOff(t *testing.T) {
	var disk tape
	l, _, _ := play(t, &disk)
	add(t, l, "a", make([]byte, sectorBytes-HeaderBytes-1))
	add(t, l, "b", []byte("in the second sector"))
	flush(t, l)
	l, _ = Open(scratched{&disk})
	if losses, err := l.Replay(Position{}, func(Kind, []byte, Place) error { return nil }); losses == 0 || err != nil {
		t.Errorf("%d losses, error %v", losses, err)
	}
	if _, records, _ := play(t, &disk); records != "AB" {
		t.Errorf("once the sector can be read again, the records are %q", records)
	}
}
