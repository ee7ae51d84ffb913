package archive

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func TestNothingIsPublishedThatWasSaidToBeRemoved(t *testing.T) {
	for what, c := range map[string]struct {
		commands, remove string
		first, replace   bool
	}{
		"a new folder":                {commands: "mkdir private; echo x > private/pay", remove: "private"},
		"a new file":                  {commands: "echo x > pay", remove: "pay"},
		"a file as it was":            {remove: "notes"},
		"a folder with edited files":  {commands: "for f in media/disk/scans/*; do echo x > $f; done", remove: "media/disk/scans"},
		"a folder in the first add":   {remove: "media", first: true},
		"a folder, whatever replaces": {remove: "media", replace: true},
	} {
		a, m := newArchive()
		dir := treeWithDisk(t)
		if !c.first {
			add(t, a, dir, "tree")
		}
		change(t, dir, c.commands)
		o, puts := AddOptions{Remove: []string{c.remove}, Replace: c.replace}, m.puts
		if _, err := a.Add(t.Context(), dir, "tree", o); !errors.Is(err, client.ErrBadInput) || m.puts > puts {
			t.Errorf("%s gives %v, after %d writes", what, err, m.puts-puts)
		}
		o.Exclude = []string{"/" + c.remove}
		if _, err := a.Add(t.Context(), dir, "tree", o); err != nil {
			t.Errorf("%s that is also excluded gives %v", what, err)
		}
	}
}

func TestAnEmptyMarkerDoesNotStandForADisk(t *testing.T) {
	for commands, refused := range map[string]bool{
		"rm -r disk; mkdir disk; touch -d 2001-01-01 disk/.keep": true,
		"rm disk/.keep disk/scan; mkfifo disk/.keep disk/scan":   true,
		"rm disk/scan": false,
	} {
		a, _ := newArchive()
		dir := treeOf(t, "notes", "disk/scan")
		write(t, dir+"/disk/.keep", nil)
		add(t, a, dir, "tree")
		change(t, dir, commands)
		_, err := a.Add(t.Context(), dir, "tree", AddOptions{})
		if _, emptied := errors.AsType[*EmptiedError](err); emptied != refused || err != nil && !emptied {
			t.Errorf("%q gives %v", commands, err)
		}
	}
}

func TestAHalfRestoredTreeDoesNotReplaceItsFolder(t *testing.T) {
	const file = "media/disk/scans/two"
	for commands, refused := range map[string]bool{"rm " + file: true, "echo older > " + file: true, "echo x > notes": false} {
		a, m := newArchive()
		dir := treeWithDisk(t)
		add(t, a, dir, "tree")
		write(t, dir+"/"+draftName(file), []byte("media"))
		change(t, dir, commands)
		_, err := a.Add(t.Context(), dir, "tree", AddOptions{})
		if errors.Is(err, ErrWouldReplace) != refused || (len(m.revisions["tree"]) == 1) != refused {
			t.Errorf("%q gives %v", commands, err)
		}
	}
}

func TestATreeThatCouldNotBeRestoredWholeDoesNotReplaceItsFolder(t *testing.T) {
	a, m := newArchive()
	dir, out := treeOf(t, "notes"), t.TempDir()
	write(t, dir+"/film", noise(3<<20))
	f, _ := add(t, a, dir, "tree")
	film, err := f.Lookup(t.Context(), "film")
	check(t, err)
	m.lose(film.content)
	if err := f.Restore(t.Context(), out, RestoreOptions{}); err == nil {
		t.Fatal("a lost file is restored")
	}
	if _, err := a.Add(t.Context(), out, "tree", AddOptions{}); err == nil {
		t.Error("the half-restored tree is saved")
	}
}

func TestAStraySpaceDoesNotLetAnIgnoredFileThrough(t *testing.T) {
	a, _ := newArchive()
	dir := treeOf(t, "notes", "pay.key", "Icon\r")
	for pattern, refused := range map[string]bool{"*.key\r": true, "*.key ": true, " *.key": true, "Icon\r": false, "absent[ ]": false,
		"\ufeffpay.key": true, "pay.key\n*.tmp": true, "pay\u200b.key": true, "pay.key\t*.tmp": true, "my\u00a0notes": true, "\xff\xfep": true, "a[\u200b]b": false, "pay.key\xa0": true, "pay\u2800.key": true, "my notes": false, "caf\xe9": false} {
		if _, err := a.Add(t.Context(), dir, "tree", AddOptions{Ignore: []string{pattern}, DryRun: true}); errors.Is(err, client.ErrBadInput) != refused {
			t.Errorf("%q gives %v", pattern, err)
		}
	}
}
