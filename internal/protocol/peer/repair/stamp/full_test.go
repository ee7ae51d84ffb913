package stamp_test

import (
	"errors"
	"testing"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/storage/store"
)

func TestAnOrderIsStampedThoughTheRestOfItsBatchFindsNoRoom(t *testing.T) {
	w, peers := NewWorld(t)
	p := peers[0]
	w.Fill("scan", 30, 100_000, p)
	proposal := w.Cohort.Propose("scan0", 2, nil)
	proposal.Deleted = true
	proposal.Sign(w.Owner)
	order := Revision{Proof: w.Cohort.Prove(proposal)}
	p.Give(order)
	p.Disk.SetCapacity(p.Store.Usage().Bytes + 80_000)
	p.Store.Full() // which has it measure the disk

	_, err := p.Repairer.Stamp(p.Link())
	if stamped := Must(p.Store.Entry(order.Ref())).Stamped; !stamped || !errors.Is(err, store.ErrFull) {
		t.Errorf("the order has a stamp: %v; the round ends with: %v", stamped, err)
	}
}
