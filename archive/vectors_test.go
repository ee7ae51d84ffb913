package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// The flag -update saves writing the vectors by hand, a gain that was not measured. It is off because the test could not then
// notice a change of format. Give it only for a change that is meant, and read the difference. No journal entry covers it.
var update = flag.Bool("update", false, "rewrite testdata/vectors.json")

var testSpace = Space{1, 2, 3, 4, 5, 6, 7, 8}

// A chunkMap is chunks without a network, for folders that are made by hand.
type chunkMap map[ChunkID][]byte

func (c chunkMap) putIn(space Space, data []byte) blob {
	b := blob{size: int64(len(data)), ChunkID: ChunkID{space, proof.ContentRoot(data)}}
	c[b.ChunkID] = bytes.Clone(data)
	return b
}

func (c chunkMap) put(text string) blob                    { return c.putIn(testSpace, []byte(text)) }
func (c chunkMap) save(chunk []byte, _ bool) (blob, error) { return c.putIn(testSpace, chunk), nil }

func (c chunkMap) list(depth uint8, parts ...blob) blob {
	b := c.putIn(parts[0].Space, codec.Encode(&list{parts, parts[0].Space == Space{}}))
	b.depth, b.size = depth, 0
	for _, part := range parts {
		b.size += part.size
	}
	return b
}

func (c chunkMap) child(p *page) child {
	b := c.putIn(testSpace, codec.Encode(p))
	if p.level > 0 {
		return child{p.children[0].first, b}
	}
	return child{p.entries[0].Path, b}
}

func (c chunkMap) branch(pages ...*page) *page {
	branch := &page{level: pages[0].level + 1}
	for _, p := range pages {
		branch.children = append(branch.children, c.child(p))
	}
	return branch
}

func (c chunkMap) source() source {
	return source{fetch: func(b blob) ([]byte, error) { return c[b.ChunkID], nil }}
}

func leafOf(packs []blob, entries ...Entry) *page { return &page{packs: packs, entries: entries} }

func manifestOf(counts Counts, root *page) []byte {
	return (&Manifest{Counts: counts, Date: 1_700_000_000_000, Title: "Letters", Note: "Für Ada", space: testSpace, root: root}).encode()
}

func listingOf(entries ...Entry) []byte {
	var data bytes.Buffer
	for _, e := range entries {
		writeFrame(&data, codec.Encode((*firstEntry)(&e)))
	}
	return data.Bytes()
}

func collect(chunks iter.Seq2[[]byte, error]) (all []byte, _ error) {
	for data, err := range chunks {
		if all = append(all, data...); err != nil {
			return all, err
		}
	}
	return all, nil
}

// A vector is described in docs/spec/folders.md.
type vector struct {
	Name     string            `json:"name"`
	Fault    string            `json:"fault"`
	Manifest []byte            `json:"manifest"`
	Chunks   map[string][]byte `json:"chunks"`
	Receipt  []byte            `json:"receipt"`
	Entries  []vectorEntry     `json:"entries,omitempty"`
}

type vectorEntry struct {
	Path        []byte `json:"path"`
	Kind        Kind   `json:"kind"`
	Perm        uint32 `json:"perm"`
	Seconds     int64  `json:"seconds"`
	Nanoseconds int    `json:"nanoseconds"`
	Target      []byte `json:"target,omitempty"`
	Content     []byte `json:"content,omitempty"`
}

// vectors makes each vector, and checks that it has the fault that it is meant to have.
func vectors(t testing.TB) (all []vector) {
	network := prooftest.New(1, 1)
	cohort, c := network.Seat(proof.Prefix{}), make(chunkMap)
	add := func(name, fault string, manifest []byte, damage ...func(frames [][]byte) [][]byte) {
		v := vector{Name: name, Fault: fault, Manifest: manifest, Chunks: make(map[string][]byte)}
		proven, _ := cohort.Commit("letters", 1, manifest).MarshalBinary()
		frames := [][]byte{proven, manifest}
		plain := source{fetch: func(b blob) ([]byte, error) { v.Chunks[b.String()] = c[b.ChunkID]; return c[b.ChunkID], nil }}
		copying := plain
		copying.used = func(chunk []byte) error { frames = append(frames, chunk); return nil }
		var contentErr error
		m, indexErr := ParseManifest(manifest)
		if indexErr == nil {
			indexErr = walk{source: copying, visit: func(e Entry) error {
				content, err := collect(plain.file(e, 0, e.Size))
				contentErr = errors.Join(contentErr, err)
				v.Entries = append(v.Entries, vectorEntry{[]byte(e.Path), e.Kind, uint32(e.Perm), e.Modified.Unix(), e.Modified.Nanosecond(), []byte(e.Target), content})
				return copying.skipContent(e)
			}}.below(&m, m.Top())
		}
		for _, f := range damage {
			frames = f(frames)
		}
		file := bytes.NewBuffer(receiptFormat.Header())
		for _, frame := range frames {
			writeFrame(file, frame)
		}
		v.Receipt = slices.Clone(file.Bytes())
		_, receiptErr := VerifyReceipt(file, "", network.Verifier(), network.Now)
		got := map[[3]bool]string{{}: "none", {true, false, true}: "index", {true, true, true}: "index", {false, true, false}: "content", {false, false, true}: "receipt"}
		if got[[3]bool{indexErr != nil, contentErr != nil, receiptErr != nil}] != fault {
			t.Errorf("%s: want the fault %q; the index has %v, the content %v and the receipt %v", name, fault, indexErr, contentErr, receiptErr)
		}
		if fault != "none" {
			v.Entries = nil
		}
		all = append(all, v)
	}

	when := time.Unix(1_600_000_000, 123_000_000)
	dir := func(path string) Entry { return Entry{Path: path, Kind: Dir, Perm: 0o755, Modified: when} }
	link := func(path string) Entry {
		return Entry{Path: path, Kind: Link, Perm: 0o777, Modified: when, Target: "../x"}
	}
	small := func(path, text string) Entry {
		return Entry{Path: path, Perm: 0o644, Modified: when, packed: true, Size: int64(len(text)), SHA256: sha256.Sum256([]byte(text))}
	}
	large := func(path, text string, b blob) Entry {
		return Entry{Path: path, Perm: 0o600, Modified: time.Unix(-14_182_940, 0), content: b, SHA256: sha256.Sum256([]byte(text))}
	}
	with := func(e Entry, change func(*Entry)) Entry { change(&e); return e }
	packs := func(texts ...string) (blobs []blob) {
		for _, text := range texts {
			blobs = append(blobs, c.put(text))
		}
		return blobs
	}
	dirs := func(paths ...string) *page {
		p := new(page)
		for _, path := range paths {
			p.entries = append(p.entries, dir(path))
		}
		return p
	}
	others := func(n int64, root *page) []byte { return manifestOf(Counts{FoldersAndLinks: n}, root) }
	oneFile := func(size int64, packs []blob, e Entry) []byte {
		return manifestOf(Counts{1, size, 0}, leafOf(packs, e))
	}

	ab, cd := c.list(1, c.put("a"), c.put("bb")), c.list(1, c.put("c"), c.putIn(Space{9}, []byte("d")))
	root := c.branch(
		c.branch(
			leafOf(packs("onetwo", "three"), dir("a"), dir("a b"), small("empty", ""), small("f", "one"), link("g"), small("h", "two"), small("z \xff", "three")),
			leafOf(nil, dir("a/b"), large("a/film", "abbabbcdabbe", c.list(2, ab, ab, cd, ab, c.put("e"))), large("a/short", "abb", ab)),
		),
		c.branch(leafOf(packs("four"), large("a/b/one chunk", "whole", c.put("whole")), small("a b/last", "four"))),
	)
	whole := Counts{8, 35, 4}
	tree := manifestOf(whole, root)
	add("an empty folder", "none", manifestOf(Counts{}, new(page)))
	add("one small file", "none", oneFile(3, packs("one"), small("f", "one")))
	add("three levels, with one of everything", "none", tree)

	withTop := func(perm fs.FileMode) []byte {
		return (&Manifest{Counts: whole, space: testSpace, root: root, own: &Entry{Perm: perm, Modified: time.Unix(1_700_000_000, 5)}}).encode()
	}
	add("version 4, with the top's permissions and time", "none", withTop(0o750))
	add("version 4 without those", "index", slices.Concat([]byte("LPA\x04"), tree[4:]))
	add("the sticky bit on the top", "index", withTop(0o1777))
	add("version 2", "index", slices.Concat([]byte("LPA\x02"), tree[4:]))
	add("a byte after the manifest", "index", append(slices.Clone(tree), 0))
	add("a title that is not UTF-8", "index", (&Manifest{Title: "\xff", space: testSpace, root: new(page)}).encode())
	add("a manifest without a space", "index", (&Manifest{root: new(page)}).encode())
	for _, counts := range []Counts{{7, 35, 4}, {9, 35, 4}, {8, 34, 4}, {8, 36, 4}, {8, 35, 3}, {8, 35, 5}} {
		add(fmt.Sprintf("the counts %v in place of %v", counts, whole), "index", manifestOf(counts, root))
	}
	for _, path := range []string{"", ".", "..", "/a", "a/", "a\x00b"} {
		add(fmt.Sprintf("the path %q", path), "index", others(1, dirs(path)))
	}
	add("a path through ..", "index", others(2, dirs("a", "a/../b")))
	add("the setuid bit", "index", others(1, leafOf(nil, with(dir("a"), func(e *Entry) { e.Perm = 0o4755 }))))
	add("a fourth kind", "index", others(1, leafOf(nil, with(dir("a"), func(e *Entry) { e.Kind = 3 }))))
	add("a repeated path", "index", others(2, leafOf(nil, link("a"), dir("a"))))
	add("names out of order", "index", others(2, dirs("b", "a")))
	add("a subfolder's entries before its parent's have ended", "index", others(3, dirs("a", "a/x", "b")))
	add("entries without their folder", "index", others(1, dirs("a/x")))
	add("entries below a link", "index", others(2, leafOf(nil, link("a"), dir("a/x"))))
	add("a page that runs into the next", "index", others(3, c.branch(dirs("a", "c"), dirs("b"))))
	add("a page that runs into its parent's next", "index", others(3, c.branch(c.branch(dirs("a", "c")), c.branch(dirs("b")))))
	add("a page that begins elsewhere", "index", others(1, &page{level: 1, children: []child{{"a", c.child(dirs("b")).page}}}))
	add("a page of the wrong level", "index", others(1, &page{level: 2, children: []child{c.child(dirs("a"))}}))
	add("an empty page", "index", others(0, &page{level: 1, children: []child{{"a", c.put("\x00\x00\x00")}}}))
	add("a page without children", "index", others(0, &page{level: 1}))
	misfit := c.branch(dirs("a"))
	misfit.children[0].page.size++
	add("a page of another size", "index", others(1, misfit))
	add("a small file without a pack", "index", oneFile(3, nil, small("f", "one")))
	add("a file across two packs", "index", oneFile(3, packs("o", "ne"), small("f", "one")))
	add("a pack with bytes left over", "index", oneFile(3, packs("one!"), small("f", "one")))
	add("a pack that is a list", "index", oneFile(3, []blob{ab}, small("f", "abb")))
	add("an empty file with another's hash", "index", oneFile(0, nil, with(small("f", "x"), func(e *Entry) { e.Size = 0 })))
	add("a blob without a space", "index", oneFile(1, nil, large("f", "x", c.putIn(Space{}, []byte("x")))))
	add("an empty blob", "index", oneFile(0, nil, large("f", "", c.put(""))))
	add("parts that do not add up", "index", oneFile(4, nil, with(large("f", "abb", ab), func(e *Entry) { e.content.size++ })))
	add("a part as deep as its list", "index", oneFile(3, nil, large("f", "abb", c.list(1, ab))))
	add("a pack with other bytes than the file's hash", "content", oneFile(3, packs("two"), small("f", "one")))
	add("chunks with other bytes than the file's hash", "content", oneFile(3, nil, large("f", "xyz", ab)))
	add("a chunk of another size", "content", oneFile(4, nil, with(large("f", "one", c.put("one")), func(e *Entry) { e.content.size++ })))

	add("a receipt that lacks its last chunk", "receipt", tree, func(f [][]byte) [][]byte { return f[:len(f)-1] })
	add("a receipt with one chunk more", "receipt", tree, func(f [][]byte) [][]byte { return append(f, f[len(f)-1]) })
	add("a receipt with two chunks swapped", "receipt", tree, func(f [][]byte) [][]byte { f[3], f[4] = f[4], f[3]; return f })
	add("a receipt whose manifest is not the proven one", "receipt", tree, func(f [][]byte) [][]byte { return [][]byte{f[0], others(0, new(page))} })

	old := func(data []byte) blob { return c.putIn(Space{}, data) }
	holding := func(e Entry, content blob) Entry { e.content = content; return e }
	first := func(files, size int64, top blob) []byte {
		return inFirstFormat(&Manifest{Counts: Counts{Files: files, Bytes: size}, top: top})
	}
	film := c.list(1, old([]byte("a")), old([]byte("bb")))
	inner := old(listingOf(large("film", "", c.list(2, film, film, old([]byte("c")))), small("nothing", "")))
	a := listingOf(holding(dir("a"), inner))
	rest := listingOf(holding(dir("b"), inner), holding(dir("c"), inner), dir("hollow"), link("link"))
	// The second chunk is needed to look five bytes past "a", and so comes after the listing of "a" and before that of "b".
	top := c.list(1, old(slices.Concat(a, rest[:3])), old(rest[3:]))
	add("first format: an empty folder", "none", first(0, 0, blob{}))
	add("first format: one of everything, and a listing in two chunks", "none", first(6, 21, top))
	add("first format: counts that are too high", "none", first(7, 22, top))
	add("first format: too many files", "index", first(5, 21, top))
	add("first format: too many bytes", "index", first(6, 20, top))
	add("first format: a slash in a name", "index", first(0, 0, old(listingOf(link("a/b")))))
	add("first format: a repeated name", "index", first(0, 0, old(listingOf(link("a"), dir("a")))))
	add("first format: a listing that is cut short", "index", first(0, 0, old(rest[:3])))
	add("first format: a receipt that gives a repeated listing once", "receipt", first(6, 21, top), func(f [][]byte) [][]byte { return f[:len(f)-3] })
	return all
}

// The vectors are part of the specification, so a change to them is a change of the format.
func TestTheFormatIsTheOneInTheVectors(t *testing.T) {
	network := prooftest.New(1, 1)
	got, err := json.MarshalIndent(map[string]any{"genesis": network.Genesis, "now": network.Now, "vectors": vectors(t)}, "", " ")
	check(t, err)
	if *update {
		check(t, os.WriteFile("testdata/vectors.json", got, 0o644))
	}
	if want, _ := os.ReadFile("testdata/vectors.json"); !bytes.Equal(got, want) {
		t.Error("testdata/vectors.json differs; if that is meant, run the test with -update")
	}
}
