package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

// plant stores a chunk of the first format, as any writer could.
func (m *memory) plant(t *testing.T, data []byte) blob {
	b := blob{size: int64(len(data)), ChunkID: ChunkID{Hash: proof.ContentRoot(data)}}
	_, err := m.Put(t.Context(), b.names()[0], data, client.PutOptions{})
	check(t, err)
	return b
}

func (m *memory) plantListing(t *testing.T, entries ...Entry) blob {
	return m.plant(t, listingOf(entries...))
}

// plantFolder stores a manifest and its chunks, as any writer could.
func (m *memory) plantFolder(t *testing.T, a *Archive, manifest []byte, chunks chunkMap) *Folder {
	for id, data := range chunks {
		_, err := m.Put(t.Context(), id.names()[0], data, client.PutOptions{})
		check(t, err)
	}
	_, err := m.Put(t.Context(), "bomb", manifest, client.PutOptions{})
	check(t, err)
	f, err := a.Open(t.Context(), "bomb", client.GetOptions{})
	check(t, err)
	return f
}

// plantBomb stores a folder whose one file is a byte repeated 1,024 to the power depth times.
func (m *memory) plantBomb(t *testing.T, a *Archive, depth int, admitted int64) *Folder {
	chunks := make(chunkMap)
	b := chunks.put("0")
	for range depth {
		b = chunks.list(b.depth+1, slices.Repeat([]blob{b}, fanOut)...)
	}
	return m.plantFolder(t, a, manifestOf(Counts{Files: 1, Bytes: admitted}, leafOf(nil, Entry{Path: "bomb", content: b})), chunks)
}

// plantFirstBomb is plantBomb in the first format.
func (m *memory) plantFirstBomb(t *testing.T, a *Archive, depth int, admitted int64) *Folder {
	chunks := make(chunkMap)
	b := chunks.putIn(Space{}, []byte{0})
	for range depth {
		b = chunks.list(b.depth+1, slices.Repeat([]blob{b}, fanOut)...)
	}
	top := m.plantListing(t, Entry{Path: "bomb", Size: b.size, content: b})
	return m.plantFolder(t, a, inFirstFormat(&Manifest{Counts: Counts{Files: 1, Bytes: admitted}, top: top}), chunks)
}

func TestBombsInTheFirstFormatCostNoMoreThanInThePresentOne(t *testing.T) {
	a, m := newArchive()
	out := t.TempDir()
	if err := m.plantFirstBomb(t, a, 1, 10).Restore(t.Context(), out, RestoreOptions{}); !errors.Is(err, ErrFormat) || len(snapshot(t, out)) > 0 {
		t.Errorf("got %v and %v, want ErrFormat and no file", err, snapshot(t, out))
	}
	f := m.plantFirstBomb(t, a, maxBlobDepth, 1<<50)
	h, err := a.Where(t.Context(), locator{memory: m}, "bomb", &client.Whereabouts{Data: f.Block.Data})
	if check(t, err); h.Checked != maxBlobDepth+3 {
		t.Errorf("checked %d blocks", h.Checked)
	}
	check(t, f.WriteReceipt(t.Context(), io.Discard))
}

func TestRestoreWritesNoMoreThanTheManifestAdmits(t *testing.T) {
	a, m := newArchive()
	out := t.TempDir()
	if err := m.plantBomb(t, a, 1, 10).Restore(t.Context(), out, RestoreOptions{}); !errors.Is(err, ErrFormat) || len(snapshot(t, out)) > 0 {
		t.Errorf("got %v and %v, want ErrFormat and no file", err, snapshot(t, out))
	}
}

// There are 2^50 chunks in this file, so a walk that visits each does not end.
func TestCheckingAReceiptCostsWhatItsLengthSuggests(t *testing.T) {
	a, m := newArchive()
	file := receipt(t, m.plantBomb(t, a, maxBlobDepth, 1<<50))
	_, err := VerifyReceipt(bytes.NewReader(file), "", m.Verifier(), m.Now)
	check(t, err)
}

// Receipts are written by skimming and checked by reading, which must ask for the same lists.
func TestSkimmingFetchesTheListsThatReadingDoes(t *testing.T) {
	chunks := make(chunkMap)
	list := chunks.list
	x, y := list(1, chunks.put("1")), list(1, chunks.put("22"))
	xx, xy := list(2, x, x), list(2, x, y)
	top := list(3, xx, xx, xx, y, xx, x, xx, xy, xy, xy, xx, xx, y, xx)

	var asked [2][]proof.Hash
	recording := func(i int) source {
		return source{fetch: func(b blob) ([]byte, error) { asked[i] = append(asked[i], b.Hash); return chunks[b.ChunkID], nil }}
	}
	check(t, recording(0).skipContent(Entry{Size: top.size, content: top}))
	for _, err := range (&lists{source: recording(1)}).leaves(top, 0, top.size) {
		check(t, err)
	}
	if !slices.Equal(asked[0], asked[1]) {
		t.Errorf("skimming fetched %.2x, and reading %.2x", asked[0], asked[1])
	}
}

func TestALostChunkCostsOnlyWhatIsBelowIt(t *testing.T) {
	a, m := newArchive()
	dir, out := wideTree(t), t.TempDir()
	f, _ := add(t, a, dir, "tree")
	want := snapshot(t, dir)
	// The page that is lost has the folder "sub" in it, and a later page has the files in that.
	lostPage, lostPack := f.root.children[0].page, contentAt(t, f, "sub/299")
	data, err := a.Chunk(t.Context(), lostPage.ChunkID)
	check(t, err)
	p, err := parsePage(data, 0, span{from: f.root.keys[0]})
	check(t, err)
	check(t, f.Walk(t.Context(), func(e Entry) error {
		if e.content == lostPack || slices.Contains(p.keys, sortKey(e.Path)) {
			delete(want, "/"+e.Path)
		}
		return nil
	}))
	m.lose(lostPage)
	m.lose(lostPack)

	err = f.Restore(t.Context(), out, RestoreOptions{})
	if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), `".": its list`) || !strings.Contains(err.Error(), "sub/299") {
		t.Errorf("got %v, want a refusal that names both", err)
	}
	if want["/sub"] = snapshot(t, out)["/sub"]; len(want) < 10 {
		t.Fatalf("only %d files are left to restore", len(want))
	}
	if got := unfinished(t, out); !maps.Equal(got, want) {
		t.Errorf("restored\n%q\nwant\n%q", got, want)
	}
}

// An outage is a collection that has stopped answering.
type outage struct{ collection }

func (outage) Get(context.Context, string, client.GetOptions) (*client.Block, error) {
	return nil, client.ErrRefused
}

func TestRestoreGivesUpWithTheNetwork(t *testing.T) {
	a, _ := newArchive()
	f, _ := add(t, a, tree(t), "tree")
	a.blocks, a.chunks, a.timeout = outage{a.blocks}, outage{a.chunks}, 1
	if err := f.Restore(t.Context(), t.TempDir(), RestoreOptions{}); !errors.Is(err, client.ErrRefused) || strings.Contains(err.Error(), "the rest") {
		t.Errorf("got %v, want a plain refusal", err)
	}
}

func TestAFolderSwappedForALinkPublishesNothingFromOutside(t *testing.T) {
	a, _ := newArchive()
	dir, outside := t.TempDir(), t.TempDir()
	write(t, dir+"/shared/key", []byte("decoy"))
	write(t, outside+"/key", []byte("secret"))
	check(t, syscall.Mkfifo(dir+"/shared/a pipe", 0o600))
	var read int64
	_, err := a.Add(t.Context(), dir, "tree", AddOptions{Added: func(e Entry) { read += e.Size }, Skipped: func(string) {
		check(t, errors.Join(os.RemoveAll(dir+"/shared"), os.Symlink(outside, dir+"/shared")))
	}})
	if err == nil || read > 0 {
		t.Errorf("it followed the link, and ended with %v", err)
	}
}

func TestJunkInTheCatalogueHidesNoFolder(t *testing.T) {
	a, m := newArchive()
	add(t, a, t.TempDir(), "real")
	_, err := m.Put(t.Context(), firstVolume, []byte("real\n\x1b[2J\nreal\n.lanternpost/folders\nreal"), client.PutOptions{})
	check(t, err)
	c, err := a.catalogue(t.Context(), "")
	if !slices.Equal(c.names, []string{"real"}) {
		t.Errorf("got %q, %v", c.names, err)
	}
}

// plantDoubling stores listings that each name the next twice, under a manifest of no files.
func (m *memory) plantDoubling(t *testing.T, a *Archive, levels int) *Folder {
	top := m.plantListing(t, Entry{Path: "link", Kind: Link, Target: "x"})
	for range levels {
		top = m.plantListing(t, Entry{Path: "a", Kind: Dir, Perm: 0o755, content: top}, Entry{Path: "b", Kind: Dir, Perm: 0o755, content: top})
	}
	return m.plantFolder(t, a, inFirstFormat(&Manifest{top: top}), nil)
}

func inFirstFormat(m *Manifest) []byte { return firstManifestFormat.Encode((*firstManifest)(m)) }

func TestNoWalkMeetsMoreFoldersAndLinksThanTheManifestAdmits(t *testing.T) {
	// In the present format a page can be named twice only against the order of the keys.
	repeating := func(m *memory, t *testing.T, a *Archive, levels int) *Folder {
		chunks, p := make(chunkMap), leafOf(nil, Entry{Path: "a", Kind: Dir})
		for range min(levels, maxPageLevel) {
			ch := chunks.child(p)
			p = &page{level: p.level + 1, children: []child{ch, {fmt.Sprint("b", maxPageLevel+p.level+'0'), ch.page}}}
		}
		return m.plantFolder(t, a, manifestOf(Counts{FoldersAndLinks: 1 << 40}, p), chunks)
	}
	excess := func(m *memory, t *testing.T, a *Archive, entries int) *Folder {
		p := new(page)
		for i := range entries {
			p.entries = append(p.entries, Entry{Path: fmt.Sprintf("%03d", i), Kind: Dir + Kind(i%2)*(Link-Dir), Target: "x"})
		}
		return m.plantFolder(t, a, manifestOf(Counts{FoldersAndLinks: 10}, p), nil)
	}
	for most, plant := range map[int]func(*memory, *testing.T, *Archive, int) *Folder{10: excess, 1: repeating, 0: (*memory).plantDoubling} {
		for _, levels := range []int{14, 200} {
			a, m := newArchive()
			f, out, listed := plant(m, t, a, levels), t.TempDir(), 0
			_, whereErr := a.Where(t.Context(), locator{memory: m}, "bomb", &client.Whereabouts{Data: f.Block.Data})
			for what, err := range map[string]error{
				"restore": f.Restore(t.Context(), out, RestoreOptions{}),
				"walk":    f.Walk(t.Context(), func(Entry) error { listed++; return nil }),
				"receipt": f.WriteReceipt(t.Context(), io.Discard),
				"where":   whereErr,
			} {
				if !errors.Is(err, ErrFormat) {
					t.Errorf("%s of %d levels: got %v, want ErrFormat", what, levels, err)
				}
			}
			made := -1 - min(len(markersIn(out)), 1) // for the top and the marker
			check(t, fs.WalkDir(os.DirFS(out), ".", func(string, fs.DirEntry, error) error { made++; return nil }))
			if made > most || listed > most {
				t.Errorf("made %d entries and listed %d, want at most %d", made, listed, most)
			}
		}
	}
}

func TestFoldersInTheFirstFormatStayReadable(t *testing.T) {
	a, m := newArchive()
	entries := func(f *Folder) (n int) {
		check(t, f.Walk(t.Context(), func(Entry) error { n++; return nil }))
		return n
	}
	if n := entries(m.plantDoubling(t, a, 10)); n != 3<<10-2 {
		t.Errorf("a tree that repeats itself in moderation has %d entries", n)
	}
	inflated := m.plantDoubling(t, a, 13)
	if inflated.FoldersAndLinks = 1 << 20; entries(inflated) != 3<<13-2 {
		t.Errorf("a tree that its reader trusts is cut short")
	}

	// The shortest entries that there are, and far more of them than come free.
	var links []Entry
	for i := range 5 * freeEntries {
		links = append(links, Entry{Path: fmt.Sprintf("%05d", i), Kind: Link})
	}
	_, err := m.Put(t.Context(), "links", inFirstFormat(&Manifest{top: m.plantListing(t, links...)}), client.PutOptions{})
	check(t, err)
	f, err := a.Open(t.Context(), "links", client.GetOptions{})
	check(t, err)
	if n := entries(f); n != len(links) {
		t.Errorf("listed %d of %d links", n, len(links))
	}
}

// A locator has seven holders for each block in memory, except those that are named.
type locator struct {
	*memory
	holders map[string]int
}

func (l locator) Where(ctx context.Context, name string, o client.WhereOptions) (*client.Whereabouts, error) {
	w, holders := new(client.Whereabouts), 0
	if b, err := l.Get(ctx, name, client.GetOptions{Revision: o.Revision}); err == nil {
		w.Content, w.Data, holders = b.Proof.Proposal.Content, b.Data, cmp.Or(l.holders[name], 7)
		w.Size = b.Size
	}
	w.Holders, w.Missing = make([]proof.Key, holders), make([]client.Missing, 7-holders)
	return w, nil
}

func TestWhereNamesTheFilesThatAreLostOrShortOfCopies(t *testing.T) {
	a, m := newArchive()
	dir := t.TempDir()
	content := func(text string) []byte { return bytes.Repeat([]byte(text), smallFileBytes+1) }
	for name, text := range map[string]string{"safe": "1", "hidden": "2", "short": "3", "lost": "4", "sub/twin": "4", "moved": "5"} {
		write(t, dir+"/"+name, content(text))
	}
	for i := range 400 {
		write(t, fmt.Sprintf("%s/void/%03d", dir, i), nil)
	}
	f, _ := add(t, a, dir, "tree")
	names := func(path string) []string { return contentAt(t, f, path).names() }
	m.lose(f.root.children[len(f.root.children)-1].page)
	m.lose(contentAt(t, f, "lost"))
	m.revisions[names("moved")[2]], m.revisions[names("moved")[0]] = m.revisions[names("moved")[0]], nil
	_, err := m.Put(t.Context(), names("hidden")[0], []byte("junk"), client.PutOptions{})
	check(t, err)

	l := locator{m, map[string]int{names("short")[0]: 4}}
	manifest, _ := l.Where(t.Context(), "tree", client.WhereOptions{})
	h, err := a.Where(t.Context(), l, "tree", manifest)
	check(t, err)
	if !slices.Equal(h.Lost, []string{"tree/lost", "tree/sub/twin", "tree/void/"}) || !slices.Equal(h.AtRisk, []string{"tree/short"}) || len(h.Weakest.Holders) != 0 {
		t.Errorf("%+v", h)
	}
}

func TestWhereCostsWhatTheDistinctChunksSuggest(t *testing.T) {
	a, m := newArchive()
	h, err := a.Where(t.Context(), locator{memory: m}, "bomb", &client.Whereabouts{Data: m.plantBomb(t, a, maxBlobDepth, 1<<50).Block.Data})
	if check(t, err); h.Checked != maxBlobDepth+2 {
		t.Errorf("checked %d blocks", h.Checked)
	}
}

// A weighing collection notes the live heap when one block is read.
type weighing struct {
	collection
	name string
	heap *uint64
}

func (c weighing) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	if name == c.name {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		*c.heap = stats.HeapAlloc
	}
	return c.collection.Get(ctx, name, o)
}

// A gateway looks up whatever path a stranger asks for, in any collection. Its headers have room for 32,000 names.
func TestALookupInTheFirstFormatHoldsOnlyAFewChunks(t *testing.T) {
	slow.EvenIfShort(t)
	const levels = 1000
	a, m := newArchive()
	innermost := m.plantListing(t, Entry{Path: "a"})
	top, stored := innermost, 0
	for range levels {
		listing := make([]byte, proof.MaxBlockBytes) // what follows the first entry is never parsed
		copy(listing, listingOf(Entry{Path: "a", Kind: Dir, content: top}))
		top = blob{size: proof.MaxBlockBytes, ChunkID: ChunkID{Hash: proof.ContentRoot(listing)}}
		b, err := m.Put(t.Context(), top.names()[0], compress(listing), client.PutOptions{})
		check(t, err)
		stored += b.Size
	}
	f := m.plantFolder(t, a, inFirstFormat(&Manifest{Counts: Counts{Files: 1}, top: top}), nil)
	var heap uint64
	a.chunks = weighing{m, innermost.names()[0], &heap}
	_, err := f.Lookup(t.Context(), strings.Repeat("a/", levels+1))
	if heap > 64<<20 {
		t.Errorf("one lookup in a folder of %d KiB held %d MiB at once, and ended with %v", stored>>10, heap>>20, err)
	}
}

func TestAWalkInTheFirstFormatHoldsABoundedPartOfItsListings(t *testing.T) {
	a, m := newArchive()
	innermost := m.plantListing(t, Entry{Path: "a"})
	top := innermost
	for range maxNesting - 1 {
		listing := make([]byte, proof.MaxBlockBytes)
		copy(listing, listingOf(Entry{Path: "a", Kind: Dir, content: top}))
		top = blob{size: proof.MaxBlockBytes, ChunkID: ChunkID{Hash: proof.ContentRoot(listing)}}
		_, err := m.Put(t.Context(), top.names()[0], compress(listing), client.PutOptions{})
		check(t, err)
	}
	f := m.plantFolder(t, a, inFirstFormat(&Manifest{Counts: Counts{Files: 1}, top: top}), nil)
	for _, f.FoldersAndLinks = range []int64{Uncounted, maxNesting} {
		var heap uint64
		a.chunks = weighing{m, innermost.names()[0], &heap}
		if err := f.Walk(t.Context(), func(Entry) error { return nil }); heap > 200<<20 || !errors.Is(err, ErrFormat) {
			t.Errorf("the walk held %d MiB at once, and ended with %v", heap>>20, err)
		}
	}
}

// A few kilobytes of listings name a thousand folders and a thousand lost files, each with a path of 20 KB.
func TestRestoreDoesNotHoldEveryPathOfAFolder(t *testing.T) {
	slow.Test(t)
	const count, depth = 1000, 80
	a, m := newArchive()
	var entries []Entry
	for i := range count {
		entries = append(entries,
			Entry{Path: fmt.Sprintf("%04d-folder", i), Kind: Dir, Perm: 0o755},
			Entry{Path: fmt.Sprintf("%04d-lost", i), content: blob{size: 1}})
	}
	top := m.plantListing(t, entries...)
	for range depth {
		top = m.plantListing(t, Entry{Path: strings.Repeat("x", 255), Kind: Dir, Perm: 0o755, content: top})
	}
	f := m.plantFolder(t, a, inFirstFormat(&Manifest{Counts: Counts{Files: count, Bytes: count}, top: top}), nil)
	a.timeout = time.Nanosecond
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, held := heap(), int64(0)
	defer func(real func(*os.File) error) { syncFile = real }(syncFile)
	weigh := sync.OnceFunc(func() { held = heap() - before })
	syncFile = func(*os.File) error { weigh(); return nil } // first called when the folders are being finished
	err := f.Restore(t.Context(), t.TempDir(), RestoreOptions{})
	if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), fmt.Sprint(count, " files or folders")) || held > 15<<20 {
		t.Errorf("the restore held %d MiB, and ended with %.200v", held>>20, err)
	}
}

// The listings are a few kilobytes when stored, and each file's path is 300 KB.
func TestWhereDoesNotHoldEveryPathOfAHostileFolder(t *testing.T) {
	slow.Test(t)
	const count, depth = 1000, 300
	a, m := newArchive()
	var entries []Entry
	content := m.plant(t, []byte("x"))
	for i := range count {
		entries = append(entries, Entry{Path: fmt.Sprintf("%04d", i), content: content})
	}
	top := m.plantListing(t, entries...)
	for range depth {
		top = m.plantListing(t, Entry{Path: strings.Repeat("x", maxFileNameBytes), Kind: Dir, content: top})
	}
	f := m.plantFolder(t, a, inFirstFormat(&Manifest{Counts: Counts{Files: count, Bytes: count}, top: top}), nil)
	if _, err := a.Where(t.Context(), locator{memory: m}, "bomb", &client.Whereabouts{Data: f.Block.Data}); !errors.Is(err, ErrFormat) {
		t.Errorf("it has kept 300 MB of paths, and ended with %v", err)
	}
}
