package archive

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

func TestAChunkThatWasLostAndWrittenOverIsMissingWithAGap(t *testing.T) {
	a, m := newArchive()
	dir := t.TempDir()
	write(t, dir+"/deed", bytes.Repeat([]byte("x"), smallFileBytes+1))
	f, _ := add(t, a, dir, "tree")
	chunk := contentAt(t, f, "deed")
	m.lose(chunk)
	_, err := m.Put(t.Context(), chunk.names()[0], []byte("junk"), client.PutOptions{})
	check(t, err)
	m.revisions[chunk.names()[0]][0].ListGap = true
	if _, err := a.Chunk(t.Context(), chunk.ChunkID); !errors.Is(err, client.ErrGap) {
		t.Error(err)
	}
}

// searching is a collection whose cohorts all look for lost terms. It hides the blocks that were written before.
type searching struct {
	*memory
	lost map[string]bool
}

func (m *memory) openGap() searching {
	c := searching{m, make(map[string]bool)}
	for name := range m.revisions {
		c.lost[name] = true
	}
	return c
}

func (c searching) Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	b, err := c.memory.Get(ctx, name, o)
	if err != nil || c.lost[name] {
		return nil, errors.Join(client.ErrRefused, client.ErrGap)
	}
	return b, nil
}

func (c searching) List(ctx context.Context, o client.ListOptions) (*client.Listing, error) {
	page, err := c.memory.List(ctx, o)
	page.Entries = slices.DeleteFunc(page.Entries, func(e client.Entry) bool { return c.lost[e.Name] })
	page.Caveat.Gap, page.Searching = true, true
	return page, err
}

func TestFoldersThatAreAddedAcrossAnOpenGapAreListedAndHideNoOthers(t *testing.T) {
	a, m := newArchive()
	add(t, a, t.TempDir(), "before")
	a.blocks = m.openGap()
	a.chunks = a.blocks
	dir := treeOf(t, "page")
	for _, name := range []string{"during", "during too", "during"} {
		if f, _ := add(t, a, dir, name); f.Unlisted != nil {
			t.Errorf("%s is unlisted: %v", name, f.Unlisted)
		}
	}
	if names, l := listed(t, a); !slices.Equal(names, []string{"during", "during too"}) || !l.Gap {
		t.Errorf("during the gap the list is %q, with gap %v", names, l.Gap)
	}
	a.blocks, a.chunks = m, m
	wantListed(t, a, false, "before", "during", "during too") // a gap that heals leaves no trace
}

func TestAFolderOfWhichGapsHideEveryTraceIsNotReplaced(t *testing.T) {
	if knownbug.Limit(t, "archive-310", "the block has replaced the folder") {
		return
	}
	a, m := newArchive()
	add(t, a, treeOf(t, "page"), "tree")
	a.blocks = m.openGap()
	a.chunks = a.blocks
	if m.putGuarded(t, a, "tree", "a block", 1) == nil {
		t.Error("the block has replaced the folder")
	}
}

// oneUnheard is a searching collection in which the cohort of one span has no gap, and is short of members.
type oneUnheard struct {
	searching
	span proof.Prefix
}

func (c oneUnheard) List(ctx context.Context, o client.ListOptions) (*client.Listing, error) {
	page, err := c.searching.List(ctx, o)
	page.Caveat.Unconfirmed = slices.Contains(o.Within, c.span)
	page.Caveat.Gap = !slices.Equal(o.Within, []proof.Prefix{c.span})
	return page, err
}

func TestAGapInOneCohortOfTheListExcusesNoDoubtInAnother(t *testing.T) {
	a, m := newArchive()
	for _, span := range append(shelf.Spans(m.Collection(), shelf.Labels), a.spansOf(firstParts)...) {
		a.blocks = oneUnheard{m.openGap(), span}
		a.chunks = a.blocks
		if err := m.putGuarded(t, a, "block", "a block", 1); !errors.Is(err, client.ErrRefused) {
			t.Errorf("with no word from %v it gives %v", span, err)
		}
	}
}

func TestMendingAnOldListExcusesNoNameThatItHasMissed(t *testing.T) {
	const supplement = supplementPrefix + "1"
	for trouble, spoil := range map[string]func(*memory) collection{
		"the log is refused": func(m *memory) collection {
			return withLog{m, func(string, []*client.Block) ([]*client.Block, error) { return nil, client.ErrRefused }}
		},
		"the log is unconfirmed": func(m *memory) collection {
			return withLog{m, func(_ string, log []*client.Block) ([]*client.Block, error) {
				log[0].Fresh = false
				return log[:1], nil
			}}
		},
		"its bytes are refused": func(m *memory) collection { return rotten{m, m.revisions[supplement][1].Revision} },
	} {
		a, m := newArchive()
		m.save(supplement, gapLine, 1)
		for _, name := range []string{"letters", "maps"} {
			add(t, a, t.TempDir(), name)
			delete(m.revisions, labelsOf(m.Collection(), name)[0])
			m.save(supplement, name, 1)
		}
		letters := m.revisions[supplement][1].Revision
		a.chunks = spoil(m)
		if _, err := a.Added(t.Context(), "letters"); !errors.Is(err, client.ErrRefused) {
			t.Errorf("%s, and a name that is not shown gives %v", trouble, err)
		}
		if err := a.MendList(t.Context()); !errors.Is(err, client.ErrRefused) || len(m.revisions[supplement]) != 3 {
			t.Errorf("%s, and mending gives %v", trouble, err)
		}
		a.chunks = m
		check(t, a.MendList(t.Context()))
		a.chunks = rotten{m, letters}
		wantListed(t, a, false, "letters", "maps")
	}
}

func TestAnOldListWhoseBytesHaveRottedStopsNoAddAndCanBeMended(t *testing.T) {
	a, m := newArchive()
	volume, _ := m.save(firstVolume, "letters", 1)
	a.blocks = rotten{m, volume.Revision}
	a.chunks = a.blocks
	add(t, a, t.TempDir(), "maps")
	if names, l := listed(t, a); !slices.Equal(names, []string{"maps"}) || l.Fresh() {
		t.Errorf("the list is %q, fresh %v", names, l.Fresh())
	}
	if err := a.MendList(t.Context()); !errors.Is(err, client.ErrRefused) {
		t.Errorf("mending gives %v", err)
	}
	m.save(firstVolume, "", 2)
	m.revisions[firstVolume][0].Deleted = true // as that refusal advises
	wantListed(t, a, true, "maps")
	add(t, a, t.TempDir(), "letters")
	check(t, a.MendList(t.Context()))
	wantListed(t, a, false, "letters", "maps")
}

// withLog is a collection whose logs a test may change.
type withLog struct {
	*memory
	change func(name string, log []*client.Block) ([]*client.Block, error)
}

func (c withLog) Log(ctx context.Context, name string) ([]*client.Block, error) {
	log, _ := c.memory.Log(ctx, name)
	return c.change(name, log)
}
