package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// plant stores a chunk as any writer could.
func (m *memory) plant(t *testing.T, data []byte) blob {
	b := blob{size: int64(len(data)), hash: proof.ContentRoot(data)}
	_, err := m.Put(t.Context(), chunkName(b.hash), data, client.PutOptions{})
	check(t, err)
	return b
}

func (m *memory) plantListing(t *testing.T, entries ...Entry) blob {
	var data bytes.Buffer
	for _, e := range entries {
		writeFrame(&data, codec.Encode(&e))
	}
	return m.plant(t, data.Bytes())
}

// plantBomb stores a folder whose one file is a byte repeated 1,024 to the power depth times.
func (m *memory) plantBomb(t *testing.T, a *Archive, depth int, admitted int64) *Folder {
	b := m.plant(t, []byte{0})
	for range depth {
		list := slices.Repeat(parts{b}, fanOut)
		b = blob{size: b.size * fanOut, depth: b.depth + 1, hash: m.plant(t, codec.Encode(&list)).hash}
	}
	manifest := Manifest{Files: 1, Bytes: admitted, top: m.plantListing(t, Entry{Name: "bomb", content: b})}
	_, err := m.Put(t.Context(), "bomb", manifest.encode(), client.PutOptions{})
	check(t, err)
	f, err := a.Open(t.Context(), "bomb", client.GetOptions{})
	check(t, err)
	return f
}

func TestRestoreWritesNoMoreThanTheManifestAdmits(t *testing.T) {
	a, m := newArchive()
	out := t.TempDir()
	if err := m.plantBomb(t, a, 1, 10).Restore(t.Context(), out, nil); !errors.Is(err, ErrFormat) || len(snapshot(t, out)) > 0 {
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
	chunks := make(map[proof.Hash][]byte)
	list := func(depth uint8, p ...blob) blob {
		data := codec.Encode((*parts)(&p))
		b := blob{depth: depth, hash: proof.ContentRoot(data)}
		for _, part := range p {
			b.size += part.size
		}
		chunks[b.hash] = data
		return b
	}
	x, y := list(1, blob{size: 1}), list(1, blob{size: 2})
	xx, xy := list(2, x, x), list(2, x, y)
	top := Entry{content: list(3, xx, xx, xx, y, xx, x, xx, xy, xy, xy, xx, xx, y, xx)}

	var asked [2][]proof.Hash
	recording := func(i int) source {
		return func(h proof.Hash) ([]byte, error) { asked[i] = append(asked[i], h); return chunks[h], nil }
	}
	check(t, recording(0).skipContent("", top))
	check(t, recording(1).eachLeaf(top.content, func(blob, int64) error { return nil }))
	if !slices.Equal(asked[0], asked[1]) {
		t.Errorf("skimming fetched %.2x, and reading %.2x", asked[0], asked[1])
	}
}

func TestALostChunkCostsOnlyWhatIsBelowIt(t *testing.T) {
	a, m := newArchive()
	dir, out := tree(t), t.TempDir()
	f, _ := add(t, a, dir, "tree")
	er, err := f.Lookup(t.Context(), "deep/er")
	check(t, err)
	delete(m.revisions, chunkName(er.content.hash))
	delete(m.revisions, chunkName(proof.ContentRoot([]byte("odd"))))

	err = f.Restore(t.Context(), out, nil)
	if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), `"deep/er"`) || !strings.Contains(err.Error(), "deep/odd") {
		t.Errorf("got %v, want a refusal that names both", err)
	}
	want := snapshot(t, dir)
	delete(want, "/deep/er/run")
	delete(want, "/deep/odd \xff\n..name")
	if got := snapshot(t, out); !maps.Equal(got, want) {
		t.Errorf("restored\n%q\nwant\n%q", got, want)
	}
}

// An outage is a collection that has stopped answering.
type outage struct{ Blocks }

func (outage) Get(context.Context, string, client.GetOptions) (*client.Block, error) {
	return nil, client.ErrRefused
}

func TestRestoreGivesUpWithTheNetwork(t *testing.T) {
	a, _ := newArchive()
	f, _ := add(t, a, tree(t), "tree")
	a.blocks, a.timeout = outage{a.blocks}, 1
	if err := f.Restore(t.Context(), t.TempDir(), nil); !errors.Is(err, client.ErrRefused) || strings.Contains(err.Error(), "the rest") {
		t.Errorf("got %v, want a plain refusal", err)
	}
}

func TestAFolderSwappedForALinkPublishesNothingFromOutside(t *testing.T) {
	a, m := newArchive()
	dir, outside := t.TempDir(), t.TempDir()
	write(t, dir+"/shared/key", []byte("decoy"))
	write(t, outside+"/key", []byte("secret"))
	check(t, syscall.Mkfifo(dir+"/shared/a pipe", 0o600))
	_, err := a.Add(t.Context(), dir, "tree", AddOptions{Skipped: func(string) {
		check(t, errors.Join(os.RemoveAll(dir+"/shared"), os.Symlink(outside, dir+"/shared")))
	}})
	if err == nil || m.revisions[chunkName(proof.ContentRoot([]byte("secret")))] != nil {
		t.Errorf("it followed the link, and ended with %v", err)
	}
}

func TestJunkInTheCatalogueHidesNoFolder(t *testing.T) {
	a, m := newArchive()
	add(t, a, t.TempDir(), "real")
	_, err := m.Put(t.Context(), catalogueName, []byte("real\n\x1b[2J\nreal\n.lanternpost/folders\nreal"), client.PutOptions{})
	check(t, err)
	c, err := a.catalogue(t.Context())
	if !slices.Equal(c.names, []string{"real"}) {
		t.Errorf("got %q, %v", c.names, err)
	}
}

// plantDoubling stores listings that each name the next twice, under a manifest of no files.
func (m *memory) plantDoubling(t *testing.T, a *Archive, levels int, encode func(*Manifest) []byte) *Folder {
	top := m.plantListing(t, Entry{Name: "link", Kind: Link, Target: "x"})
	for range levels {
		top = m.plantListing(t, Entry{Name: "a", Kind: Dir, Perm: 0o755, content: top}, Entry{Name: "b", Kind: Dir, Perm: 0o755, content: top})
	}
	_, err := m.Put(t.Context(), "bomb", encode(&Manifest{FoldersAndLinks: 10, top: top}), client.PutOptions{})
	check(t, err)
	f, err := a.Open(t.Context(), "bomb", client.GetOptions{})
	check(t, err)
	return f
}

func inFirstFormat(m *Manifest) []byte { return firstManifestFormat.Encode((*firstManifest)(m)) }

func TestNoWalkMeetsMoreFoldersAndLinksThanTheManifestAdmits(t *testing.T) {
	for most, encode := range map[int]func(*Manifest) []byte{10: (*Manifest).encode, 0: inFirstFormat} {
		for _, levels := range []int{14, 200} {
			a, m := newArchive()
			f, out, listed := m.plantDoubling(t, a, levels, encode), t.TempDir(), 0
			_, whereErr := a.Where(t.Context(), locator{memory: m}, "bomb", &client.Whereabouts{Data: f.Block.Data})
			for what, err := range map[string]error{
				"restore": f.Restore(t.Context(), out, nil),
				"walk":    f.Walk(t.Context(), func(string, Entry) error { listed++; return nil }),
				"receipt": f.WriteReceipt(t.Context(), io.Discard),
				"where":   whereErr,
			} {
				if !errors.Is(err, ErrFormat) {
					t.Errorf("%s of %d levels: got %v, want ErrFormat", what, levels, err)
				}
			}
			if made, _ := count(out); made > most || listed > most {
				t.Errorf("made %d entries and listed %d, want at most %d", made, listed, most)
			}
		}
	}
}

func TestFoldersInTheFirstFormatStayReadable(t *testing.T) {
	a, m := newArchive()
	entries := func(f *Folder) (n int) {
		check(t, f.Walk(t.Context(), func(string, Entry) error { n++; return nil }))
		return n
	}
	if n := entries(m.plantDoubling(t, a, 10, inFirstFormat)); n != 3<<10-2 {
		t.Errorf("a tree that repeats itself in moderation has %d entries", n)
	}
	inflated := m.plantDoubling(t, a, 13, inFirstFormat)
	if inflated.FoldersAndLinks = 1 << 20; entries(inflated) != 3<<13-2 {
		t.Errorf("a tree that its reader trusts is cut short")
	}

	// The shortest entries that there are, and far more of them than come free.
	var links []Entry
	for i := range 5 * freeEntries {
		links = append(links, Entry{Name: fmt.Sprintf("%05d", i), Kind: Link})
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
	}
	w.Holders, w.Missing = make([]proof.Key, holders), make([]client.Missing, 7-holders)
	return w, nil
}

func TestWhereNamesTheFilesThatAreLostOrShortOfCopies(t *testing.T) {
	a, m := newArchive()
	dir := t.TempDir()
	for name, content := range map[string]string{"safe": "1", "hidden": "2", "short": "3", "lost": "4", "sub/twin": "4", "dark/file": "5"} {
		write(t, dir+"/"+name, []byte(content))
	}
	f, _ := add(t, a, dir, "tree")
	dark, err := f.Lookup(t.Context(), "dark")
	check(t, err)
	chunk := func(content string) string { return chunkName(proof.ContentRoot([]byte(content))) }
	delete(m.revisions, chunkName(dark.content.hash))
	delete(m.revisions, chunk("4"))
	_, err = m.Put(t.Context(), chunk("2"), []byte("junk"), client.PutOptions{})
	check(t, err)

	l := locator{m, map[string]int{chunk("3"): 4}}
	manifest, _ := l.Where(t.Context(), "tree", client.WhereOptions{})
	h, err := a.Where(t.Context(), l, "tree", manifest)
	check(t, err)
	if !slices.Equal(h.Lost, []string{"tree/dark/", "tree/lost", "tree/sub/twin"}) || !slices.Equal(h.AtRisk, []string{"tree/short"}) || len(h.Weakest.Holders) != 0 {
		t.Errorf("%+v", h)
	}
}

func TestWhereCostsWhatTheDistinctChunksSuggest(t *testing.T) {
	a, m := newArchive()
	h, err := a.Where(t.Context(), locator{memory: m}, "bomb", &client.Whereabouts{Data: m.plantBomb(t, a, maxBlobDepth, 1<<50).Block.Data})
	if check(t, err); h.Checked != maxBlobDepth+3 {
		t.Errorf("checked %d blocks", h.Checked)
	}
}
