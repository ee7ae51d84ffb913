package archive

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func markersIn(dir string) []string {
	markers, _ := filepath.Glob(dir + "/" + markerPrefix + "*")
	return markers
}

// unfinished is snapshot for the target of a restore that has left something out. It insists on one marker, and returns all else.
func unfinished(t *testing.T, dir string) map[string]string {
	t.Helper()
	markers, seen := markersIn(dir), snapshot(t, dir)
	if len(markers) != 1 {
		t.Fatalf("the markers are %q", markers)
	}
	delete(seen, strings.TrimPrefix(markers[0], dir))
	return seen
}

func TestOnlyARestoreOfWhatWasMissingLetsItsTargetBeAdded(t *testing.T) {
	a, m := newArchive()
	dir, above := treeOf(t, "notes", "reels/list"), t.TempDir()
	write(t, dir+"/reels/film", noise(1<<20))
	f, _ := add(t, a, dir, "tree")
	other, _ := add(t, a, treeOf(t, "letter"), "other")
	film, err := f.Lookup(t.Context(), "reels/film")
	check(t, err)
	saved, out := maps.Clone(m.revisions), above+"/out"
	m.lose(film.content)
	for range 2 {
		if f.Restore(t.Context(), out, RestoreOptions{}) == nil {
			t.Fatal("a lost file is restored")
		}
	}
	check(t, f.Restore(t.Context(), out, RestoreOptions{Path: "notes"}))
	check(t, other.Restore(t.Context(), out, RestoreOptions{}))
	unfinished(t, out)
	for _, tree := range []string{out, above, out + "/reels"} {
		puts := m.puts
		_, err := a.Add(t.Context(), tree, "new", AddOptions{Replace: true, Ignore: []string{".*"}})
		if !errors.Is(err, client.ErrBadInput) || !strings.Contains(err.Error(), filepath.Base(markersIn(out)[0])) || m.puts > puts {
			t.Errorf("an add of %s gives %v, after %d writes", tree, err, m.puts-puts)
		}
	}

	m.revisions = saved
	write(t, out+"/notes", []byte("an edit"))
	if err := f.Restore(t.Context(), out, RestoreOptions{}); !errors.As(err, new(*KeptError)) {
		t.Fatalf("over an edit it gives %v", err)
	}
	add(t, a, out, "tree")
}

func TestATargetIsMarkedBeforeItsFirstChangeAndOnlyThen(t *testing.T) {
	a, _ := newArchive()
	f, _ := add(t, a, treeOf(t, "notes", "reels/list"), "tree")
	out := t.TempDir()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var mu sync.Mutex
	defer func() { syncFile = (*os.File).Sync }()
	syncFile = func(*os.File) error {
		mu.Lock()
		defer mu.Unlock()
		if _, err := os.Stat(out + "/reels"); err == nil && ctx.Err() == nil && len(markersIn(out)) == 0 {
			t.Error("the target has changed, and has no marker")
		} else if err == nil {
			interrupt()
		}
		return nil
	}
	if f.Restore(ctx, out, RestoreOptions{}) == nil || len(markersIn(out)) != 1 {
		t.Fatalf("an interrupted restore leaves the markers %q", markersIn(out))
	}
	check(t, f.Restore(t.Context(), out, RestoreOptions{Sync: true}))
	before, err := os.Stat(out)
	check(t, errors.Join(err, f.Restore(t.Context(), out, RestoreOptions{})))
	if after, _ := os.Stat(out); len(markersIn(out)) > 0 || !after.ModTime().Equal(before.ModTime()) {
		t.Error("a restore that had nothing to do has changed its target")
	}
}
