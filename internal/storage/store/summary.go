package store

import (
	"cmp"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/proof"
)

// Which orders stand depends on a block's whole log, which a writer can make as long as it likes. So the log is walked
// once, a page at a time, and what that has found is kept in memory and brought up to date by each later revision.
// See journal/standing-orders.md.

const (
	// orderPage is how many keys one step of a walk looks at while writers wait.
	orderPage = 64
	// A summary that took fewer steps than worthKeeping is made again each time. A read of the log counts as readSteps.
	worthKeeping, readSteps = 32, 8
	// cachedSummaries take under 2 MB, and none is kept for an ordinary block.
	cachedSummaries = 4096
)

// A place is where a proposal lies in its block's log. The zero place is beneath all others.
type place struct {
	revision proof.Revision
	hash     proof.Hash
}

func placeOf(ref proof.Ref) place { return place{ref.Revision, ref.Hash} }

func (p place) in(block proof.BlockID) proof.Ref {
	return proof.Ref{Block: block, Revision: p.revision, Hash: p.hash}
}

func (p place) compare(o place) int {
	return cmp.Or(p.revision.Compare(o.revision), p.hash.Compare(o.hash))
}
func (p place) above(o place) bool { return p.compare(o) > 0 }

func highest(a, b place) place {
	if b.above(a) {
		return b
	}
	return a
}

// A descent is the progress of a walk down a block's keys.
type descent struct {
	last place // that it has looked at, or zero before the first
	done bool
}

func (d descent) ahead(ks keyspace, block proof.BlockID) index.Range {
	keys := ks.block(block)
	if d.last != (place{}) {
		keys.To = ks.refKey(d.last.in(block))
	}
	return reversed(keys)
}

// A summary is what decides which of a block's orders stand. It may still tell of revisions that have been pruned,
// which says nothing wrong of those that are left.
type summary struct {
	// These are known once the walk of hidingSpace is done.
	hidings descent
	cancel  place          // the last one
	hidden  proof.Revision // the orders from there on hide all below this
	hider   place          // the newest that hides so much

	// The walk of the tombstones comes second. It ends at a live revision, or at the cancel.
	tombstones descent
	live       place // the last revision that is no tombstone
	deleted    place // the last order to delete

	steps int
}

// hide takes in an entry of hidingSpace.
func (sum *summary) hide(at place, h hiding) {
	if sum.cancel.above(at) {
		return
	}
	if h.cancels && at.above(sum.cancel) {
		if sum.cancel = at; at.above(sum.hider) {
			sum.hidden, sum.hider = proof.Revision{}, place{}
		}
	}
	if !h.below.IsZero() && cmp.Or(h.below.Compare(sum.hidden), at.compare(sum.hider)) > 0 {
		sum.hidden, sum.hider = h.below, at
	}
}

// bury takes in a revision's part in the deletion of its block.
func (sum *summary) bury(at place, ch *proof.Change) {
	if !ch.Deleted {
		sum.live = highest(sum.live, at)
	} else if ch.OrdersDelete() {
		sum.deleted = highest(sum.deleted, at)
	}
}

// deleteStands reports whether an order to delete at some place has been neither cancelled nor written over.
func (sum *summary) deleteStands(at place) bool { return at.above(sum.live) && !sum.cancel.above(at) }

func (sum *summary) knowsHidden() bool { return sum.hidings.done }
func (sum *summary) knowsAll() bool    { return sum.tombstones.done }

// knowsDeleted reports whether no order to delete can be found that is newer than those that have been.
func (sum *summary) knowsDeleted() bool {
	return sum.knowsAll() || sum.tombstones.last != (place{}) && !sum.tombstones.last.above(sum.deleted)
}

// summarizeAdded brings a block's summary up to date with a proven revision, before its head is.
func (s *Store) summarizeAdded(h *head, ref proof.Ref, ch *proof.Change) {
	sum, kept := s.summaries.Get(ref.Block)
	if !kept {
		return
	}
	at := placeOf(ref)
	// A cancel that comes late may end the order that hides most, and leave some above itself that hide less.
	if ch.Cancels && at.above(sum.cancel) && at.above(sum.hider) && !ref.Revision.After(h.newest.Revision) {
		s.summaries.Delete(ref.Block)
		return
	}
	if sum.hidings.done || at.above(sum.hidings.last) { // or else the walk will come to it, after any cancel above it
		sum.hide(at, hiding{ch.HideBelow, ch.Cancels})
	}
	sum.bury(at, ch)
	s.summaries.Put(ref.Block, sum)
}

// summarizeRemoved forgets a summary that rests on a revision which has been lost or released, or on the order that pruned others.
func (s *Store) summarizeRemoved(h *head, ref proof.Ref) {
	sum, kept := s.summaries.Get(ref.Block)
	if at := placeOf(ref); kept && !h.keepFrom.After(ref.Revision) && (ref == h.order || slices.Contains([]place{sum.cancel, sum.hider, sum.live, sum.deleted}, at)) {
		s.summaries.Delete(ref.Block)
	}
}

// summarize returns a block's summary once it knows enough, and lets writers in between the pages.
func (s *Store) summarize(block proof.BlockID, enough func(*summary) bool) (summary, error) {
	return summarized(s, block, enough, func(sum *summary) (summary, error) { return *sum, nil })
}

// summarized runs f as a reader, with a summary of the block as it then is.
func summarized[T any](s *Store, block proof.BlockID, enough func(*summary) bool, f func(*summary) (T, error)) (result T, err error) {
	for done := false; !done && err == nil; {
		var unread proof.Ref
		result, err = view(s, func() (none T, err error) {
			sum, _ := s.summaries.Get(block)
			if unread, err = s.advance(block, &sum, enough); err != nil {
				return none, err
			} else if done = enough(&sum); !done {
				return none, nil
			}
			return f(&sum)
		})
		if !unread.IsZero() {
			_, _ = s.Proposal(unread) // which takes it out if it is damaged
		}
	}
	return result, err
}

// advance walks on until a summary knows enough, or is worth keeping, and keeps it if so. The caller holds any lock.
// If a revision cannot be read, it says which.
func (s *Store) advance(block proof.BlockID, sum *summary, enough func(*summary) bool) (unread proof.Ref, err error) {
	before := sum.steps
	for !enough(sum) && err == nil && (sum.steps == before || sum.steps < worthKeeping) {
		if !sum.hidings.done {
			s.walkHidings(block, sum)
		} else {
			unread, err = s.walkTombstones(block, sum, enough)
		}
		sum.steps++
	}
	if sum.steps != before && sum.steps >= worthKeeping && s.index.Err() == nil {
		s.summaries.Put(block, *sum)
	}
	return unread, err
}

func (s *Store) walkHidings(block proof.BlockID, sum *summary) {
	seen := 0
	for key, value := range s.index.Walk(sum.hidings.ahead(hidingSpace, block)) {
		at := placeOf(refOf(key))
		if sum.cancel.above(at) {
			break
		}
		var h hiding
		s.decode(value, &h)
		sum.hide(at, h)
		sum.hidings.last, sum.steps = at, sum.steps+1
		if seen++; seen == orderPage {
			return
		}
	}
	sum.hidings.done = true
}

func (s *Store) walkTombstones(block proof.BlockID, sum *summary, enough func(*summary) bool) (unread proof.Ref, _ error) {
	seen := 0
	for ref, r := range s.rows(sum.tombstones.ahead(revisionSpace, block)) {
		at, ch := placeOf(ref), new(proof.Change)
		if !sum.deleteStands(at) {
			break
		}
		if r.size == 0 {
			p, err := (source{row: r, proven: true, log: s.log}).proposal()
			if err != nil {
				return ref, err
			}
			ch, sum.steps = &p.Change, sum.steps+readSteps
		}
		if sum.bury(at, ch); !ch.Deleted {
			break
		}
		sum.tombstones.last = at
		if seen++; seen == orderPage || enough(sum) {
			return proof.Ref{}, nil
		}
	}
	sum.tombstones.done = true
	return proof.Ref{}, nil
}

// lastCancel returns the revision of a block's last cancel, or zero, for a caller that holds any lock and cannot let go of it.
func (s *Store) lastCancel(block proof.BlockID) proof.Revision {
	sum, _ := s.summaries.Get(block)
	for !sum.knowsHidden() {
		_, _ = s.advance(block, &sum, (*summary).knowsHidden) // it reads only the index, whose failures the caller will meet
	}
	return sum.cancel.revision
}
