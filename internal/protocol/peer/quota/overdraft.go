package quota

import (
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// An overdraft is what tombstones and small orders that free nothing here have taken, since a collection last had room in a seat.
//
// A member knows two bounds on that, and goes by the lower. The weight of those that it has let pass counts
// some that were never kept, or have been pruned. The collection's growth counts what repair and other seats have brought.
type overdraft struct {
	least  int64              // that the collection has weighed, in the whole store
	passed map[proof.Ref]bool // without their hashes, since a member keeps one proposal for a revision
	weight int64              // of those
}

// maxOverdrawnBytes is the largest order that may overdraw. It has room for the block of an S3 object that deletes a thousand versions.
const maxOverdrawnBytes = 48 << 10

// mayOverdraw reports whether a change can be a step in freeing room that lies elsewhere: in an unfinished write that only other
// members have, in a block that the cohort has lost, or in the chunks of an S3 version or upload.
func mayOverdraw(change *proof.Change) bool {
	return change.Deleted || !change.HideBelow.IsZero() && change.KeepFrom.IsZero() && !change.Cancels && change.Size <= maxOverdrawnBytes
}

// grace is how much such changes may take.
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
		tr.overdrafts[a] = &overdraft{least: held, passed: make(map[proof.Ref]bool)}
	}
	return tr.overdrafts[a]
}

// overdraw reports whether one more change of some weight fits within the grace. A bid with no revision only asks for a permit, and takes nothing.
func (tr *Tracker) overdraw(a account, bid *proof.Bid, weight, held, quota int64) bool {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	o, ref := tr.overdraft(a, held), proof.Ref{Block: bid.Block(), Revision: bid.Revision}
	if o.passed[ref] {
		return true
	}
	if o.weight+weight > grace(quota) {
		return held-o.least+weight <= grace(quota)
	}
	if !bid.Revision.IsZero() {
		o.passed[ref], o.weight = true, o.weight+weight
	}
	return true
}
