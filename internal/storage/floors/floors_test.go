package floors

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

func block(i int) proof.BlockID   { return proof.BlockID{byte(i), byte(i >> 8), byte(i >> 16)} }
func rev(seq int) proof.Revision  { return proof.Revision{Term: 1, Seq: uint64(seq)} }
func newPath(t testing.TB) string { return filepath.Join(t.TempDir(), "floors") }

func open(t testing.TB, path string) *Floors {
	t.Helper()
	f, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return f
}

func raise(t testing.TB, f *Floors, b, seq int) {
	t.Helper()
	if err := f.Raise(block(b), rev(seq)); err != nil {
		t.Error(err)
	}
}

func expect(t *testing.T, f *Floors, b int, want proof.Revision) {
	t.Helper()
	if got, err := f.Get(block(b)); got != want || err != nil {
		t.Errorf("floor of block %d is %v, %v; want %v", b, got, err, want)
	}
}

// logOf returns a log in which each batch raises the given blocks to rev(1).
func logOf(batches ...[]int) []byte {
	data := headerOf(0)
	for _, blocks := range batches {
		offset := int64(len(data))
		for _, b := range blocks {
			data = appendRecord(data, floor{block(b), rev(1)}, offset)
		}
	}
	return data
}

func fileOf(t testing.TB, data []byte) string {
	path := newPath(t)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFloorsOnlyRiseAndSurviveRestart(t *testing.T) {
	path := newPath(t)
	for _, f := range []*Floors{InMemory(), open(t, path)} {
		raise(t, f, 1, 5)
		raise(t, f, 1, 3)
		expect(t, f, 1, rev(5))
		expect(t, f, 2, proof.Revision{})
	}
	expect(t, open(t, path), 1, rev(5))
}

func TestRaiseToDurableFloorNeedsNoFile(t *testing.T) {
	f := open(t, newPath(t))
	raise(t, f, 1, 5)
	f.Close()
	raise(t, f, 1, 5)
	if f.Raise(block(1), rev(6)) == nil {
		t.Error("raised a floor without a file")
	}
	expect(t, f, 1, rev(5))
}

// Locks belong to an open file, so two handles behave as two processes do.
func TestSharersSeeEachOthersRaisesThroughCompaction(t *testing.T) {
	const blocks, rounds = 200, 60
	path := newPath(t)
	sharers := []*Floors{open(t, path), open(t, path)}
	var wg sync.WaitGroup
	for b := range blocks {
		wg.Go(func() {
			for seq := 1; seq <= rounds; seq++ {
				raise(t, sharers[seq%2], b, seq)
				expect(t, sharers[1-seq%2], b, rev(seq))
			}
		})
	}
	wg.Wait()
	f := open(t, path)
	for b := range blocks {
		expect(t, f, b, rev(rounds))
	}
	if limit := int64(3*blocks+slackRecords) * recordBytes; f.log.end > limit {
		t.Errorf("log has %d bytes, want at most %d", f.log.end, limit)
	}
}

func TestTornWriteLosesOnlyItself(t *testing.T) {
	whole := logOf([]int{1}, []int{2, 3})
	holed := slices.Clone(whole)
	clear(holed[2*recordBytes:][:recordBytes])
	padded := append(slices.Clone(holed), make([]byte, pageBytes-len(holed))...)
	for _, data := range [][]byte{whole[:2*recordBytes+9], holed, holed[:3*recordBytes], padded} {
		path := fileOf(t, data)
		raise(t, open(t, path), 4, 1)
		f := open(t, path)
		expect(t, f, 1, rev(1))
		expect(t, f, 2, proof.Revision{})
		expect(t, f, 3, proof.Revision{})
		expect(t, f, 4, rev(1))
	}
}

func TestAFileThatIsCutWithinItsTailIsRefused(t *testing.T) {
	for _, path := range []string{newPath(t), oldHome(t, slackRecords+1)} {
		f := open(t, path)
		for b := range 3 {
			raise(t, f, b, 2)
		}
		whole, _ := os.ReadFile(path)
		for at := f.log.tailStart(); at < f.log.end; at += recordBytes {
			zeroed := slices.Clone(whole)
			clear(zeroed[at:])
			for _, data := range [][]byte{whole[:at], whole[:at+9], zeroed} {
				if _, err := Open(fileOf(t, data)); !errors.Is(err, ErrDamaged) {
					t.Errorf("with nothing after byte %d of %d: %v", at, f.log.end, err)
				}
			}
		}
		expect(t, open(t, fileOf(t, whole)), 2, rev(2))
	}
}

func TestDamageIsRefused(t *testing.T) {
	whole := logOf([]int{1}, []int{2})
	holed := slices.Clone(whole)
	clear(holed[recordBytes:][:recordBytes])
	cases := [][]byte{nil, holed}
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 4
		cases = append(cases, flipped)
	}
	for _, data := range cases {
		if _, err := Open(fileOf(t, data)); !errors.Is(err, ErrDamaged) {
			t.Fatalf("got %v, want ErrDamaged for %x", err, data)
		}
	}
}

// oldHome returns the path of a log in version 1 with a floor for each even block.
func oldHome(t testing.TB, floors int) string {
	blocks := make([]int, floors)
	for i := range blocks {
		blocks[i] = 2 * i
	}
	return fileOf(t, logOf(blocks))
}

func TestManyFloorsAreSearchedOnDiskAndNoneIsForgotten(t *testing.T) {
	const floors = 3 * slackRecords
	path := oldHome(t, floors)
	raise(t, open(t, path), 2, 7)
	f := open(t, path)
	if len(f.durable) != 1 {
		t.Errorf("opening read %d floors", len(f.durable))
	}
	var wg sync.WaitGroup
	for b := range floors {
		wg.Go(func() { raise(t, f, 3*b, 2) })
	}
	wg.Wait()
	raise(t, f, 1, 3)
	for b := range 3 * floors {
		var want proof.Revision
		switch {
		case b == 1 || b == 2:
			want = rev(4*b - 1)
		case b%3 == 0:
			want = rev(2)
		case b%2 == 0 && b < 2*floors:
			want = rev(1)
		}
		expect(t, f, b, want)
	}
}

func TestDamageAmongTheSortedIsRefusedWhenItIsMet(t *testing.T) {
	path := oldHome(t, slackRecords+1)
	open(t, path)
	whole, _ := os.ReadFile(path)
	holed := slices.Clone(whole)
	clear(holed[recordBytes:][:recordBytes])
	cases := [][]byte{holed, whole[:len(whole)-recordBytes]}
	for i := 0; i < 2*recordBytes; i += 3 {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		cases = append(cases, flipped)
	}
	for i, data := range cases {
		f, err := Open(fileOf(t, data))
		if err == nil {
			_, err = f.Get(block(0))
			f.Close()
		}
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("case %d: got %v, want ErrDamaged", i, err)
		}
	}
}

func BenchmarkOpenWithFiveMillion(b *testing.B) {
	path := oldHome(b, 5_000_000)
	open(b, path)
	for b.Loop() {
		f, err := Open(path)
		if err != nil {
			b.Fatal(err)
		}
		f.Get(block(1))
		f.Close()
	}
}

func FuzzParse(f *testing.F) {
	f.Add(logOf([]int{1}, []int{2, 3})[recordBytes:])
	f.Fuzz(func(t *testing.T, data []byte) {
		floors, end, err := parse(data, recordBytes)
		if err == nil && (end > recordBytes+int64(len(data)) || end != int64(1+len(floors))*recordBytes) {
			t.Fatalf("%d floors end at %d of %d", len(floors), end, len(data))
		}
	})
}

func BenchmarkGet(b *testing.B) {
	f := open(b, newPath(b))
	for b.Loop() {
		f.Get(block(1))
	}
}

func BenchmarkRaise(b *testing.B) {
	f := open(b, newPath(b))
	var next atomic.Int64
	b.SetParallelism(64)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			raise(b, f, int(next.Add(1)), 1)
		}
	})
}

func TestAProcessThatKeepsTheLockCostsOthersOnlyTheirPatience(t *testing.T) {
	path := newPath(t)
	paused := open(t, path)
	f, err := OpenWithin(path, 20*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := paused.log.lock(); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if err := f.Raise(block(0), rev(1)); !errors.Is(err, ErrLocked) {
			t.Fatalf("while the file is locked: %v", err)
		}
	}
	paused.log.unlock()
	<-f.log.abandoned
	raise(t, paused, 1, 1)
	raise(t, f, 0, 2)
	expect(t, f, 1, rev(1))
	expect(t, paused, 0, rev(2))
}
