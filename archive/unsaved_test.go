package archive

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

// twoRevisions differ in every way that a restore must deal with. It returns their trees too.
func twoRevisions(t *testing.T, a *Archive) (folders [2]*Folder, trees [2]map[string]string) {
	dir := treeOf(t, "same", "edited", "deleted", "was-file", "was-folder/deep/page", "gone/page")
	write(t, dir+"/large", noise(300_000))
	for i := range 2 * fewPaths {
		write(t, fmt.Sprint(dir, "/many/", i), []byte("old"))
	}
	change(t, dir, "ln -s same link; ln -s same was-link; chmod 555 gone")
	for i := range folders {
		var err error
		folders[i], err = a.Add(t.Context(), dir, "tree", AddOptions{Replace: true})
		check(t, err)
		if trees[i] = snapshot(t, dir); i == 0 {
			change(t, dir, `chmod 755 gone; rm -r deleted was-* gone link; mkdir was-file was-link; echo new | tee edited was-file/page was-link/page was-folder many/* >> large; ln -s edited link`)
		}
	}
	return folders, trees
}

func keptBy(t *testing.T, err error) []string {
	t.Helper()
	kept, ok := errors.AsType[*KeptError](err)
	if !ok || errors.Is(err, client.ErrBadInput) {
		t.Fatalf("nothing is said to be kept: %v", err)
	}
	return kept.Paths
}

func TestASyncGoesFromAnyRevisionToAnyOther(t *testing.T) {
	a, _ := newArchive()
	folders, trees := twoRevisions(t, a)
	out := t.TempDir()
	for _, i := range []int{0, 1, 0, 1} {
		check(t, folders[i].Restore(t.Context(), out, RestoreOptions{Sync: true}))
		if got := snapshot(t, out); !maps.Equal(got, trees[i]) {
			t.Errorf("revision %d came back as\n%q\nwant\n%q", i, got, trees[i])
		}
	}
}

func TestARestoreDestroysNothingThatWasNeverSaved(t *testing.T) {
	for _, sync := range []bool{false, true} {
		a, _ := newArchive()
		folders, trees := twoRevisions(t, a)
		out := t.TempDir()
		check(t, folders[0].Restore(t.Context(), out, RestoreOptions{}))
		// The third keeps its size and time, and the fourth has bytes that were saved at another path.
		change(t, out, `echo mine | tee edited was-file was-folder/mine mine deleted >> large; ln -sf mine link; cp -p many/1 ..; printf own > many/1; touch -r ../1 many/1; cp same many/2`)
		want := []string{"edited", "large", "link", "many/1", "many/2", "was-file"}
		before := snapshot(t, out)
		got := keptBy(t, folders[1].Restore(t.Context(), out, RestoreOptions{Sync: sync}))
		if !slices.Equal(got, want) { // with a folder left out, a sync deletes nothing
			t.Errorf("it keeps %q, want %q", got, want)
		}
		if sync {
			change(t, out, "rm was-file")
			delete(before, "/was-file")
			want = []string{"deleted", "edited", "large", "link", "many/1", "many/2", "mine", "was-folder/mine"}
			if got := keptBy(t, folders[1].Restore(t.Context(), out, RestoreOptions{Sync: true})); !slices.Equal(got, want) {
				t.Errorf("a sync keeps %q, want %q", got, want)
			}
		}
		after := snapshot(t, out)
		for _, at := range append(want, "mine", "deleted", "was-folder/mine") {
			if after["/"+at] != before["/"+at] {
				t.Errorf("%s has changed", at)
			}
		}
		if after["/many/3"] != trees[1]["/many/3"] {
			t.Error("a file that was saved is not replaced")
		}
		check(t, folders[1].Restore(t.Context(), out, RestoreOptions{Sync: true, Overwrite: true}))
		if got := snapshot(t, out); !maps.Equal(got, trees[1]) {
			t.Errorf("overwriting gives\n%q\nwant\n%q", got, trees[1])
		}
	}
}

func TestAFileThatIsWrittenDuringARestoreIsKept(t *testing.T) {
	for _, wasThere := range []bool{false, true} {
		a, m := newArchive()
		dir, out := treeOf(t, "page"), t.TempDir()
		if old, _ := add(t, a, dir, "tree"); wasThere {
			check(t, old.Restore(t.Context(), out, RestoreOptions{}))
		}
		write(t, dir+"/page", []byte("newer"))
		f, _ := add(t, a, dir, "tree")
		edit := sync.OnceFunc(func() { write(t, out+"/page", []byte("a month of work")) })
		a.chunks = troubled{collection: m, get: func(name string) error {
			if strings.HasPrefix(name, chunkPrefix) {
				edit()
			}
			return nil
		}}
		kept := keptBy(t, f.Restore(t.Context(), out, RestoreOptions{}))
		if got, _ := os.ReadFile(out + "/page"); string(got) != "a month of work" || len(kept) != 1 {
			t.Errorf("the file has %q, and %q are kept", got, kept)
		}
	}
}

func TestWhatCannotBeShownToBeSavedIsKeptAndRefused(t *testing.T) {
	a, m := newArchive()
	a.timeout /= 100
	dir := treeOf(t, "page")
	old, _ := add(t, a, dir, "tree")
	write(t, dir+"/page", []byte("newer"))
	f, _ := add(t, a, dir, "tree")
	out := treeOf(t, "page")
	a.chunks = rotten{m, old.Block.Revision}
	if err := f.Restore(t.Context(), out, RestoreOptions{}); len(keptBy(t, err)) != 1 || !errors.Is(err, client.ErrRefused) {
		t.Error(err)
	}
}

func TestASyncThatLacksAChunkDeletesNothing(t *testing.T) {
	a, m := newArchive()
	dir, out := treeOf(t, "before"), t.TempDir()
	old, _ := add(t, a, dir, "tree")
	check(t, old.Restore(t.Context(), out, RestoreOptions{}))
	change(t, dir, "mv before after")
	f, _ := add(t, a, dir, "tree")
	m.lose(contentAt(t, f, "after"))
	if err := f.Restore(t.Context(), out, RestoreOptions{Sync: true}); !errors.Is(err, client.ErrRefused) {
		t.Error(err)
	}
	if _, err := os.Stat(out + "/before"); err != nil {
		t.Errorf("the last copy is gone: %v", err)
	}
}

func TestASyncDeletesNoneOfAHomeAndNothingBehindALink(t *testing.T) {
	a, _ := newArchive()
	f, _ := add(t, a, treeOf(t, "page"), "tree")
	out, outside := treeOf(t, "home/floors"), treeOf(t, "precious")
	check(t, errors.Join(home.SetIdentity(out+"/home", proof.NewSecret()), os.Symlink(outside, out+"/door")))
	if err := f.Restore(t.Context(), out, RestoreOptions{Sync: true, Overwrite: true}); !errors.Is(err, errHome) {
		t.Errorf("it gives %v", err)
	}
	for _, path := range []string{home.IdentityPath(out + "/home"), out + "/home/floors", outside + "/precious"} {
		if _, err := os.Stat(path); err != nil {
			t.Error(err)
		}
	}
}
