package archive

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/client"
)

// change runs a shell's commands in a tree.
func change(t *testing.T, dir, commands string) {
	t.Helper()
	cmd := exec.Command("sh", "-ec", commands)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", commands, err, out)
	}
}

func treeWithDisk(t *testing.T) string {
	return treeOf(t, "notes", "media/cover", "media/disk/log", "media/disk/scans/one", "media/disk/scans/two")
}

func TestAFolderThatHasLostFilesAndKeepsNoneIsRefused(t *testing.T) {
	for what, c := range map[string]struct{ commands, emptied string }{
		"a bare mount point":                {"rm -r media/disk/*", "media/disk"},
		"no mount point":                    {"rm -r media/disk", "media/disk"},
		"a marker":                          {"rm -r media/disk/*; touch media/disk/NOT_MOUNTED", "media/disk"},
		"a job has written there":           {"rm -r media/disk/*; echo media/disk/lo > media/disk/log", "media/disk"},
		"a link to the disk's new place":    {"mv media/disk ../elsewhere; ln -s ../../elsewhere media/disk", "media/disk"},
		"a file in its place":               {"rm -r media/disk; echo x > media/disk", "media/disk"},
		"a file from outside has moved in":  {"rm -r media/disk/*; mv media/cover media/disk/", "media/disk"},
		"only some have moved out":          {"mv media/disk/scans/one .; rm media/disk/scans/two", "media/disk/scans"},
		"a move with other bytes":           {"mv media/disk/scans s; echo media/disk/scans/on > s/one", "media/disk/scans"},
		"two folders":                       {"rm -r media", "media"},
		"the disk is at the top, or above":  {"rm -r *; echo x > log", "."},
		"another tree with as many files":   {"mv media/cover media/disk/log media/disk/scans/* .; rm -r media notes; touch x", ""},
		"some files are deleted":            {"rm notes media/disk/log media/disk/scans/one", ""},
		"all have moved":                    {"mv media/disk sorted", ""},
		"all are copies with other times":   {"cp -r media m; rm -r media; mv m media; touch -d 2001-01-01 media/disk/scans/*; rm media/disk/scans/one", ""},
		"one is renamed and one is deleted": {"cd media/disk/scans; mv one other; rm two", ""},
		"all have changed":                  {"for f in media/disk/scans/*; do echo x > $f; done", ""},
	} {
		a, m := newArchive()
		dir := t.TempDir() + "/tree"
		check(t, os.Rename(treeWithDisk(t), dir))
		add(t, a, dir, "tree")
		change(t, dir, c.commands)
		puts := m.puts
		_, err := a.Add(t.Context(), dir, "tree", AddOptions{})
		if c.emptied == "" {
			if err != nil {
				t.Errorf("%s: %v", what, err)
			}
			continue
		}
		if e, ok := errors.AsType[*EmptiedError](err); !ok || !slices.Equal(e.Folders, []string{c.emptied}) || !errors.Is(err, client.ErrBadInput) || m.puts > puts {
			t.Errorf("%s gives %v, after %d writes", what, err, m.puts-puts)
		}
		if _, err := a.Add(t.Context(), dir, "tree", AddOptions{Remove: []string{"other", c.emptied + "x"}}); !errors.Is(err, ErrWouldReplace) {
			t.Errorf("%s, with other folders to remove: %v", what, err)
		}
		confirmed := AddOptions{Remove: []string{"./" + c.emptied + "/"}}
		for _, o := range []AddOptions{{DryRun: true, Replace: true}, confirmed, {}} {
			if _, err := a.Add(t.Context(), dir, "tree", o); err != nil {
				t.Errorf("%s, with %+v: %v", what, o, err)
			}
		}
	}
}

func TestAFolderThatIsExcludedHasLostNothing(t *testing.T) {
	a, _ := newArchive()
	dir := treeWithDisk(t)
	add(t, a, dir, "tree")
	change(t, dir, "rm -r media/disk/*")
	_, err := a.Add(t.Context(), dir, "tree", AddOptions{Exclude: []string{"disk/"}})
	check(t, err)
}

func TestACopyThatWasThereBeforeIsNoMove(t *testing.T) {
	a, _ := newArchive()
	dir := treeWithDisk(t)
	change(t, dir, "cp -r media/disk backup")
	add(t, a, dir, "tree")
	change(t, dir, "rm -r media/disk/*")
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{}); !errors.Is(err, ErrWouldReplace) {
		t.Errorf("it gives %v", err)
	}
}

func TestRemoveDoesNotPassForExclude(t *testing.T) {
	a, m := newArchive()
	dir := treeWithDisk(t)
	add(t, a, dir, "tree")
	write(t, dir+"/media/secret", nil)
	for _, path := range []string{"media", ".", "", "../media"} {
		if _, err := a.Add(t.Context(), dir, "tree", AddOptions{Remove: []string{path}}); !errors.Is(err, client.ErrBadInput) || len(m.revisions["tree"]) > 1 {
			t.Errorf("%q gives %v", path, err)
		}
	}
}

func TestAnIndexThatCannotBeReadLetsOnlyTheSameTreeThrough(t *testing.T) {
	a, m := newArchive()
	dir := mixedTree(t)
	f, _ := add(t, a, dir, "tree")
	m.lose(f.root.children[0].page)
	for _, commands := range []string{"mv leaves ..", "cp -r ../leaves strays; touch strays/one-more"} {
		change(t, dir, commands)
		if _, err := a.Add(t.Context(), dir, "tree", AddOptions{}); !errors.Is(err, ErrWouldReplace) {
			t.Errorf("after %q it gives %v", commands, err)
		}
	}
	change(t, dir, "rm -r strays; mv ../leaves .")
	add(t, a, dir, "tree")
}

func TestWhatGoesAwayDuringAnAddIsNotSavedAsDeleted(t *testing.T) {
	for what, steps := range map[string]map[string]string{
		"a disk is unmounted":          {"notes": "rm -r media/disk/*"},
		"a disk is ejected":            {"notes": "rm -r media/disk"},
		"a disk is away for a while":   {"notes": "mv media/disk ../disk; mkdir media/disk", "z/page": "rmdir media/disk; mv ../disk media"},
		"a file moves behind the walk": {"notes": "mv media/cover a"},
	} {
		a, m := newArchive()
		dir := treeWithDisk(t)
		write(t, dir+"/z/page", nil)
		_, err := a.Add(t.Context(), dir, "tree", AddOptions{Added: func(e Entry) { change(t, dir, steps[e.Path]) }})
		if err == nil || !strings.Contains(err.Error(), dir+"/media") || len(m.revisions["tree"]) > 0 {
			t.Errorf("%s, which gives %v", what, err)
		}
	}
}

func TestATreeThatIsEmptiedDuringAnAddDoesNotReplaceItsFolder(t *testing.T) {
	a, _ := newArchive()
	dir := treeOf(t, "disk/scans")
	add(t, a, dir, "tree")
	if _, err := a.Add(t.Context(), dir, "tree", AddOptions{Added: func(Entry) { check(t, os.Truncate(dir+"/disk/scans", 0)) }}); !errors.Is(err, ErrWouldReplace) {
		t.Errorf("it gives %v", err)
	}
}

func TestAFlatTreeWhoseDiskIsAwayIsRefused(t *testing.T) {
	for what, c := range map[string]struct {
		commands, tree   string
		unnoted, refused bool
	}{
		"as many stray files":                {commands: "rm tree/*; echo x > tree/log; echo x > tree/lock", tree: "tree", refused: true},
		"more stray files":                   {commands: "mv tree away; mkdir tree; for f in a b c; do echo x > tree/$f; done", tree: "tree", refused: true},
		"stray files at another mount point": {commands: "rm tree/*", tree: "other", refused: true},
		"another tree, and half is gone":     {commands: "rm tree/maps", tree: "other", refused: true},
		"another tree, from another home":    {tree: "other", unnoted: true, refused: true},
		"another tree, beside the last":      {tree: "other"},
	} {
		a, m := newArchive()
		dir := treeOf(t, "tree/scans", "tree/maps", "other/log", "other/lock")
		o := AddOptions{Stamps: dir + "/stamps"}
		_, err := a.Add(t.Context(), dir+"/tree", "tree", o)
		check(t, err)
		if change(t, dir, c.commands); c.unnoted {
			o.Stamps = ""
		}
		_, err = a.Add(t.Context(), dir+"/"+c.tree, "tree", o)
		if e, ok := errors.AsType[*EmptiedError](err); c.refused != (ok && slices.Equal(e.Folders, []string{"."})) || c.refused != (len(m.revisions["tree"]) == 1) {
			t.Errorf("%s gives %v", what, err)
		}
		o.Remove = []string{"."}
		if c.refused {
			_, err = a.Add(t.Context(), dir+"/"+c.tree, "tree", o)
			check(t, err)
		}
	}
}
