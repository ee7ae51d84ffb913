package archive

import (
	"bytes"
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
)

// The gap opened between the writer's read of the supplement and its write, so the name has no mark after it.
func TestASupplementThatLostAllItsOlderRevisionsHasAGap(t *testing.T) {
	a, m := newArchive()
	check(t, a.enlistElsewhere(t.Context(), "after"))
	a.blocks = withLog{m, func(_ string, log []*client.Block) ([]*client.Block, error) {
		for _, b := range log {
			b.ListGap, b.Fresh, b.Settled = true, false, true
		}
		return log, nil
	}}
	for _, gap := range []bool{true, false} {
		if _, l := listed(t, a); l.Gap != gap {
			t.Errorf("gap %v, want %v", l.Gap, gap)
		}
		check(t, a.MendList(t.Context()))
	}
}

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

// An old write-off, which the owner has mended, is no sign that a later gap has lost anything.
func TestAGapThatHealsLeavesNoMarkOnAListThatWasMendedBefore(t *testing.T) {
	a, m := newArchive()
	add(t, a, t.TempDir(), "during")
	for _, line := range []string{wholeLine, "during\n" + gapLine} {
		_, err := m.Put(t.Context(), supplementName(0), []byte(line), client.PutOptions{})
		check(t, err)
	}
	a.chunks = firstLost{m}
	if names, l := listed(t, a); len(names) != 1 || l.Gap {
		t.Errorf("the list is %q, with gap %v", names, l.Gap)
	}

	a.blocks = withLog{m, func(_ string, log []*client.Block) ([]*client.Block, error) {
		for _, b := range log {
			b.ListGap, b.Gap = true, b.Size == len(wholeLine)
		}
		return log, nil
	}}
	if _, l := listed(t, a); !l.Gap {
		t.Error("had the later gap been written off too, the list would not say so")
	}
}
