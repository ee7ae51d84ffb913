package archive

import (
	"os"
	"slices"
	"testing"
)

func TestAUsersMirrorDropsAFolderThatIsShut(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can add such a tree")
	}
	a, _ := newArchive()
	dir := treeOf(t, "same", "drop/in", "flat/in", "shut/deep/in", "stays/in")
	change(t, dir, "chmod 300 drop; chmod 600 flat; chmod 0 shut shut/deep")
	old, _ := add(t, a, dir, "tree")
	change(t, dir, "rm -r drop flat shut stays")
	f, err := a.Add(t.Context(), dir, "tree", AddOptions{Replace: true})
	check(t, err)
	out := asUser(t) + "/copy"
	check(t, old.Restore(t.Context(), out, RestoreOptions{Sync: true}))
	write(t, out+"/stays/mine", []byte("mine"))
	check(t, os.Chmod(out+"/stays", 0o555))
	if kept := keptBy(t, f.Restore(t.Context(), out, RestoreOptions{Sync: true})); !slices.Equal(kept, []string{"stays/mine"}) {
		t.Errorf("it keeps %q", kept)
	}
	if list, _ := os.ReadDir(out); len(list) != 2 {
		t.Errorf("it leaves %v", list)
	}
	if info, err := os.Stat(out + "/stays"); err != nil || info.Mode().Perm() != 0o555 {
		t.Errorf("the folder that stays is %v: %v", info, err)
	}
}
