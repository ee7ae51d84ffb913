package archive

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// halfRestored adds a folder, and restores all but one of its files.
func halfRestored(t *testing.T, a *Archive, m *memory, name, out string) *Folder {
	t.Helper()
	dir := treeOf(t, "notes", "reels/list")
	write(t, dir+"/film", noise(1<<20))
	f, _ := add(t, a, dir, name)
	saved := maps.Clone(m.revisions)
	if m.lose(contentAt(t, f, "film")); f.Restore(t.Context(), out, RestoreOptions{}) == nil {
		t.Fatal("a lost file is restored")
	}
	m.revisions = saved
	unfinished(t, out)
	return f
}

// asUser runs the rest of a test without root's rights, and returns a folder of that user's.
func asUser(t *testing.T) string {
	dir := t.TempDir()
	t.Cleanup(func() { change(t, dir, "chmod -R u+rwx .") })
	if os.Geteuid() != 0 {
		return dir
	}
	check(t, errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chown(dir, 4711, 4711), syscall.Seteuid(4711)))
	t.Cleanup(func() { check(t, syscall.Seteuid(0)) })
	if _, err := os.Stat(dir); err != nil {
		t.Skip(err)
	}
	return dir
}

func TestAMarkerGoesOnADiskWithNoLocks(t *testing.T) {
	real := flock
	defer func() { flock = real }()
	flock = func(int, int) error { return syscall.ENOLCK }
	a, m := newArchive()
	out := t.TempDir()
	check(t, halfRestored(t, a, m, "tree", out).Restore(t.Context(), out, RestoreOptions{}))
	add(t, a, out, "tree")
}

func TestAnotherUsersMarkerGoes(t *testing.T) {
	a, m := newArchive()
	out := t.TempDir()
	f := halfRestored(t, a, m, "tree", out)
	marker, own := filepath.Base(markersIn(out)[0]), asUser(t)
	check(t, os.WriteFile(own+"/"+marker, nil, 0))
	if check(t, f.Restore(t.Context(), own, RestoreOptions{})); len(markersIn(own)) > 0 {
		t.Error("a marker that cannot be opened stays")
	}
}

type otherCollection struct{ *memory }

func (otherCollection) Collection() proof.Key { return proof.Key{1} }

func TestAMarkerOutlastsRestoresOfOtherFiles(t *testing.T) {
	for what, c := range map[string]struct {
		stored, name, target string
		sync, foreign        bool
	}{
		"a sync of the folder above":              {stored: "readme", name: "docs", sync: true},
		"a sync that has a folder of that name":   {stored: "photos/readme", name: "docs", sync: true},
		"a sync of the same target":               {stored: "readme", name: "docs", target: "photos", sync: true},
		"a namesake":                              {stored: "readme", name: "tree", target: "photos", foreign: true},
		"the same folder, restored one step away": {stored: "photos/readme", name: "tree"},
	} {
		a, m := newArchive()
		top := t.TempDir()
		halfRestored(t, a, m, "tree", top+"/photos")
		b, n := newArchive()
		other, _ := add(t, b, treeOf(t, c.stored), c.name)
		if c.foreign {
			b.blocks = otherCollection{n}
		}
		if err := other.Restore(t.Context(), filepath.Join(top, c.target), RestoreOptions{Sync: c.sync}); c.sync != errors.As(err, new(*KeptError)) {
			t.Errorf("%s gives %v", what, err)
		}
		if _, err := a.Add(t.Context(), top+"/photos", "tree", AddOptions{Replace: true}); !errors.Is(err, client.ErrBadInput) {
			t.Errorf("after %s, an add gives %v", what, err)
		}
		check(t, other.Restore(t.Context(), filepath.Join(top, c.target), RestoreOptions{Sync: true, Overwrite: true}))
		add(t, b, top, "mirror")
	}
}

func TestACopyWithAMarkerAndADraftMendsAnIndex(t *testing.T) {
	a, m := newArchive()
	dir := t.TempDir()
	for i := range 400 {
		write(t, fmt.Sprintf("%s/%03d", dir, i), noise(100))
	}
	f, _ := add(t, a, dir, "tree")
	if m.lose(f.root.children[0].page); f.Restore(t.Context(), dir, RestoreOptions{}) == nil {
		t.Fatal("a lost index is restored")
	}
	write(t, dir+"/"+draftName("000"), nil)
	r, err := a.Check(t.Context(), locator{memory: m}, "tree", CheckOptions{RepairFrom: dir})
	if check(t, err); len(r.Lost) > 0 {
		t.Errorf("lost: %q", r.Lost)
	}
}

func TestASyncDeletesThoughTheDiskHasNoRoomForAMarker(t *testing.T) {
	a, _ := newArchive()
	dir, out := treeOf(t, "notes", "old", "attic/older"), t.TempDir()
	f, _ := add(t, a, dir, "tree")
	check(t, f.Restore(t.Context(), out, RestoreOptions{}))
	change(t, dir, "rm -r old attic")
	f, err := a.Add(t.Context(), dir, "tree", AddOptions{Replace: true})
	check(t, err)
	defer func() { syncFile = (*os.File).Sync }()
	syncFile = func(*os.File) error {
		if len(markersIn(out)) > 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	check(t, f.Restore(t.Context(), out, RestoreOptions{Sync: true}))
}

func TestAUserRestoresAndSyncsWhatItsOwnerMayNotRead(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can add such a tree")
	}
	a, _ := newArchive()
	dir := treeOf(t, "shut", "drop/in", "flat/in")
	change(t, dir, "chmod 0 shut; chmod 300 drop; chmod 600 flat")
	old, _ := add(t, a, dir, "tree")
	write(t, dir+"/shut", []byte("newer"))
	f, _ := add(t, a, dir, "tree")
	out := asUser(t) + "/copy"
	for _, sync := range []bool{false, true} {
		for _, revision := range []*Folder{old, old, f} {
			check(t, revision.Restore(t.Context(), out, RestoreOptions{Sync: sync}))
		}
	}
	if info, err := os.Stat(out + "/shut"); err != nil || info.Mode() != 0 || info.Size() != 5 {
		t.Errorf("it is %v: %v", info, err)
	}
}

func TestAFileThatCannotBeReadIsNotTakenForEdited(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can make another user's file")
	}
	a, _ := newArchive()
	f, _ := add(t, a, treeOf(t, "notes"), "tree")
	out := asUser(t)
	check(t, errors.Join(syscall.Seteuid(0), os.WriteFile(out+"/notes", []byte("old"), 0o600), syscall.Seteuid(4711)))
	if kept, ok := errors.AsType[*KeptError](f.Restore(t.Context(), out, RestoreOptions{})); !ok || kept.unread != 1 {
		t.Errorf("it gives %v", kept)
	}
	if len(markersIn(out)) != 1 {
		t.Error("the file may be old, and there is no marker")
	}
}
