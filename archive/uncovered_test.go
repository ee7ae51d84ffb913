package archive

import (
	"context"
	"testing"

	"lanternpost.org/lanternpost/client"
)

func TestAnAddThatMendsAListMendsWhatItHid(t *testing.T) {
	for _, interrupted := range []bool{false, true} {
		a, m := newArchive()
		dir, o := t.TempDir(), AddOptions{Stamps: t.TempDir() + "/stamps"}
		write(t, dir+"/film", noise(3<<20))
		f, err := a.Add(t.Context(), dir, "tree", o)
		check(t, err)
		list := contentAt(t, f, "film")
		leaf, _, err := (&lists{source: f.source(t.Context())}).leaf(list, 1<<20)
		check(t, err)
		m.revisions[list.names()[0]][0].Kept = false
		l := rottenAtFirst{locator{memory: m}, leaf.names()[0]}
		if interrupted {
			_, err = a.Add(t.Context(), dir, "tree", o) // it has no locator, and so ends before its check
			check(t, err)
		}
		a.locator = func() Locator { return l }
		_, err = a.Add(t.Context(), dir, "tree", o)
		if check(t, err); len(m.revisions[l.name]) != 2 {
			t.Errorf("the rotten chunk was not sent again (after an interruption: %v)", interrupted)
		}
	}
}

// A rottenAtFirst locator finds no holder for the first revision of one name.
type rottenAtFirst struct {
	locator
	name string
}

func (l rottenAtFirst) Where(ctx context.Context, name string, o client.WhereOptions) (*client.Whereabouts, error) {
	if history, _ := l.Log(ctx, name); name == l.name && len(history) == 1 {
		return &client.Whereabouts{Missing: make([]client.Missing, 7)}, nil
	}
	return l.locator.Where(ctx, name, o)
}
