package repair_test

import (
	"testing"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// An earlier release made no note of its handovers. The collection that is being moved has nothing in this cohort.
func TestAMembersOwnVoteShowsThatItFinishedItsHandover(t *testing.T) {
	w, peers := NewWorld(t)
	earlier := w.Cohort.Commit("earlier", 1, []byte("earlier"))
	w.Rotate(peers...)
	ch := &w.Cohort.Charter
	for seat, p := range peers {
		ch.Members[seat].Store = p.Store.ID()
	}
	w.Epochs = w.Epochs[:len(w.Epochs)-1]
	ch.Anchor = w.Epoch(ch.Hash())[0]
	w.Route.Charter = *ch
	saved := w.Cohort.Commit("deed", 1, []byte("deed"))
	for seat, p := range peers {
		Must(p.Accept(earlier, nil))
		want := seat > 0 && saved.Votes.Has(seat)
		if seat > 0 {
			Must(p.Accept(saved, nil))
		}
		page := Must(p.ServeSalvage(&wire.Salvage{Collection: proof.Key{1}}))
		if len(page.Seats) != 1 || page.Seats[0].Ready != want {
			t.Errorf("seat %d says %+v, and ready should be %v", seat, page.Seats, want)
		}
	}
}
