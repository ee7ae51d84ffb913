package cohort

import "lanternpost.org/lanternpost/proof"

// maxReservations bounds the promises that one term keeps block by block.
const maxReservations = 1 << 14

// promises is the reservations that a member has granted in one term. They need
// no disk, because the term dies with the process.
//
// A write that ends in a conflict, or is abandoned, leaves its reservation behind,
// and a promise can never be taken back. But it can be widened: when there are
// too many, the highest of each collection comes to stand for all of its blocks.
// Seq follows the clock, so that costs a writer one more attempt at worst.
type promises struct {
	byBlock      map[proof.BlockID]*proof.Reservation
	byCollection map[proof.Key]*proof.Reservation
}

// get returns the promise in force for a block of a collection, or nil.
func (ps *promises) get(collection proof.Key, block proof.BlockID) *proof.Reservation {
	if r := ps.byBlock[block]; r != nil {
		return r
	}
	return ps.byCollection[collection]
}

// add records a promise that is no lower than the one in force. It keeps at most so many block by block.
func (ps *promises) add(r *proof.Reservation, block proof.BlockID, most int) {
	if ps.byBlock == nil {
		*ps = promises{make(map[proof.BlockID]*proof.Reservation), make(map[proof.Key]*proof.Reservation)}
	}
	ps.byBlock[block] = r
	if len(ps.byBlock) <= most {
		return
	}
	for _, r := range ps.byBlock {
		if wide := ps.byCollection[r.Collection]; wide == nil || r.Revision.After(wide.Revision) {
			ps.byCollection[r.Collection] = r
		}
	}
	clear(ps.byBlock)
}
