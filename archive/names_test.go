package archive

import (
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
