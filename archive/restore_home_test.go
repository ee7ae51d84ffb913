package archive

import (
	"crypto/rand"
	"errors"
	"maps"
	"os"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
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

func newStore(t *testing.T) string {
	dir := t.TempDir()
	s, err := store.Open(dir, store.Options{KeepsSpare: true})
	check(t, err)
	check(t, s.Close())
	return dir
}

func TestARestoreLeavesAHomesFilesAloneWhereNoKeyIsInSight(t *testing.T) {
	a, _ := newArchive()
	f, _ := add(t, a, treeOf(t, "floors", "index/log"), "tree")
	keyless, peer, store := treeOf(t, "has-floors"), t.TempDir(), newStore(t)
	check(t, errors.Join(home.SetIdentity(peer, proof.NewSecret()), os.Symlink(store, home.StorePath(peer))))
	for _, own := range [][2]string{{keyless, "floors"}, {store, "index/log"}} {
		write(t, own[0]+"/"+own[1], []byte("the home's"))
		err := f.Restore(t.Context(), own[0], RestoreOptions{})
		if data, _ := os.ReadFile(own[0] + "/" + own[1]); string(data) != "the home's" {
			t.Errorf("%s is replaced, and the restore gives %v", own[1], err)
		}
	}
}

func TestAStoreTakesNoFileOfAnothersBackupButMayShareItsDisk(t *testing.T) {
	a, _ := newArchive()
	backup, _ := add(t, a, newStore(t), "backup")
	out := newStore(t)
	before := snapshot(t, out)
	for target, want := range map[string]error{"": errHome, "/index": client.ErrBadInput, "/index/new": client.ErrBadInput} {
		if err := backup.Restore(t.Context(), out+target, RestoreOptions{}); !errors.Is(err, want) {
			t.Errorf("restoring into %q gives %v, want %v", target, err, want)
		}
	}
	if after := snapshot(t, out); !maps.Equal(before, after) {
		t.Errorf("the store had %v, and now has %v", before, after)
	}
	other, _ := add(t, a, treeOf(t, "floors", "v2-notes", "photos/index"), "other")
	check(t, other.Restore(t.Context(), out, RestoreOptions{}))
	check(t, backup.Restore(t.Context(), out+"/copy", RestoreOptions{}))
}

func TestARestoreOfAHomesBackupCanBeResumedAndRepeated(t *testing.T) {
	a, _ := newArchive()
	dir := treeOf(t, "h/has-floors", "h/floors", "h/grants/one")
	check(t, os.Rename(newStore(t), dir+"/h/store"))
	out := t.TempDir()
	for _, only := range []string{"h/has-floors", "h/store", "", ""} {
		write(t, dir+"/h/floors", []byte(rand.Text()))
		f, _ := add(t, a, dir, "backup")
		check(t, f.Restore(t.Context(), out, RestoreOptions{Path: only}))
	}
	if got, want := snapshot(t, out), snapshot(t, dir); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
