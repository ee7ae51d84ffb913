package localnet

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

func TestAPeerIsGoneAtEveryStartUntilItsFolderIsPutBack(t *testing.T) {
	dir, aside := t.TempDir(), filepath.Join(t.TempDir(), "peer")
	open := func() (peer *Node, gone []proof.Key) {
		n, err := Open(dir, DefaultPlan(2, 1))
		if err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		return n.All(Peer)[0], n.GonePeers()
	}
	first, gone := open()
	if err := os.Rename(first.Dir, aside); err != nil || len(gone) > 0 {
		t.Fatal(gone, err)
	}
	for start := range 2 {
		if _, gone := open(); !slices.Equal(gone, []proof.Key{first.ID}) {
			t.Errorf("at start %d the gone are %v", start, gone)
		}
	}
	if err := os.RemoveAll(first.Dir); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(aside, first.Dir); err != nil {
		t.Fatal(err)
	}
	if _, gone := open(); slices.Contains(gone, first.ID) {
		t.Error("a peer that is back is still gone")
	}
}
