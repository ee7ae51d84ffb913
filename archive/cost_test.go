package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// wideTree makes a folder whose index has several pages.
func wideTree(t *testing.T) string {
	dir := t.TempDir()
	for i := range 300 {
		write(t, fmt.Sprintf("%s/sub/%03d", dir, i), fmt.Append(nil, "file ", i))
	}
	return dir
}

// build writes a tree of one folder for each hundred files, without a disk.
func build(t *testing.T, save sink, files int, content func(i int) []byte) *Manifest {
	w := newTreeWriter(save)
	for i := 0; i < files; i += 100 {
		check(t, w.add(&Entry{Path: fmt.Sprintf("%05d", i/100), Kind: Dir}, nil))
	}
	for i := range files {
		check(t, w.add(&Entry{Path: fmt.Sprintf("%05d/%02d", i/100, i%100)}, bytes.NewReader(content(i))))
	}
	root, err := w.finish()
	check(t, err)
	return &Manifest{Counts: w.Counts, space: testSpace, root: root}
}

func TestChangingOneSmallFileUploadsUnderTwoMiB(t *testing.T) {
	const files = 2000
	random, known, uploaded := noise(files*20_000), make(map[proof.Hash]bool), 0
	save := func(chunk []byte, _ bool) (blob, error) {
		b := blob{size: int64(len(chunk)), ChunkID: ChunkID{testSpace, proof.ContentRoot(chunk)}}
		if !known[b.Hash] {
			known[b.Hash], uploaded = true, uploaded+len(chunk)
		}
		return b, nil
	}
	for changed := -1; changed < files; changed += 400 {
		uploaded = 0
		m := build(t, save, files, func(i int) []byte {
			if i == changed {
				return random[1:60_000]
			}
			return random[i*20_000:][:i*7919%20_000]
		})
		if uploaded += len(m.encode()); changed >= 0 && uploaded > 2<<20 {
			t.Errorf("changing file %d uploaded %d bytes", changed, uploaded)
		}
	}
	if len(known) > files/10 {
		t.Errorf("%d files took %d chunks", files, len(known))
	}
}

func TestAFileAmongManyTakesOnePageOfEachLevel(t *testing.T) {
	const files = 100_000
	chunks := make(chunkMap)
	a, m := newArchive()
	f := m.plantFolder(t, a, build(t, chunks.save, files, func(i int) []byte { return fmt.Append(nil, i) }).encode(), nil)
	for _, i := range []int{0, 54321, files - 1} {
		c := &counter{chunks: chunks}
		a.chunks = c
		e, err := f.Lookup(t.Context(), fmt.Sprintf("%05d/%02d", i/100, i%100))
		check(t, err)
		if got, err := collect(f.Read(t.Context(), e, 0, e.Size)); string(got) != fmt.Sprint(i) || c.gets != 3 {
			t.Errorf("file %d: got %q and %v from %d chunks, want two pages and a pack", i, got, err, c.gets)
		}
	}
	for _, path := range []string{"00000/100", "00000/00/below", "zzz", "00000\x00\x0000", "00000/.."} {
		if _, err := f.Lookup(t.Context(), path); !errors.Is(err, client.ErrAbsent) {
			t.Errorf("%q: got %v, want ErrAbsent", path, err)
		}
	}
	seen := 0
	check(t, walk{source: chunks.source(), visit: func(Entry) error { seen++; return nil }}.below(&f.Manifest, f.Top()))
	if seen != files+files/100 {
		t.Errorf("a walk saw %d entries", seen)
	}
}

// A counter serves chunks to one reader at a time, and counts its requests.
type counter struct {
	outage
	chunks         chunkMap
	gets, ofCohort int
}

func (c *counter) Collection() proof.Key { return proof.Key{} }

func (c *counter) Get(_ context.Context, name string, o client.GetOptions) (*client.Block, error) {
	id, err := ParseChunkID(strings.TrimPrefix(name, reservedPrefix+"chunk/"))
	b := &client.Block{Data: c.chunks[id], Proof: new(proof.Proof)}
	b.Proof.Proposal.Content = id.Hash
	if c.gets++; !o.AnyHolder {
		c.ofCohort++
	}
	return b, err
}

func TestChunksAreReadFromOneHolderAndASampleFromAll(t *testing.T) {
	a, _ := newArchive()
	c := &counter{chunks: make(chunkMap)}
	a.chunks = c
	for range 100 * sampleEvery {
		_, err := a.Chunk(t.Context(), c.chunks.put("chunk").ChunkID)
		check(t, err)
	}
	if c.ofCohort < 30 || c.ofCohort > 200 {
		t.Errorf("%d of %d reads asked the whole cohort", c.ofCohort, c.gets)
	}
}

func TestListShowsOneFolderAndPathRestoresOne(t *testing.T) {
	a, _ := newArchive()
	dir, out := wideTree(t), t.TempDir()
	for _, path := range []string{"sub/deep/file", "sub/deep.txt", "sub b/file", "top"} {
		write(t, dir+"/"+path, []byte(path))
	}
	f, _ := add(t, a, dir, "tree")
	for path, want := range map[string]int{"": 3, "sub": 302, "sub/deep": 1} {
		e, err := f.Lookup(t.Context(), path)
		check(t, err)
		if got := len(maps.Collect(f.List(t.Context(), e))); got != want {
			t.Errorf("%q lists %d entries, want %d", path, got, want)
		}
	}
	for _, path := range []string{"sub/deep/", "./sub/150"} {
		check(t, f.Restore(t.Context(), out, RestoreOptions{Path: path}))
	}
	want := snapshot(t, dir)
	maps.DeleteFunc(want, func(path, _ string) bool {
		return !slices.Contains([]string{"/sub", "/sub/deep", "/sub/deep/file", "/sub/150"}, path)
	})
	if got := snapshot(t, out); !maps.Equal(got, want) {
		t.Errorf("restored\n%q\nwant\n%q", got, want)
	}
}

func TestARangeFetchesOnlyItsChunks(t *testing.T) {
	a, m := newArchive()
	dir, data := t.TempDir(), noise(8<<20)
	write(t, dir+"/film", data)
	f, _ := add(t, a, dir, "tree")
	e, err := f.Lookup(t.Context(), "film")
	check(t, err)
	got, err := collect(f.Read(t.Context(), e, 5<<20, 5<<20+100))
	if err != nil || !bytes.Equal(got, data[5<<20:][:100]) || m.fetched > proof.MaxBlockBytes {
		t.Errorf("fetched %d bytes for 100: %v", m.fetched, err)
	}
}

func TestTextIsStoredCompressedAndAnotherCompressorsWillDo(t *testing.T) {
	a, m := newArchive()
	dir, text := t.TempDir(), bytes.Repeat([]byte("Dear Ada, "), 20_000)
	write(t, dir+"/letter", text)
	f, _ := add(t, a, dir, "tree")
	if m.stored > len(text)/10 {
		t.Errorf("stored %d bytes for %d", m.stored, len(text))
	}
	name := contentAt(t, f, "letter").names()[0]
	for stored, want := range map[string]int{string(text): 0, "junk": len(text)} {
		_, err := m.Put(t.Context(), name, []byte(stored), client.PutOptions{})
		check(t, err)
		if _, moved := add(t, a, dir, "tree"); moved != int64(want) {
			t.Errorf("over %.10q it uploaded %d bytes, want %d", stored, moved, want)
		}
	}
}

func TestAChunkNeverExpandsBeyondABlock(t *testing.T) {
	plain := make([]byte, proof.MaxBlockBytes+1)
	for name, bomb := range map[string][]byte{
		"one frame":  encoder().EncodeAll(plain, nil),
		"two frames": encoder().EncodeAll(plain[1:], encoder().EncodeAll(plain[:1], nil)),
	} {
		if _, ok := expand(bomb, proof.ContentRoot(bomb), proof.ContentRoot(plain)); ok {
			t.Errorf("%s: it was accepted", name)
		}
	}
}

func TestFoldersShareNoChunksAndANameAlwaysLeadsToItsSpace(t *testing.T) {
	a, m := newArchive()
	dir := t.TempDir()
	write(t, dir+"/file", []byte("same"))
	one, _ := add(t, a, dir, "one")
	two, _ := add(t, a, dir, "two")
	_, err := m.Put(t.Context(), "one", nil, client.PutOptions{})
	check(t, err)
	again, err := a.Add(t.Context(), dir, "one", AddOptions{Replace: true})
	check(t, err)
	if one.space == two.space || one.space != again.space {
		t.Errorf("the spaces are %x, %x and %x", one.space, two.space, again.space)
	}
}

// A stall is a collection in which the first name of every other chunk is in a cohort that never answers.
type stall struct{ collection }

func (stall) wait(ctx context.Context, name string) error {
	if id, err := ParseChunkID(strings.TrimPrefix(name, reservedPrefix+"chunk/")); err != nil || id.Hash[0]%2 == 0 {
		return nil
	}
	select {
	case <-ctx.Done():
	case <-time.After(client.DefaultTimeout):
	}
	return client.ErrRefused
}

func (s stall) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	if err := s.wait(ctx, name); err != nil {
		return nil, err
	}
	return s.collection.Get(ctx, name, o)
}

func (s stall) Put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	if err := s.wait(ctx, name); err != nil {
		return nil, err
	}
	return s.collection.Put(ctx, name, data, o)
}

func TestAStalledCohortStallsNeitherAddNorRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, m := newArchive()
		a.chunks, a.timeout = stall{m}, 0
		dir, start := tree(t), time.Now()
		var progress Progress
		f, err := a.Add(t.Context(), dir, "tree", AddOptions{Progress: &progress})
		check(t, err)
		expectRestores(t, f, snapshot(t, dir))
		if took := time.Since(start); took >= client.DefaultTimeout || progress.Diverted.Load() == 0 {
			t.Errorf("it took %v, and diverted %d chunks", took, progress.Diverted.Load())
		}
	})
}

func TestATransferThatWaitsBehindMovingOnesIsNotLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pace
		line, hedged := make(chan struct{}, 1), make(chan int)
		for range 20 {
			go func() {
				_, salt, _ := hedge(t.Context(), &p, []string{"a", "b"}, func(_ context.Context, salt int, _ string, alive func()) (bool, error) {
					if salt > 0 {
						return true, nil
					}
					line <- struct{}{}
					defer func() { <-line }()
					for range 16 {
						time.Sleep(500 * time.Millisecond)
						alive()
					}
					return true, nil
				})
				hedged <- salt
			}()
		}
		for range 20 {
			if <-hedged > 0 {
				t.Error("a transfer was sent elsewhere")
			}
		}
	})
}

func TestReadersShareAFetchAndOutliveTheOneWhoBeganIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := NewCache(1 << 20)
		var fetches atomic.Int64
		read := func(ctx context.Context) ([]byte, error) {
			return cache.load(ctx, cacheKey{}, func() ([]byte, error) {
				fetches.Add(1)
				time.Sleep(time.Second)
				return []byte("chunk"), ctx.Err()
			})
		}
		leaving, leave := context.WithCancel(t.Context())
		go read(leaving)
		synctest.Wait()
		var readers sync.WaitGroup
		for range 10 {
			readers.Go(func() {
				if got, err := read(t.Context()); err != nil || string(got) != "chunk" {
					t.Errorf("got %q, %v", got, err)
				}
			})
		}
		synctest.Wait()
		leave()
		readers.Wait()
		if read(t.Context()); fetches.Load() != 2 {
			t.Errorf("it was fetched %d times", fetches.Load())
		}
	})
}

// far is a collection whose reads take a round trip of 50 ms.
type far struct{ collection }

func (f far) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	time.Sleep(50 * time.Millisecond)
	return f.collection.Get(ctx, name, o)
}

func TestListingsInTheFirstFormatAreFetchedSideBySideAndOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, m := newArchive()
		var dirs []Entry
		for i := range 50 {
			name := fmt.Sprintf("%02d", i)
			dirs = append(dirs, Entry{Path: name, Kind: Dir, content: m.plantListing(t, Entry{Path: name, Kind: Link})})
		}
		f, start := m.plantFolder(t, a, inFirstFormat(&Manifest{top: m.plantListing(t, dirs...)}), nil), time.Now()
		a.chunks = far{m}
		check(t, f.Walk(t.Context(), func(Entry) error { return nil }))
		if took := time.Since(start); took != 100*time.Millisecond {
			t.Errorf("two levels of listings took %v", took)
		}
	})
}
