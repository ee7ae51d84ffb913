package store

import (
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// The store does not act on an order that only hides revisions, or on one that cancels that. It keeps them in
// a keyspace of their own, so that a member finds them without reading a block's history.

// A hiding is an entry there.
type hiding struct {
	below   proof.Revision
	cancels bool // the orders before it
}

func (h *hiding) Code(c *codec.Coder) {
	h.below.Code(c)
	c.Bool(&h.cancels)
}

// noteOrder enters a proven revision there, if it is such an order.
func (s *Store) noteOrder(ref proof.Ref, ch *proof.Change) {
	if ch.Cancels || !ch.HideBelow.IsZero() {
		s.index.Put(hidingSpace.refKey(ref), s.encode(&hiding{ch.HideBelow, ch.Cancels}))
	}
}

func (s *Store) forgetOrder(ref proof.Ref) {
	if key := hidingSpace.refKey(ref); s.index.Get(key) != nil {
		s.index.Delete(key)
	}
}

// Hiding returns the standing order that hides most of a block, if that is at least all below some revision.
func (s *Store) Hiding(block proof.BlockID, below proof.Revision) ([]proof.Ref, error) {
	sum, err := s.summarize(block, (*summary).knowsHidden)
	if err != nil || sum.hidden.IsZero() || below.After(sum.hidden) {
		return nil, err
	}
	return []proof.Ref{sum.hider.in(block)}, nil
}

// ordered returns the revisions below which a block's standing orders hide it, and delete it. Either is zero if none does.
func (s *Store) ordered(block proof.BlockID) (hidden, deleted proof.Revision, _ error) {
	sum, err := s.summarize(block, (*summary).knowsDeleted)
	if sum.deleteStands(sum.deleted) {
		deleted = sum.deleted.revision.Next()
	}
	return sum.hidden, deleted, err
}

// A Candidate is a revision that may carry a standing order.
type Candidate struct {
	proof.Ref
	Deleted bool       // it and all above it are tombstones
	Stamped proof.Time // zero unless it has a timely stamp
}

// OrdersOver lists, oldest first, a page of the revisions whose orders stand and may reach a block's history below some revision.
// It begins at start, and returns where to go on from, or zero at the end. It reads no proof.
func (s *Store) OrdersOver(block proof.BlockID, below proof.Revision, start proof.Ref) (page []Candidate, next proof.Ref, _ error) {
	page, err := summarized(s, block, (*summary).knowsAll, func(sum *summary) (page []Candidate, _ error) {
		// No order reaches past the revision after its own.
		lowest := place{revision: proof.Revision{Term: below.Term, Seq: below.Seq - 1}}
		if below.Seq == 0 && below.Term > 0 {
			lowest.revision.Term--
		}
		lowest, next = highest(highest(lowest, placeOf(start)), sum.cancel), proof.Ref{}
		var refs []proof.Ref
		walk := func(ks keyspace, first place, counts func(value []byte) bool) {
			keys, seen := from(ks.block(block), ks.refKey(first.in(block))), 0
			if !next.IsZero() {
				keys.To = ks.refKey(next)
			}
			for key, value := range s.index.Walk(keys) {
				if seen++; seen > orderPage {
					next = refOf(key)
					break
				} else if counts(value) {
					refs = append(refs, refOf(key))
				}
			}
		}
		if !below.After(sum.hidden) {
			walk(hidingSpace, lowest, func(value []byte) bool {
				var h hiding
				return s.decode(value, &h) && !below.After(h.below)
			})
		}
		if sum.deleteStands(sum.deleted) && !lowest.above(sum.deleted) {
			walk(revisionSpace, highest(lowest, sum.live), func([]byte) bool { return true })
		}
		slices.SortFunc(refs, func(a, b proof.Ref) int { return placeOf(a).compare(placeOf(b)) })
		for _, ref := range slices.Compact(refs) {
			if next.IsZero() || placeOf(next).above(placeOf(ref)) {
				page = append(page, Candidate{ref, sum.deleteStands(placeOf(ref)), s.stampedAt(s.row(revisionSpace, ref))})
			}
		}
		return page, nil
	})
	return page, next, err
}

// stampedAt returns the date of a revision's timely stamp, or zero.
func (s *Store) stampedAt(r row) proof.Time {
	if !r.stamped || r.anchor == 0 {
		return 0
	}
	return s.provenSource(r).stampAnchor.Epoch.Time
}

// ordersInARow bounds the orders and tombstones that follow each other where there is no room. Each repeats its block's content.
const ordersInARow = 6

// mayOrder reports whether a block can take one more order that frees nothing by itself, although there is no room.
func (s *Store) mayOrder(block proof.BlockID, ch *proof.Change) (bool, error) {
	h := s.head(block)
	b, err := s.balance(block, h.newest.Revision)
	if err != nil || h.newest.IsZero() || b.pendings >= orderTries {
		return false, err
	}
	seen, repeats := 0, ch.Deleted
	for _, r := range s.rows(reversed(revisionSpace.block(block))) {
		p, err := (source{row: r, proven: true, log: s.log}).proposal()
		if err != nil {
			return false, err
		} else if repeats = repeats || p.Content == ch.Content; !p.IsOrder() && !p.Deleted {
			break
		} else if seen++; seen == ordersInARow {
			return false, nil
		}
	}
	return repeats, nil
}
