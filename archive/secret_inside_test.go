package archive

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

func TestASecretInsideAFileIsNotAdded(t *testing.T) {
	owner := t.TempDir()
	check(t, home.SetIdentity(owner, proof.NewSecret()))
	key, err := os.ReadFile(home.IdentityPath(owner))
	check(t, err)
	for _, before := range [][]byte{noise(300_000), make([]byte, 512)} { // a long note, and the head of a tar file
		a, m := newArchive()
		dir := treeOf(t, "page")
		write(t, dir+"/notes", append(append(before, key...), make([]byte, 1024)...))
		if _, err := a.Add(t.Context(), dir, "tree", AddOptions{}); !errors.Is(err, client.ErrBadInput) {
			t.Errorf("after %d bytes, the add gives %v", len(before), err)
		}
		for name, history := range m.revisions {
			plain := history[0].Data
			if id, isChunk := ChunkOf(name); isChunk {
				plain, err = id.plain(plain, nil)
				check(t, err)
			}
			if bytes.Contains(plain, bytes.TrimSpace(key)) {
				t.Errorf("%s has the key", name)
			}
		}
	}
}
