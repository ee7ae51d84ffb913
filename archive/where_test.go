package archive

import (
	"bytes"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/knownbug"
)

// Any writer can put junk under one of a chunk's spare names. "For a folder it checks every chunk."
func TestJunkUnderAChunksSpareNameDoesNotHideItsLoss(t *testing.T) {
	if knownbug.Open(t, "archive-11") {
		return
	}
	a, m := newArchive()
	dir := t.TempDir()
	write(t, dir+"/deed", bytes.Repeat([]byte("x"), smallFileBytes+1))
	f, _ := add(t, a, dir, "tree")
	names := contentAt(t, f, "deed").names()
	_, err := m.Put(t.Context(), names[1], []byte("junk"), client.PutOptions{})
	check(t, err)
	delete(m.revisions, names[0])

	l := locator{memory: m}
	manifest, _ := l.Where(t.Context(), "tree", client.WhereOptions{})
	h, err := a.Where(t.Context(), l, "tree", manifest)
	check(t, err)
	if len(h.Lost) == 0 {
		t.Errorf("where finds %d files lost and %d at risk, but restore says: %v", len(h.Lost), len(h.AtRisk), f.Restore(t.Context(), t.TempDir(), RestoreOptions{}))
	}
}
