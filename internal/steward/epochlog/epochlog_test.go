package epochlog

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestEveryEpochOfARetiredCouncilHasABridge(t *testing.T) {
	const volume = record.VolumeEpochs
	var hashes []proof.Hash
	for i := range 5*volume + 100 {
		hashes = append(hashes, proof.ContentRoot(fmt.Append(nil, i)))
	}
	dir, a := Dir(t.TempDir()), record.EpochLog{Latest: hashes[5*volume:]}
	for epochs := range slices.Chunk(hashes[:5*volume], volume) {
		v := &wire.Volume{Epochs: epochs}
		if a.Volumes = append(a.Volumes, Root(v)); dir.Put(v) != nil {
			t.Fatal("not kept")
		}
	}
	var successions []proof.Succession
	for _, count := range []int{1, 7, volume, volume + 1, 3*volume + 500, 5*volume + 99} {
		successions = append(successions, proof.Succession{From: proof.Term(count + 1), History: proof.NewTree(hashes[:count]).Root()})
	}

	first := proof.Term(1)
	for _, s := range successions {
		epochs := []proof.Term{first, (first + s.From) / 2, s.From - 1}
		paths, err := dir.Bridges(a, successions, epochs)
		if err != nil {
			t.Fatal(err)
		}
		for i, epoch := range epochs {
			if paths[i].Root(hashes[epoch-1]) != s.History {
				t.Errorf("the bridge of epoch %d does not lead to the history of %d", epoch, s.From)
			}
		}
		first = s.From
	}

	os.WriteFile(dir.path(a.Volumes[2]), []byte("rot"), 0o600)
	for _, epoch := range []proof.Term{0, 2*volume + 1, first, 1 << 63} {
		if _, err := dir.Bridges(a, successions, []proof.Term{epoch}); !errors.Is(err, wire.ErrMissing) {
			t.Errorf("epoch %d: %v", epoch, err)
		}
	}
	if missing := dir.Missing(a); !slices.Equal(missing, []int{2}) {
		t.Errorf("volumes %v are missing", missing)
	}
}
