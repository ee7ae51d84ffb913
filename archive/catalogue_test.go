package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

func wantListed(t *testing.T, a *Archive, gap bool, want ...string) {
	t.Helper()
	if names, l := listed(t, a); !slices.Equal(names, want) || l.Gap != gap || l.Unconfirmed {
		t.Errorf("the list is %q, with the caveat %+v; want %q", names, l.Caveat(), want)
	}
	for _, name := range want {
		if added, err := a.Added(t.Context(), name); !added {
			t.Errorf("%.20q is said not to have been added, %v", name, err)
		}
	}
}

func TestAFolderIsListedWhateverBecomesOfItsFirstLabel(t *testing.T) {
	a, m := newArchive()
	long := strings.Repeat("l", proof.MaxNameBytes)
	a.blocks = troubled{collection: m, put: func(name string, save func() error) error {
		if name == labelsOf(m.Collection(), "diverted")[0] {
			return client.ErrRefused
		}
		return save()
	}}
	for _, name := range []string{"deleted", "diverted", long, "overwritten"} {
		add(t, a, t.TempDir(), name)
	}
	m.revisions[labelsOf(m.Collection(), "deleted")[0]][0].Deleted = true
	_, err := m.Put(t.Context(), labelsOf(m.Collection(), "overwritten")[0], nil, client.PutOptions{})
	check(t, err)
	wantListed(t, a, false, "deleted", "diverted", long, "overwritten")
}

func TestALabelIsWrittenAgainOnlyIfFewMembersHaveIt(t *testing.T) {
	a, m := newArchive()
	label := labelsOf(m.Collection(), "maps")[0]
	for _, want := range []int{1, 1, 2} {
		if want == 2 {
			m.revisions[label][0].Kept = false
		}
		if add(t, a, t.TempDir(), "maps"); len(m.revisions[label]) != want {
			t.Errorf("the label has %d revisions, want %d", len(m.revisions[label]), want)
		}
	}
}

func TestFoldersOfEarlierReleasesAreListedAndTheirGapStaysUntilMended(t *testing.T) {
	for _, marked := range []string{firstVolume + "/2", supplementPrefix + "1", gapName} {
		a, m := newArchive()
		for _, name := range []string{"a", "b", "c", "d"} {
			add(t, a, t.TempDir(), name)
			delete(m.revisions, labelsOf(m.Collection(), name)[0])
		}
		for _, old := range [][2]string{{firstVolume, "a\n"}, {firstVolume + "/2", "b"}, {supplementPrefix + "1", "c"}, {supplementPrefix + "1", "d"}} {
			if old[0] == marked && old[1] != "d" {
				old[1] += "\n" + gapLine
			}
			_, err := m.Put(t.Context(), old[0], []byte(old[1]), client.PutOptions{})
			check(t, err)
		}
		if marked == gapName {
			check(t, a.MarkListGap(t.Context()))
		}
		add(t, a, t.TempDir(), "e")
		wantListed(t, a, true, "a", "b", "c", "d", "e")
		check(t, a.MendList(t.Context()))
		wantListed(t, a, false, "a", "b", "c", "d", "e")

		a.chunks = troubled{collection: m, get: func(name string) error { return map[string]error{firstVolume: client.ErrRefused}[name] }}
		if _, l := listed(t, a); !l.Unconfirmed {
			t.Error("a list that lacks a block which cannot be read is confirmed")
		}
		a.chunks, m.revisions[firstVolume][0].Deleted = m, true
		wantListed(t, a, true, "a", "b", "c", "d", "e") // mending has given each a label
	}
}

func TestADoubtfulListingNeitherPassesForWholeNorShowsThatANameWasNeverAdded(t *testing.T) {
	for _, caveat := range []client.Caveat{{Unconfirmed: true}, {Gap: true}} {
		a, m := newArchive()
		m.listCaveat = caveat
		add(t, a, t.TempDir(), "maps")
		if _, l := listed(t, a); l.Caveat().Unconfirmed != caveat.Unconfirmed || l.Gap != caveat.Gap {
			t.Errorf("the list has %+v, want %+v", l.Caveat(), caveat)
		}
		a.chunks = troubled{collection: m, get: func(string) error { return client.ErrRefused }}
		if _, err := a.Added(t.Context(), "other"); !errors.Is(err, client.ErrRefused) {
			t.Errorf("with %+v, a name that is not listed gives %v", caveat, err)
		}
	}
}

// A vast collection has 65,536 cohorts, and notes which are listed.
type vast struct {
	*memory
	asked sync.Map
}

func (v *vast) List(ctx context.Context, o client.ListOptions) (*client.Listing, error) {
	if len(o.Within) == 0 || slices.ContainsFunc(o.Within, func(span proof.Prefix) bool { return span.Len < 16 }) {
		return nil, client.ErrRefused
	}
	for _, span := range o.Within {
		v.asked.Store(span.Truncate(16), nil)
	}
	return v.memory.List(ctx, o)
}

func TestTheListOfFoldersAsksTenCohortsOfAnyNumber(t *testing.T) {
	a, m := newArchive()
	names := strings.Split("abcdefghijklmnop", "")
	for _, name := range names {
		add(t, a, t.TempDir(), name)
	}
	v, asked := &vast{memory: m}, 0
	a.blocks = v
	wantListed(t, a, false, names...)
	for range v.asked.Range {
		asked++
	}
	if asked != 10 {
		t.Errorf("%d cohorts were asked", asked)
	}
}

func TestTheVolumesOfEarlierReleasesAreFollowedPastOneThatIsLost(t *testing.T) {
	for lost := 1; lost <= 9; lost++ {
		a, m := newArchive()
		var want []string
		for i := 1; i <= 9; i++ {
			if i != lost {
				want = append(want, fmt.Sprint(i))
				_, err := m.Put(t.Context(), strings.TrimSuffix(fmt.Sprint(firstVolume, "/", i), "/1"), fmt.Append(nil, i), client.PutOptions{})
				check(t, err)
			}
		}
		if c, err := a.catalogue(t.Context(), ""); !slices.Equal(c.names, want) || err != nil {
			t.Errorf("without volume %d, the names are %q, %v", lost, c.names, err)
		}
	}
}

func TestANewFoldersLabelIsSavedBeforeItsChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, m := newArchive()
		a.blocks = troubled{collection: m, put: func(name string, save func() error) error {
			time.Sleep(leastPatience / 2)
			m.mu.Lock()
			if chunks := m.chunkNames(); IsPartOfList(name) && len(chunks) > 0 {
				t.Errorf("an add that stopped now would leave %q to no sweep", chunks)
			}
			m.mu.Unlock()
			return save()
		}}
		add(t, a, treeOf(t, "page"), "tree")
	})
}
