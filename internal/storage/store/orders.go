package store

import (
	"iter"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/index"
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

// standing yields, newest first, the orders among some keys of a block that have not been cancelled, and the revision below which each hides.
func (s *Store) standing(keys index.Range) iter.Seq2[proof.Ref, proof.Revision] {
	return func(yield func(proof.Ref, proof.Revision) bool) {
		seen := 0
		for key, value := range s.index.Walk(reversed(keys)) {
			var h hiding
			s.decode(value, &h)
			if seen++; h.below.IsZero() || seen > maxWeighed || !yield(refOf(key), h.below) || h.cancels {
				return
			}
		}
	}
}

// Hiding returns, newest first, the orders that hide all of a block below some revision, and have not been cancelled.
func (s *Store) Hiding(block proof.BlockID, below proof.Revision) ([]proof.Ref, error) {
	return view(s, func() (orders []proof.Ref, _ error) {
		for ref, hidden := range s.standing(from(hidingSpace.block(block), hidingSpace.below(block, below).To)) {
			if !below.After(hidden) {
				orders = append(orders, ref)
			}
		}
		return orders, nil
	})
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
