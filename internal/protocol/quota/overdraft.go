package quota

import (
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// An overdraft is what tombstones that free nothing here have taken, since a collection last had room in a seat.
//
// A member knows two bounds on that, and goes by the lower. The number of those that it has let pass counts
// some that were never kept, or have been pruned. The collection's growth counts what repair and other seats have brought.
type overdraft struct {
	least  int64              // that the collection has weighed, in the whole store
	passed map[proof.Ref]bool // without their hashes, since a member keeps one proposal for a revision
}

// grace is how much such tombstones may take.
func grace(quota int64) int64 { return min(max(quota/4, 32*store.RecordBytes), 256*store.RecordBytes) }

// noteRoom ends an overdraft if the collection has room, and otherwise notes what it weighs.
func (tr *Tracker) noteRoom(a account, held int64, hasRoom bool) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if hasRoom {
		delete(tr.overdrafts, a)
		return
	}
	o := tr.overdraft(a, held)
	o.least = min(o.least, held)
}

// overdraft finds or begins an account's overdraft, for a caller that holds mu.
func (tr *Tracker) overdraft(a account, held int64) *overdraft {
	if tr.overdrafts == nil {
		tr.overdrafts = make(map[account]*overdraft)
	}
	if tr.overdrafts[a] == nil {
		tr.overdrafts[a] = &overdraft{held, make(map[proof.Ref]bool)}
	}
	return tr.overdrafts[a]
}

// overdraw reports whether one more tombstone fits within the grace. A bid with no revision only asks for a permit, and takes nothing.
func (tr *Tracker) overdraw(a account, bid *proof.Bid, held, quota int64) bool {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	o, ref := tr.overdraft(a, held), proof.Ref{Block: bid.Block(), Revision: bid.Revision}
	if o.passed[ref] {
		return true
	}
	if int64(len(o.passed)+1)*store.RecordBytes > grace(quota) {
		return held-o.least+store.RecordBytes <= grace(quota)
	}
	if !bid.Revision.IsZero() {
		o.passed[ref] = true
	}
	return true
}
