package archive

import (
	"errors"
	"os"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

func TestARestoreLeavesAHomesOwnFilesAlone(t *testing.T) {
	a, _ := newArchive()
	dir := treeOf(t, "genesis.json", "h/genesis.json", "h/floors/1", "h/grants/one", "h/gateway.token/1", "h/store/log", "h/consensus/data", "h/left", "h/notes/floors", "h/page")
	above, _ := add(t, a, dir, "above")
	into, _ := add(t, a, dir+"/h", "into")
	out := t.TempDir()
	own := []string{"genesis.json", "floors", "grants/one", "gateway.token", "store/log", "consensus/data"}
	check(t, home.SetIdentity(out+"/h", proof.NewSecret()))
	check(t, errors.Join(os.Symlink(t.TempDir(), out+"/h/store"), os.Symlink("h/grants", out+"/link")))
	for _, name := range own {
		write(t, out+"/h/"+name, []byte("the home's"))
	}
	for _, c := range []struct {
		folder       *Folder
		target, path string
		want         error
	}{
		{into, "/h", "", errHome},
		{above, "", "", errHome},
		{into, "/h", "grants/one", errHome},
		{above, "", "h/genesis.json", errHome},
		{above, "", "h/page", nil},
		{into, "/h/store", "", client.ErrBadInput},
		{into, "/link/new", "", client.ErrBadInput},
		{into, "/h/mine", "", nil},
	} {
		if err := c.folder.Restore(t.Context(), out+c.target, RestoreOptions{Path: c.path}); !errors.Is(err, c.want) {
			t.Errorf("restoring %q into %q gives %v, want %v", c.path, c.target, err, c.want)
		}
	}
	for _, name := range own {
		if data, err := os.ReadFile(out + "/h/" + name); string(data) != "the home's" {
			t.Errorf("%s holds %q: %v", name, data, err)
		}
	}
	got, want := snapshot(t, out), snapshot(t, dir)
	for _, name := range []string{"/genesis.json", "/h/notes/floors", "/h/page"} {
		if got[name] != want[name] {
			t.Errorf("%s is not restored", name)
		}
	}
	if _, made := got["/h/left"]; made {
		t.Error("the home now says that its peer has left")
	}
}

func TestAnotherProgramsKeyMakesNoHome(t *testing.T) {
	a, _ := newArchive()
	f, _ := add(t, a, treeOf(t, "identity.key", "store/log"), "tree")
	out := t.TempDir()
	for range 2 {
		check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	}
}

func TestARestoreLeavesAHomesFilesAloneWhereNoKeyIsInSight(t *testing.T) {
	a, _ := newArchive()
	f, _ := add(t, a, treeOf(t, "floors", "log"), "tree")
	keyless, peer, store := treeOf(t, "has-floors"), t.TempDir(), t.TempDir()
	check(t, errors.Join(home.SetIdentity(peer, proof.NewSecret()), os.Symlink(store, home.StorePath(peer))))
	for _, own := range [][2]string{{keyless, "floors"}, {store, "log"}} {
		write(t, own[0]+"/"+own[1], []byte("the home's"))
		err := f.Restore(t.Context(), own[0], RestoreOptions{})
		if data, _ := os.ReadFile(own[0] + "/" + own[1]); string(data) != "the home's" {
			t.Errorf("%s is replaced, and the restore gives %v", own[1], err)
		}
	}
}
