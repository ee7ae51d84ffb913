package archive

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
)

// plantPages stores a folder whose index has the given pages, each a list of paths. Those that end in a slash are folders, and the rest are links.
// The pages whose bits are set in lost are not stored.
func plantPages(t *testing.T, pages []string, lost int) (*Archive, *memory, *Folder) {
	a, m := newArchive()
	root, chunks, count := &page{level: 1}, make(chunkMap), int64(0)
	for i, paths := range pages {
		leaf := new(page)
		for _, name := range strings.Fields(paths) {
			e := Entry{Path: name, Kind: Link, Target: "x"}
			if dir, ok := strings.CutSuffix(name, "/"); ok {
				e = Entry{Path: dir, Kind: Dir, Perm: 0o700}
			}
			leaf.entries, count = append(leaf.entries, e), count+1
		}
		b := chunks.put(string(codec.Encode(leaf)))
		if root.children = append(root.children, child{leaf.entries[0].Path, b}); lost>>i&1 != 0 {
			delete(chunks, b.ChunkID)
		}
	}
	return a, m, m.plantFolder(t, a, manifestOf(Counts{FoldersAndLinks: count}, root), chunks)
}

var somePages = []string{"a/ b/ c/ d/ e/ f/ a/1", "a/2 b/1 b/in/ b/in/1 c/1", "c/2 c/in/ c/on/", "c/up/ c/in/1 c/on/1 d/1", "e/1", "e/2 f/1"}

// One page has the entries of many folders.
func TestEveryFolderThatALostPageLeavesShortIsNamed(t *testing.T) {
	for _, c := range []struct {
		lost  int
		below string
		want  string
	}{
		{0b10, "", "a b c"},
		{0b1000, "", "c c/in c/on d e"}, // nothing shows that e begins only in the next page
		{0b1100, "", "c d e"},
		{0b100010, "", "a b c e f"},
		{0b1, "", "."},
		{0b10, "b", "b"},
		{0b1000, "c", "c c/in c/on"},
	} {
		a, m, f := plantPages(t, somePages, c.lost)
		out := t.TempDir()
		said := fmt.Sprint(f.Restore(t.Context(), out, RestoreOptions{Path: c.below}))
		var named []string
		for _, rest := range strings.Split(said, `restore "`)[1:] {
			named = append(named, rest[:strings.Index(rest, `"`)])
		}
		if got := strings.Join(named, " "); got != c.want {
			t.Errorf("without the pages %b, the restore of %q names %q, and not %q", c.lost, c.below, got, c.want)
		}
		if c.below != "" {
			continue
		}
		l := locator{memory: m}
		manifest, _ := l.Where(t.Context(), f.Name, client.WhereOptions{})
		h, err := a.Where(t.Context(), l, f.Name, manifest)
		check(t, err)
		for _, dir := range strings.Fields(c.want) {
			if !slices.Contains(h.Lost, path.Join(f.Name, dir)+"/") {
				t.Errorf("without the pages %b, where names %q, and not %q", c.lost, h.Lost, dir)
			}
		}
	}
}

func TestAFolderWhoseEntryIsLostIsRestoredPrivate(t *testing.T) {
	_, _, f := plantPages(t, somePages, 0b1)
	out := t.TempDir()
	said := f.Restore(t.Context(), out, RestoreOptions{})
	info, err := os.Stat(out + "/e")
	if check(t, err); info.Mode().Perm() != 0o700 {
		t.Errorf("it has become %v, and the restore says: %v", info.Mode(), said)
	}
}
