package archive

import (
	"math"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func TestAFolderOpensWithOptionsThatAskForNoBytes(t *testing.T) {
	a, _ := newArchive()
	add(t, a, treeOf(t, "notes"), "tree")
	if f, err := a.Open(t.Context(), "tree", client.GetOptions{NoBytes: true}); err != nil || f.Files != 1 {
		t.Errorf("it gives %+v, %v", f, err)
	}
}

func TestAReversedRangeOfAFileIsEmpty(t *testing.T) {
	a, _ := newArchive()
	dir := t.TempDir()
	write(t, dir+"/first in the pack", noise(20))
	write(t, dir+"/small", noise(10))
	write(t, dir+"/large", noise(3<<20))
	f, _ := add(t, a, dir, "tree")
	for _, name := range []string{"small", "large"} {
		file, err := f.Lookup(t.Context(), "/"+name)
		check(t, err)
		for _, r := range [][2]int64{{5, 2}, {math.MaxInt64, 2}, {5, math.MinInt64}, {math.MaxInt64, math.MinInt64}} {
			for data, err := range f.Read(t.Context(), file, r[0], r[1]) {
				if len(data) > 0 || err != nil {
					t.Errorf("%v of the %s file gives %d bytes, %v", r, name, len(data), err)
				}
			}
		}
	}
}
