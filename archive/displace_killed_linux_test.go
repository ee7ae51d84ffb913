package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
)

// A copy of the target, made just after the exchange, is what a kill at that moment would leave.
func TestAnEditInTheLastMomentOutlivesARestoreThatIsKilled(t *testing.T) {
	if knownbug.Open(t, "archive-7412", "the next restore has deleted the edit") {
		return
	}
	a, _ := newArchive()
	dir, out, killed := treeOf(t, "changed"), t.TempDir(), t.TempDir()
	old, _ := add(t, a, dir, "tree")
	check(t, old.Restore(t.Context(), out, RestoreOptions{}))
	write(t, dir+"/changed", []byte("second"))
	f, _ := add(t, a, dir, "tree")

	real, exchanged := renameBeside, false
	unhook := func() { beforeMove, renameBeside = func(string) {}, real }
	defer unhook()
	beforeMove = func(name string) {
		path := filepath.Join(out, name)
		check(t, errors.Join(os.WriteFile(path+"~", []byte("MINE"), 0o644), os.Rename(path+"~", path)))
	}
	renameBeside = func(root *os.Root, from, to string, flags uint) error {
		err := real(root, from, to, flags)
		if err == nil && flags == renameExchange && !exchanged {
			exchanged = true
			check(t, os.CopyFS(killed, os.DirFS(out)))
		}
		return err
	}
	expectEditsKept(t, out, f.Restore(t.Context(), out, RestoreOptions{}), "changed")
	if unhook(); !exchanged {
		t.Skip("this disk cannot exchange two files")
	}
	hasEdit := func() bool {
		files, _ := filepath.Glob(killed + "/*")
		return slices.ContainsFunc(files, func(path string) bool { return textOf(path) == "MINE" })
	}
	if !hasEdit() {
		t.Fatal("the copy lacks the edit")
	}
	if err := f.Restore(t.Context(), killed, RestoreOptions{}); !hasEdit() {
		t.Errorf("the next restore has deleted the edit, and ended with %v", err)
	}
}
