package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// pages is a lister that has each page under the name after which it begins.
type pages map[string]*client.Listing

func (p pages) List(_ context.Context, o client.ListOptions) (*client.Listing, error) {
	return p[o.After], nil
}

func TestEveryItemFromAPageInDoubtOnwardsIsMarked(t *testing.T) {
	named := func(names ...string) (entries []client.Entry) {
		for _, name := range names {
			entries = append(entries, client.Entry{Name: name})
		}
		return entries
	}
	for _, doubt := range []client.Caveat{{Gap: true}, {Unconfirmed: true}} {
		for _, tc := range []struct {
			second, third []client.Entry
			marked        []string
		}{
			{named("c", "d"), named("e", "f"), []string{"c", "d", "e", "f"}},
			{nil, named("e", "f"), []string{"e", "f"}},
			{nil, nil, []string{"b"}}, // or no item would carry the doubt
		} {
			var out bytes.Buffer
			err := new(lsCommand).listBlocks(t.Context(), &globals{JSON: true}, pages{
				"":  {Entries: named("a", "b"), Next: "b"},
				"b": {Entries: tc.second, Next: "d", Caveat: doubt},
				"d": {Entries: tc.third},
			}, &out)
			var items []listedBlock
			if !errors.Is(err, doubt) || json.Unmarshal(out.Bytes(), &items) != nil || len(items) != 2+len(tc.second)+len(tc.third) {
				t.Fatalf("with %+v it prints %s, and gives %v", doubt, &out, err)
			}
			for _, item := range items {
				marks := client.Caveat{Gap: item.Gap, Unconfirmed: item.Unconfirmed}
				if slices.Contains(tc.marked, item.Name) && marks != doubt || item.Name == "a" && marks.Err() != nil {
					t.Errorf("with %+v on the second page, %q has %+v", doubt, item.Name, marks)
				}
			}
		}
	}
}

func TestAnEmptyListOfFoldersThatMayLackSomeIsRefusedInJSON(t *testing.T) {
	for _, list := range []archive.List{{Gap: true}, {Unconfirmed: true}, {Forked: true}, {Unanchored: true}, {Newer: []string{"atlas"}}} {
		if err := (&globals{JSON: true}).printFolders(&list); exitCode(err) != exitRefused {
			t.Errorf("%+v gives %v", list, err)
		}
	}
}

func (pages) LongPage(context.Context) int { return client.DefaultListLimit }
