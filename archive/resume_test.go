package archive

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/client"
)

const filmBytes = 12 << 20

// cutShort restores a folder with one large file until its last third, which fails, and returns the draft that is left.
func cutShort(t *testing.T, f *Folder, m *memory, out string, interrupt bool) string {
	t.Helper()
	leaf, _, err := (&lists{source: f.source(t.Context())}).leaf(contentAt(t, f, "film"), filmBytes*2/3)
	check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	progress := new(Progress)
	f.archive.chunks = troubled{collection: m, get: func(name string) error {
		if !slices.Contains(leaf.names(), name) {
			return nil
		} else if interrupt && progress.Moved.Load() > filmBytes/2 {
			cancel()
		}
		return client.ErrRefused
	}}
	if err := f.Restore(ctx, out, RestoreOptions{Progress: progress}); err == nil {
		t.Fatal("the restore succeeded")
	}
	f.archive.chunks = m
	left := slices.Collect(maps.Keys(unfinished(t, out)))
	if len(left) != 1 || !draftPattern.MatchString(filepath.Base(left[0])) {
		t.Fatalf("it has left %q", left)
	}
	return out + left[0]
}

func TestARestoreGoesOnWithinAFileAndTrustsNoneOfItsDraft(t *testing.T) {
	film := noise(filmBytes)
	for what, c := range map[string]struct {
		interrupt, resumes bool
		spoil              func(draft, other string) error
	}{
		"an outage":       {resumes: true},
		"an interruption": {resumes: true, interrupt: true},
		"junk at its end": {resumes: true, spoil: func(draft, _ string) error { return os.Truncate(draft, 2*filmBytes) }},
		"a wrong start":   {spoil: func(draft, _ string) error { return os.WriteFile(draft, make([]byte, filmBytes), 0o600) }},
		"a second name":   {spoil: os.Link},
		"open to others":  {spoil: func(draft, _ string) error { return os.Chmod(draft, 0o666) }},
	} {
		a, m := newArchive()
		dir, out, other := t.TempDir(), t.TempDir(), t.TempDir()+"/other"
		write(t, dir+"/film", film)
		f, _ := add(t, a, dir, "tree")
		if draft := cutShort(t, f, m, out, c.interrupt); c.spoil != nil {
			check(t, c.spoil(draft, other))
		}
		progress := new(Progress)
		check(t, f.Restore(t.Context(), out, RestoreOptions{Progress: progress}))
		got, _ := os.ReadFile(out + "/film")
		if left, _ := os.ReadDir(out); !bytes.Equal(got, film) || len(left) != 1 {
			t.Errorf("after %s the film has %d bytes, and the folder %d names", what, len(got), len(left))
		}
		if moved := progress.Moved.Load(); moved < filmBytes/2 != c.resumes || progress.Done.Load() != filmBytes {
			t.Errorf("after %s it fetched %d bytes, and counts %d as done", what, moved, progress.Done.Load())
		}
		if info, err := os.Stat(other); err == nil && info.Size() == filmBytes {
			t.Error("it wrote to a file outside its folder")
		}
	}
}

func TestADraftThatNoFileTakesUpIsRemoved(t *testing.T) {
	a, m := newArchive()
	dir, out := t.TempDir(), t.TempDir()
	write(t, dir+"/film", noise(filmBytes))
	f, _ := add(t, a, dir, "tree")
	draft := cutShort(t, f, m, out, false)
	other, _ := add(t, a, treeOf(t, "page"), "other")
	check(t, other.Restore(t.Context(), out, RestoreOptions{}))
	if _, err := os.Lstat(draft); err == nil {
		t.Error("the draft is still there")
	}
}

func TestWhatARestoreHasLeftIsNeverAdded(t *testing.T) {
	a, _ := newArchive()
	drafts := []string{".lanternpost-" + strings.Repeat("A", 26), draftName("film"), draftName("deep/film")}
	dir := treeOf(t, append(drafts, "page", ".lanternpost-notes")...)
	var told []string
	f, err := a.Add(t.Context(), dir, "tree", AddOptions{Unfinished: func(path string) { told = append(told, path) }})
	if check(t, err); f.Files != 2 || len(told) != len(drafts) {
		t.Errorf("%d files were saved, and it told of %q", f.Files, told)
	}
	if err := compare(f.source(t.Context()), &f.Manifest, dir); !errors.Is(err, ErrMismatch) {
		t.Errorf("a tree with drafts is compared as if it had none: %v", err)
	}
	if _, err := a.Add(t.Context(), dir+"/"+drafts[1], "lone", AddOptions{}); !errors.Is(err, client.ErrBadInput) {
		t.Errorf("a draft by itself gives %v", err)
	}
}

func TestWhatVanishesDuringAnAddIsNoBadInput(t *testing.T) {
	for _, gone := range []string{"z", "folder"} {
		a, m := newArchive()
		dir := treeOf(t, "a", "folder/b", "m", "z")
		_, err := a.Add(t.Context(), dir, "tree", AddOptions{Added: func(e Entry) {
			if e.Path == "m" {
				check(t, os.RemoveAll(dir+"/"+gone))
			}
		}})
		if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, client.ErrBadInput) || len(m.revisions["tree"]) > 0 ||
			!strings.Contains(err.Error(), dir+"/"+gone+" vanished") {
			t.Errorf("without %s it gives %v", gone, err)
		}
	}
}
