package release

import (
	"errors"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
)

func TestTheChancesOfEveryGraceFitInOneNote(t *testing.T) {
	s, err := storetest.NewDisk(proof.StoreID{1}).OpenWith(store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	many := make(chances)
	for i := range chanceKey(100) {
		many[^i] = maxChances
	}
	all := graces(slices.Repeat([]grace{{prefix: proof.BlockID{}.Prefix(64), kept: 1 << 62, seen: true, chances: many}}, maxGraces))
	all.endSweep()
	note := codec.Encode(&all)
	if err := errors.Join(s.SetNote(gracesNote, note), codec.Decode(note, &all)); err != nil {
		t.Fatal(err)
	}
	if len(all[0].saved) != len(many) {
		t.Errorf("%d chances of the first grace were saved", len(all[0].saved))
	}
}
