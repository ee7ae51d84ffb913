package ledger

import (
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestAnnalsAddUpToTheHistory(t *testing.T) {
	var h history
	var shelved []proof.Hash
	for number := range proof.Term(3*record.VolumeEpochs + 5) {
		if volume := h.add(&proof.Epoch{Number: number + 1}); volume != nil {
			shelved = append(shelved, proof.NewTree(volume).Root())
		}
	}
	if !slices.Equal(shelved, h.annals.Volumes) || proof.NewTree(append(shelved, proof.NewTree(h.annals.Latest).Root())).Root() != h.root() {
		t.Error("the volumes and the latest epochs do not make up the history")
	}
}
