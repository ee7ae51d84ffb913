package archive

import (
	"bytes"
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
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
