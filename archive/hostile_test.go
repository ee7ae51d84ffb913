package archive

import (
	"bytes"
	"context"
	"errors"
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
