package archive

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASparseFileComesBackSparse(t *testing.T) {
	a, _ := newArchive()
	dir, out := t.TempDir(), t.TempDir()
	want := make([]byte, 16<<20+5)
	copy(want[3<<20-7:], noise(10_000))
	write(t, dir+"/image", want)
	write(t, dir+"/ends in bytes", append(make([]byte, 100_000), 'x'))
	f, _ := add(t, a, dir, "tree")
	expectRestores(t, f, snapshot(t, dir))
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	var s syscall.Stat_t
	check(t, syscall.Stat(out+"/image", &s))
	if got, _ := os.ReadFile(out + "/image"); !bytes.Equal(got, want) || s.Blocks*512 > 64<<10 {
		t.Errorf("it has %d bytes, and takes %d", len(got), s.Blocks*512)
	}
}

func TestHardLinksAndExtendedAttributesAreCounted(t *testing.T) {
	a, _ := newArchive()
	dir := treeOf(t, "a", "deep/er/tagged", "shared", "secret")
	check(t, os.Link(dir+"/a", dir+"/b"))
	check(t, os.Link(dir+"/a", dir+"/deep/c"))
	check(t, os.Link(dir+"/shared", t.TempDir()+"/outside"))
	for _, path := range []string{"/deep/er/tagged", "/secret"} {
		check(t, unix.Setxattr(dir+path, "user.shelf", []byte("12"), 0))
	}
	f, err := a.Add(t.Context(), dir, "tree", AddOptions{Exclude: []string{"secret"}})
	if check(t, err); f.Unkept != (Unkept{Examples{2, "b"}, Examples{1, "deep/er/tagged"}}) {
		t.Errorf("%+v", f.Unkept)
	}
}
