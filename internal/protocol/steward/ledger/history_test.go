package ledger

import (
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestTheEpochLogAddsUpToTheHistory(t *testing.T) {
	var h history
	var volumes []proof.Hash
	for number := range proof.Term(3*record.VolumeEpochs + 5) {
		if volume := h.add(&proof.Epoch{Number: number + 1}); volume != nil {
			volumes = append(volumes, proof.NewTree(volume).Root())
		}
	}
	if !slices.Equal(volumes, h.epochLog.Volumes) || proof.NewTree(append(volumes, proof.NewTree(h.epochLog.Latest).Root())).Root() != h.root() {
		t.Error("the volumes and the latest epochs do not make up the history")
	}
}
