package store

import (
	"errors"

	"lanternpost.org/lanternpost/proof"
)

// Weigh returns the total [Weight] of each collection's revisions under a prefix, and the part of that which waits under an order
// to delete or prune. It reads them all, a page at a time, so that others can use the store meanwhile.
func (s *Store) Weigh(prefix proof.Prefix) (weights, waiting map[proof.Key]int64, _ error) {
	weights, waiting = make(map[proof.Key]int64), make(map[proof.Key]int64)
	return weights, waiting, s.weigh(weights, waiting, revisionSpace, prefix)
}

// WeighPending is Weigh for pending proposals, and for those that have expired and are not yet pruned.
func (s *Store) WeighPending(prefix proof.Prefix) (map[proof.Key]int64, error) {
	weights := make(map[proof.Key]int64)
	return weights, errors.Join(s.weigh(weights, nil, pendingSpace, prefix), s.weigh(weights, nil, forfeitSpace, prefix))
}

func (s *Store) weightOf(ks keyspace, value []byte) int64 {
	if f := new(forfeit); ks == forfeitSpace {
		s.decode(value, f)
		return f.weight
	}
	var r row
	s.decode(value, &r)
	return Weight(r.size)
}

// orderedBelow returns the revision below which a block is to be erased, by orders that stand. In any doubt, it is a lower one.
func (s *Store) orderedBelow(block proof.BlockID) proof.Revision {
	hidden, deleted, _ := s.ordered(block)
	if deleted.After(hidden) {
		return deleted
	}
	return hidden
}

func (s *Store) weigh(weights, waiting map[proof.Key]int64, ks keyspace, prefix proof.Prefix) error {
	const page = 64
	type item struct {
		ref        proof.Ref
		collection proof.Key
		weight     int64
		older      bool // than its block's newest revision
	}
	var ordered proof.Ref // the last block that had older revisions, and its orderedBelow
	for keys := ks.within(prefix); ; {
		items, err := view(s, func() (items []item, _ error) {
			for key, value := range s.index.Walk(keys) {
				ref := refOf(key)
				var h head
				s.decode(s.index.Get(headSpace.key(ref.Block[:])), &h) // past the cache, which is for readers
				items = append(items, item{ref, h.collection, s.weightOf(ks, value), waiting != nil && h.newest.Revision.After(ref.Revision)})
				if len(items) == page {
					break
				}
			}
			return items, nil
		})
		for _, it := range items {
			if it.older && ordered.Block != it.ref.Block {
				ordered = proof.Ref{Block: it.ref.Block, Revision: s.orderedBelow(it.ref.Block)}
			}
			if tally(weights, it.collection, it.weight); it.older && ordered.Revision.After(it.ref.Revision) {
				tally(waiting, it.collection, it.weight)
			}
		}
		if len(items) < page {
			return err
		}
		keys = from(keys, successor(ks.refKey(items[page-1].ref)))
	}
}

// countRecords fills in what an older index lacks.
func (s *Store) countRecords() {
	for _, ks := range []keyspace{revisionSpace, pendingSpace} {
		for ref := range s.rows(ks.all()) {
			tally(s.state.records, s.head(ref.Block).collection, 1)
		}
	}
}
