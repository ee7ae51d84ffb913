package archive

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

// staleCopy returns a target that has the first of two revisions, and the second, which changes one file, drops one and adds one.
func staleCopy(t *testing.T) (a *Archive, m *memory, f *Folder, out string) {
	a, m = newArchive()
	dir, out := treeOf(t, "same", "changed", "dropped"), t.TempDir()
	old, _ := add(t, a, dir, "tree")
	check(t, old.Restore(t.Context(), out, RestoreOptions{}))
	change(t, dir, "rm dropped")
	write(t, dir+"/changed", noise(300_000))
	write(t, dir+"/added", []byte("added"))
	f, _ = add(t, a, dir, "tree")
	return a, m, f, out
}

func textOf(path string) string {
	data, _ := os.ReadFile(path)
	return string(data)
}

// editInPlace changes a file's first bytes, and keeps its size and time.
func editInPlace(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return os.WriteFile(path, []byte("MINE"), 0o644)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString("MINE")
	return errors.Join(err, file.Close(), os.Chtimes(path, info.ModTime(), info.ModTime()))
}

func expectEditsKept(t *testing.T, out string, err error, edited ...string) {
	t.Helper()
	if kept := keptBy(t, err); !slices.Equal(kept, edited) {
		t.Errorf("it keeps %q", kept)
	}
	for _, name := range edited {
		if !strings.HasPrefix(textOf(out+"/"+name), "MINE") {
			t.Errorf("the edit of %s is lost", name)
		}
	}
	if hidden, _ := filepath.Glob(out + "/.*"); len(hidden) > 0 {
		t.Errorf("it leaves %q", hidden)
	}
}

func TestAnEditThatKeepsSizeAndTimeIsKept(t *testing.T) {
	a, m, f, out := staleCopy(t)
	large := contentAt(t, f, "changed").names()
	edit := sync.OnceFunc(func() { check(t, errors.Join(editInPlace(out+"/changed"), editInPlace(out+"/dropped"))) })
	a.chunks = troubled{collection: m, get: func(name string) error {
		if slices.Contains(large, name) {
			edit()
		}
		return nil
	}}
	expectEditsKept(t, out, f.Restore(t.Context(), out, RestoreOptions{Sync: true}), "changed", "dropped")
}

type doubtfulLog struct{ *memory }

func (d doubtfulLog) Log(ctx context.Context, name string) ([]*client.Block, error) {
	log, err := d.memory.Log(ctx, name)
	for _, b := range log {
		b.Fresh = false
	}
	return log, err
}

func TestNothingIsRemovedOnTheWordOfAnUnconfirmedLog(t *testing.T) {
	a, m, f, out := staleCopy(t)
	a.chunks, a.timeout = doubtfulLog{m}, a.timeout/100
	err := f.Restore(t.Context(), out, RestoreOptions{Sync: true})
	if kept := keptBy(t, err); !errors.Is(err, client.ErrRefused) || !slices.Equal(kept, []string{"changed", "dropped"}) || textOf(out+"/dropped") != "dropped" {
		t.Errorf("it gives %v", err)
	}
}

func TestASyncLeavesTheEmptyFoldersOfWhatItKeeps(t *testing.T) {
	a, _ := newArchive()
	dir, out := treeOf(t, "page", "gone/page"), t.TempDir()
	change(t, dir, "mkdir gone/empty")
	old, _ := add(t, a, dir, "tree")
	check(t, old.Restore(t.Context(), out, RestoreOptions{}))
	change(t, dir, "rm -r gone")
	f, err := a.Add(t.Context(), dir, "tree", AddOptions{Replace: true})
	check(t, err)
	change(t, out, "mkdir -p .git/refs/heads tmp; echo mine > .git/HEAD")
	keptBy(t, f.Restore(t.Context(), out, RestoreOptions{Sync: true}))
	change(t, out, "test -d .git/refs/heads; test -d tmp; test ! -e gone; rm .git/HEAD")
	check(t, f.Restore(t.Context(), out, RestoreOptions{Sync: true}))
	if got := snapshot(t, out); !maps.Equal(got, snapshot(t, dir)) {
		t.Errorf("with nothing to keep, it leaves %q", got)
	}
}

func TestWhatASyncCannotReadStopsNoOtherDelete(t *testing.T) {
	_, _, f, out := staleCopy(t)
	change(t, out, "mkdir lost+found")
	defer func() { readDir = fs.ReadDir }()
	readDir = func(in fs.FS, name string) ([]fs.DirEntry, error) {
		if name == "lost+found" {
			return nil, fs.ErrPermission
		}
		return fs.ReadDir(in, name)
	}
	if err := f.Restore(t.Context(), out, RestoreOptions{Sync: true}); !errors.Is(err, fs.ErrPermission) || len(markersIn(out)) > 0 {
		t.Errorf("it gives %v, and leaves %q", err, markersIn(out))
	}
	change(t, out, "test -d lost+found; test ! -e dropped")
}

func TestASyncDeletesNothingOnAnotherDisk(t *testing.T) {
	_, _, f, out := staleCopy(t)
	change(t, out, "mkdir -p media/disk/empty; echo mine > media/disk/photo")
	defer func(real func(*os.File, fs.FileInfo) bool) { isOtherDisk = real }(isOtherDisk)
	isOtherDisk = func(dir *os.File, _ fs.FileInfo) bool { return filepath.Base(dir.Name()) == "disk" }
	if err := f.Restore(t.Context(), out, RestoreOptions{Sync: true, Overwrite: true}); !errors.Is(err, errMounted) {
		t.Errorf("it gives %v", err)
	}
	change(t, out, "test -f media/disk/photo; test -d media/disk/empty; test ! -e dropped")
}

func TestATargetThatAnEarlierRunMadeGetsTheTopsAttributes(t *testing.T) {
	a, m := newArchive()
	dir, out := treeOf(t, "page"), t.TempDir()+"/copy"
	write(t, dir+"/film", noise(300_000))
	change(t, dir, "chmod 750 .; touch -d 2001-01-01 .")
	f, _ := add(t, a, dir, "tree")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	a.chunks = troubled{collection: m, get: func(string) error { interrupt(); return context.Canceled }}
	if f.Restore(ctx, out, RestoreOptions{}) == nil {
		t.Fatal("it was not interrupted")
	}
	a.chunks = m
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	if info, err := os.Stat(out); err != nil || !info.ModTime().Equal(f.Top().Modified) || info.Mode().Perm() != 0o750 {
		t.Errorf("the top has %v and %v", info.Mode(), info.ModTime())
	}
}

// Root could write there all the same, so this looks at the permissions.
func TestAReadOnlyTargetIsWritableOnlyDuringARestore(t *testing.T) {
	a, m, f, out := staleCopy(t)
	change(t, out, "chmod 550 .")
	defer change(t, out, "chmod 750 .")
	large := contentAt(t, f, "changed").names()
	a.chunks = troubled{collection: m, get: func(name string) error {
		if info, _ := os.Stat(out); slices.Contains(large, name) && info.Mode().Perm() != 0o750 {
			t.Errorf("meanwhile it has %v", info.Mode())
		}
		return nil
	}}
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	if info, _ := os.Stat(out); info.Mode().Perm() != 0o550 {
		t.Errorf("in the end it has %v", info.Mode())
	}
}

func TestAnObjectReplacesOnlyAVersionThatIsKept(t *testing.T) {
	for _, olderIsDeleted := range []bool{false, true} {
		a, m := newArchive()
		name, out := shelf.Name(m.Collection(), shelf.ObjectStem("maps", "old/catalogue")), t.TempDir()
		var failure error
		for i, text := range []string{"first", "second"} {
			o := Object{ObjectHead: ObjectHead{Version: VersionID{byte(i)}, Null: olderIsDeleted}, Content: Content{inline: []byte(text)}}
			_, err := m.Put(t.Context(), name, o.Encode(), client.PutOptions{})
			check(t, errors.Join(failure, err))
			f, err := a.OpenAny(t.Context(), "s3/maps/old/catalogue", client.GetOptions{})
			check(t, err)
			failure = f.Restore(t.Context(), out, RestoreOptions{})
		}
		if got := textOf(out + "/catalogue"); (failure != nil) != olderIsDeleted || (got == "first") != olderIsDeleted || errors.Is(failure, client.ErrRefused) {
			t.Errorf("it gives %v, and leaves %q", failure, got)
		}
	}
}

func TestAFileThatAnotherSyncTakesAwayIsNotKept(t *testing.T) {
	defer func() { beforeReading = func(string) {} }()
	for _, becomesFolder := range []bool{false, true} {
		a, _ := newArchive()
		dir, out := treeOf(t, "same", "dropped"), t.TempDir()
		old, _ := add(t, a, dir, "tree")
		check(t, old.Restore(t.Context(), out, RestoreOptions{}))
		rival, readingsBefore := "rm dropped", 0
		if becomesFolder {
			rival, readingsBefore = "rm dropped; mkdir dropped", 1
		}
		change(t, dir, rival)
		f, _ := add(t, a, dir, "tree")
		beforeReading = func(name string) {
			if name != "dropped" {
				return
			} else if readingsBefore--; readingsBefore == -1 {
				change(t, out, rival)
			}
		}
		if err := f.Restore(t.Context(), out, RestoreOptions{Sync: true}); err != nil || readingsBefore >= 0 {
			t.Errorf("after %q it gives %v", rival, err)
		}
	}
}

func TestAMarkerThatAnotherSyncTakesAwayEndsNoComparison(t *testing.T) {
	const marker = ".lanternpost-unfinished-5c3800028a5edab2419419be"
	dir := treeOf(t, "!first", marker)
	tree, err := openTree(dir)
	check(t, err)
	defer tree.root.Close()
	check(t, tree.walk(func(*os.Root, fs.FileInfo, string) error { return os.Remove(dir + "/" + marker) }))
}
