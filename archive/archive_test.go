package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func noise(n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func write(t testing.TB, path string, data []byte) {
	t.Helper()
	check(t, os.MkdirAll(filepath.Dir(path), 0o755))
	check(t, os.WriteFile(path, data, 0o644))
}

// tree makes a folder with one of everything.
func tree(t testing.TB) string {
	dir := t.TempDir()
	write(t, dir+"/large", noise(3<<20))
	write(t, dir+"/empty", nil)
	write(t, dir+"/deep/er/run", []byte("#!/bin/sh\n"))
	write(t, dir+"/deep/odd \xff\n..name", []byte("odd"))
	check(t, os.Chmod(dir+"/deep/er/run", 0o751))
	check(t, os.Chtimes(dir+"/empty", time.Time{}, time.Date(1969, 7, 20, 0, 0, 0, 0, time.UTC)))
	check(t, os.Mkdir(dir+"/hollow", 0o750))
	check(t, os.Symlink("/etc/passwd", dir+"/link"))
	return dir
}

// snapshot describes all that a restore should bring back.
func snapshot(t *testing.T, dir string) map[string]string {
	seen := make(map[string]string)
	check(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == dir {
			return err
		}
		about, notLink := os.Readlink(path)
		if notLink != nil {
			data, _ := os.ReadFile(path)
			about = fmt.Sprint(info.Mode(), info.ModTime().UnixNano(), proof.ContentRoot(data))
		}
		seen[strings.TrimPrefix(path, dir)] = about
		return nil
	}))
	return seen
}

// add returns the folder, and how many bytes were uploaded.
func add(t testing.TB, a *Archive, path, name string) (*Folder, int64) {
	t.Helper()
	var progress Progress
	f, err := a.Add(t.Context(), path, name, AddOptions{Progress: &progress})
	check(t, err)
	if done, total := progress.Done.Load(), progress.Total.Load(); done != total || total != f.Bytes {
		t.Errorf("progress ended at %d of %d, for %d bytes", done, total, f.Bytes)
	}
	return f, progress.Moved.Load()
}

// contentAt returns the pack or blob that holds a file.
func contentAt(t *testing.T, f *Folder, path string) blob {
	e, err := f.Lookup(t.Context(), path)
	check(t, err)
	return e.content
}

func expectRestores(t *testing.T, f *Folder, want map[string]string) {
	t.Helper()
	out := t.TempDir()
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	if got := snapshot(t, out); !maps.Equal(got, want) {
		t.Errorf("restored\n%q\nwant\n%q", got, want)
	}
}

func TestEveryRevisionComesBackExactly(t *testing.T) {
	a, _ := newArchive()
	dir := tree(t)
	before := snapshot(t, dir)
	first, _ := add(t, a, dir, "tree")
	write(t, dir+"/deep/new", []byte("new"))
	check(t, os.Remove(dir+"/large"))
	add(t, a, dir, "tree")

	for revision, want := range map[proof.Revision]map[string]string{first.Block.Revision: before, {}: snapshot(t, dir)} {
		f, err := a.Open(t.Context(), "tree", client.GetOptions{Revision: revision})
		check(t, err)
		expectRestores(t, f, want)
	}
}

func TestOnlyWhatChangedIsUploaded(t *testing.T) {
	a, m := newArchive()
	path, data := filepath.Join(t.TempDir(), "file"), noise(12<<20)
	write(t, path, data)
	first, _ := add(t, a, path, "file")
	puts := m.puts
	if again, _ := add(t, a, path, "file"); m.puts != puts || again.Block.Revision != first.Block.Revision {
		t.Errorf("adding the same file again took %d writes", m.puts-puts)
	}
	write(t, path, slices.Insert(data, 1<<20, 'x'))
	if _, moved := add(t, a, path, "file"); moved == 0 || moved > 2<<20 {
		t.Errorf("inserting one byte uploaded %d", moved)
	}
}

func TestInterruptedAddShowsNothingAndResumes(t *testing.T) {
	a, m := newArchive()
	dir := tree(t)
	broken := errors.New("interrupted")
	m.failPut = func(n int) error {
		if n > 3 {
			return broken
		}
		return nil
	}
	var first Progress
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{Progress: &first}); !errors.Is(err, broken) {
		t.Fatalf("got %v, want the interruption", err)
	}
	if _, err := a.Open(t.Context(), "tree", client.GetOptions{}); !errors.Is(err, client.ErrAbsent) {
		t.Fatalf("a folder with missing chunks was published: %v", err)
	}
	m.failPut = nil
	f, moved := add(t, a, dir, "tree")
	if want := f.Bytes - first.Moved.Load(); moved != want {
		t.Errorf("resuming uploaded %d bytes, want %d", moved, want)
	}
	expectRestores(t, f, snapshot(t, dir))
}

func TestAddOutlastsAPassingRefusal(t *testing.T) {
	a, m := newArchive()
	m.failPut = func(n int) error { return map[int]error{1: client.ErrRefused, 2: client.ErrUnknown}[n] }
	add(t, a, tree(t), "tree")
}

func TestRestoreFetchesOnlyWhatIsWrong(t *testing.T) {
	a, _ := newArchive()
	dir, out := tree(t), t.TempDir()
	f, _ := add(t, a, dir, "tree")
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	run := out + "/deep/er/run"
	info, err := os.Stat(run)
	check(t, err)
	write(t, run, []byte("#!/bin/no\n"))
	check(t, os.Chtimes(run, time.Time{}, info.ModTime()))

	var progress Progress
	check(t, f.Restore(t.Context(), out, RestoreOptions{Overwrite: true, Progress: &progress}))
	if moved := progress.Moved.Load(); moved != info.Size() || !maps.Equal(snapshot(t, out), snapshot(t, dir)) {
		t.Errorf("fetched %d bytes, want %d and the same tree", moved, info.Size())
	}
}

func TestWritingOverAChunkSpoilsNothing(t *testing.T) {
	a, m := newArchive()
	dir := tree(t)
	f, _ := add(t, a, dir, "tree")
	_, err := m.Put(t.Context(), contentAt(t, f, "deep/er/run").names()[0], []byte("bad"), client.PutOptions{})
	check(t, err)
	expectRestores(t, f, snapshot(t, dir))
}

func TestMissingChunkLeavesNoPartOfAFile(t *testing.T) {
	a, m := newArchive()
	path, data := filepath.Join(t.TempDir(), "file"), noise(3<<20)
	write(t, path, data)
	f, _ := add(t, a, path, "file")
	m.lose(blob{ChunkID: ChunkID{f.space, proof.ContentRoot(data[:cut(data)])}})
	out := t.TempDir()
	if err := f.Restore(t.Context(), out, RestoreOptions{}); !errors.Is(err, client.ErrRefused) || len(unfinished(t, out)) > 0 {
		t.Fatalf("got %v and %v, want a refusal and no file", err, snapshot(t, out))
	}
}

func TestRestoreGoesThroughNoLinkInItsTarget(t *testing.T) {
	a, _ := newArchive()
	dir, out, outside := tree(t), t.TempDir(), t.TempDir()
	f, _ := add(t, a, dir, "tree")
	write(t, outside+"/precious", []byte("precious"))
	check(t, os.Symlink(outside, out+"/deep"))
	check(t, os.Symlink(outside+"/precious", out+"/large"))
	check(t, os.Link(outside+"/precious", out+"/empty"))
	before := snapshot(t, outside)
	check(t, f.Restore(t.Context(), out, RestoreOptions{Overwrite: true}))
	if !maps.Equal(snapshot(t, outside), before) || !maps.Equal(snapshot(t, out), snapshot(t, dir)) {
		t.Errorf("outside: %q\ninside: %q", snapshot(t, outside), snapshot(t, out))
	}
}

func TestHostileListingWritesNothingOutside(t *testing.T) {
	a, m := newArchive()
	listing := func(entries ...Entry) blob { return m.plantListing(t, entries...) }
	parent := t.TempDir()
	planted := listing(Entry{Path: "planted"})
	for name, top := range map[string]blob{
		"dots":             listing(Entry{Path: "..", Kind: Dir, content: planted}),
		"slash":            listing(Entry{Path: "../planted"}),
		"absolute":         listing(Entry{Path: parent + "/planted"}),
		"link then folder": listing(Entry{Path: "a", Kind: Link, Target: ".."}, Entry{Path: "a", Kind: Dir, content: planted}),
		"through a link":   listing(Entry{Path: "a", Kind: Link, Target: ".."}, Entry{Path: "a/planted"}),
		"setuid":           listing(Entry{Path: "a", Perm: fs.ModeSetuid | 0o755}),
	} {
		f := &Folder{Manifest: Manifest{Counts: Counts{Files: 1, FoldersAndLinks: 2}, top: top}, archive: a}
		if err := f.Restore(t.Context(), parent+"/out", RestoreOptions{}); !errors.Is(err, ErrFormat) {
			t.Errorf("%s: got %v, want ErrFormat", name, err)
		}
		if _, err := os.Lstat(parent + "/planted"); err == nil {
			t.Fatalf("%s: wrote outside", name)
		}
	}
}

func TestFoldersListsEveryRacingAdd(t *testing.T) {
	a, _ := newArchive()
	dir, want := t.TempDir(), strings.Fields("a b c d e f")
	var wg sync.WaitGroup
	for _, name := range want {
		wg.Go(func() {
			if _, err := a.Add(t.Context(), dir, name, AddOptions{}); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	folders, _, err := a.Folders(t.Context())
	check(t, err)
	if !slices.EqualFunc(folders, want, func(f *Folder, name string) bool { return f.Name == name }) {
		t.Errorf("listed %d folders, want %v", len(folders), want)
	}
}

// Chunks of one byte reach the depths that a terabyte would.
func TestDeepBlobReadsFromAnyOffset(t *testing.T) {
	for _, size := range []int{1, fanOut, fanOut + 1, fanOut*fanOut + 1} {
		chunks := make(chunkMap)
		w := blobWriter{save: chunks.save}
		var leaves [256]blob
		for i := range leaves {
			leaves[i], _ = w.save([]byte{byte(i)}, true)
		}
		data := noise(size)
		for _, b := range data {
			check(t, w.push(0, leaves[b]))
		}
		whole, err := w.finish()
		check(t, err)
		for _, offset := range []int{max(size-1500, 0), 0, size / 2} {
			got, err := collect(chunks.source().read(whole, int64(offset), int64(min(offset+2000, size))))
			if want := data[offset:min(offset+2000, size)]; err != nil || !bytes.Equal(got, want) {
				t.Errorf("size %d, offset %d: wrong bytes, %v", size, offset, err)
			}
		}
	}
}

func receipt(t testing.TB, f *Folder) []byte {
	var b bytes.Buffer
	check(t, f.WriteReceipt(t.Context(), &b))
	return b.Bytes()
}

func TestReceiptHoldsForTheSameFilesOnly(t *testing.T) {
	a, m := newArchive()
	f, _ := add(t, a, tree(t), "tree")
	file, flipped := receipt(t, f), noise(3<<20)
	flipped[2<<20] ^= 1
	for name, c := range map[string]struct {
		change func(dir string) error
		want   error
	}{
		"other mode":   {func(dir string) error { return os.Chmod(dir+"/large", 0o400) }, nil},
		"flipped bit":  {func(dir string) error { return os.WriteFile(dir+"/large", flipped, 0) }, ErrMismatch},
		"longer file":  {func(dir string) error { return os.Truncate(dir+"/empty", 1) }, ErrMismatch},
		"renamed file": {func(dir string) error { return os.Rename(dir+"/empty", dir+"/void") }, ErrMismatch},
		"extra file":   {func(dir string) error { return os.WriteFile(dir+"/hollow/x", nil, 0o600) }, ErrMismatch},
		"other link": {
			func(dir string) error { return errors.Join(os.Remove(dir+"/link"), os.Symlink("x", dir+"/link")) }, ErrMismatch,
		},
	} {
		dir := tree(t)
		check(t, c.change(dir))
		if _, err := VerifyReceipt(bytes.NewReader(file), dir, m.Verifier(), m.Now); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestEveryByteOfAReceiptCounts(t *testing.T) {
	a, m := newArchive()
	f, _ := add(t, a, tree(t), "tree")
	file, v := receipt(t, f), m.Verifier()
	for i := range file {
		flipped := bytes.Clone(file)
		flipped[i] ^= 1
		for _, bad := range [][]byte{flipped, file[:i], append(bytes.Clone(file), 0)} {
			if _, err := VerifyReceipt(bytes.NewReader(bad), "", v, m.Now); !errors.Is(err, proof.ErrInvalid) {
				t.Fatalf("damage at byte %d: got %v, want ErrInvalid", i, err)
			}
		}
	}
}

func FuzzReceipt(f *testing.F) {
	a, m := newArchive()
	folder, _ := add(f, a, tree(f), "tree")
	f.Add(receipt(f, folder))
	v := m.Verifier()
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, err := VerifyReceipt(bytes.NewReader(file), "", v, m.Now); err != nil && !errors.Is(err, proof.ErrInvalid) {
			t.Fatal(err)
		}
	})
}

// A writer can sign anything, so these decoders face more than a receipt's fuzzer can reach.
func FuzzChunk(f *testing.F) {
	for _, v := range vectors(f) {
		f.Add(v.Manifest)
		for _, chunk := range v.Chunks {
			f.Add(chunk)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parseList(data, blob{size: 10, depth: 1})
		parseList(data, blob{size: 10, depth: 1, ChunkID: ChunkID{Space: testSpace}})
		local := func(e Entry) error {
			if !filepath.IsLocal(e.Path) || filepath.Clean(e.Path) != e.Path {
				t.Fatalf("accepted the path %q", e.Path)
			}
			return nil
		}
		s := source{fetch: func(blob) ([]byte, error) { return data, nil }}
		if m, err := ParseManifest(data); err == nil && m.root != nil {
			walk{source: s, visit: local}.below(&m, m.Top())
		}
		for e, err := range s.listing(Entry{content: blob{size: int64(len(data))}}) {
			if err == nil {
				local(e)
			}
		}
	})
}

func BenchmarkCut(b *testing.B) {
	data := noise(64 << 20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		for rest := data; len(rest) > 0; {
			rest = rest[cut(rest):]
		}
	}
}

// An add that was cut short can leave a chunk's proof with nobody but a liar.
func TestAChunkThatIsProvenButNotKeptIsSentAgain(t *testing.T) {
	a, m := newArchive()
	dir, data := t.TempDir(), noise(1000)
	write(t, dir+"/file", data)
	f, _ := add(t, a, dir, "tree")
	m.revisions[contentAt(t, f, "file").names()[0]][0].Kept = false
	if _, moved := add(t, a, dir, "tree"); moved != int64(len(data)) {
		t.Errorf("uploaded %d bytes of %d", moved, len(data))
	}
}
