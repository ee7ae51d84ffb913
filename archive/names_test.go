package archive

import (
	"context"
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func TestAPathIsInTheFolderWithTheShortestNameThatHasIt(t *testing.T) {
	a, _ := newArchive()
	add(t, a, treeOf(t, "both", "only"), "photos/2020")
	add(t, a, treeOf(t, "one"), "photos/2021")
	add(t, a, treeOf(t, "2020/both", "2020/new"), "photos")
	for whole, want := range map[string]string{
		"photos/2020/both": "photos:2020/both", "photos/2020/new": "photos:2020/new", "photos/2020": "photos:2020", "photos": "photos:",
		"photos/2020/only": "photos/2020:only", "photos/2020/none": "photos/2020:none", "photos/2021": "photos/2021:", "photos/2021/": "photos/2021:",
	} {
		if f, path, err := a.OpenPath(t.Context(), whole, client.GetOptions{}); err != nil {
			t.Errorf("%s: %v", whole, err)
		} else if got := f.Name + ":" + path; got != want {
			t.Errorf("%s is %s, not %s", whole, got, want)
		}
	}
}

func TestTheVersionsOfAnObjectHaveTheirOwnSizesAndDifferences(t *testing.T) {
	a, m := newArchive()
	var opened []*Folder
	for _, o := range []Object{{Content: Content{inline: []byte("one")}}, {Content: Content{inline: []byte("two")}}, {ObjectHead: ObjectHead{Marker: true}}} {
		_, err := m.Put(t.Context(), "note", o.Encode(), client.PutOptions{})
		check(t, err)
		f, _ := a.OpenAny(t.Context(), "note", client.GetOptions{})
		opened = append(opened, f)
	}
	history, _ := m.Log(t.Context(), "note")
	versions, err := a.Versions(t.Context(), "note", history)
	if check(t, err); len(versions) != 3 || !versions[history[0]].isMarker || versions[history[1]].isMarker || versions[history[1]].Bytes != 3 {
		t.Errorf("the versions are %v", versions)
	}
	var change Change
	if check(t, opened[0].Diff(t.Context(), opened[1], func(d Difference) error { change = d.Change; return nil })); change != Modified {
		t.Errorf("other bytes are called %q", change)
	}
}

func TestAFoldersOwnNameComesFirstInAListing(t *testing.T) {
	a, _ := newArchive()
	add(t, a, treeOf(t, "only"), "photos/2020")
	add(t, a, treeOf(t, "2020/new", "2021/new"), "photos")
	for whole, want := range map[string]string{"photos/2020": "photos/2020:", "photos/2020/": "photos:2020/", "photos/2021": "photos:2021", "photos": "photos:"} {
		if f, path, err := a.OpenNameOrPath(t.Context(), whole, client.GetOptions{}); err != nil {
			t.Errorf("%s: %v", whole, err)
		} else if got := f.Name + ":" + path; got != want {
			t.Errorf("%s is %s, not %s", whole, got, want)
		}
	}
}

// withoutBytes is a collection that has only the proof of one name.
type withoutBytes struct {
	*memory
	name string
}

func (c withoutBytes) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	if name == c.name && !o.NoBytes {
		return nil, client.ErrRefused
	}
	return c.memory.Get(ctx, name, o)
}

func TestALostBlockHidesNoFolderBelowItsName(t *testing.T) {
	for _, isFolder := range []bool{false, true} {
		a, m := newArchive()
		add(t, a, treeOf(t, "page"), "photos/2020")
		if isFolder {
			add(t, a, treeOf(t, "2020/page"), "photos")
		} else {
			_, err := m.Put(t.Context(), "photos", noise(9000), client.PutOptions{})
			check(t, err)
		}
		a.blocks = withoutBytes{m, "photos"}
		if f, _, err := a.OpenPath(t.Context(), "photos/2020/page", client.GetOptions{}); (f == nil) != isFolder || errors.Is(err, client.ErrRefused) != isFolder {
			t.Errorf("what is lost is a folder (%v): %v", isFolder, err)
		}
		if _, _, err := a.OpenPath(t.Context(), "photos/2020/none", client.GetOptions{}); !errors.Is(err, client.ErrRefused) {
			t.Errorf("a path that it may have gives %v", err)
		}
	}
}
