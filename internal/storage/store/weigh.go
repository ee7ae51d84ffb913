package store

import (
	"errors"

	"lanternpost.org/lanternpost/proof"
)

// Weigh returns the total [Weight] of each collection's revisions under a prefix.
// It reads them all, a page at a time, so that others can use the store meanwhile.
func (s *Store) Weigh(prefix proof.Prefix) (map[proof.Key]int64, error) {
	weights := make(map[proof.Key]int64)
	return weights, s.weigh(weights, revisionSpace, prefix)
}

// WeighPending is Weigh for pending proposals, and for those that have expired and are not yet pruned.
func (s *Store) WeighPending(prefix proof.Prefix) (map[proof.Key]int64, error) {
	weights := make(map[proof.Key]int64)
	return weights, errors.Join(s.weigh(weights, pendingSpace, prefix), s.weigh(weights, forfeitSpace, prefix))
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

func (s *Store) weigh(weights map[proof.Key]int64, ks keyspace, prefix proof.Prefix) error {
	const page = 64
	type item struct {
		ref        proof.Ref
		collection proof.Key
		weight     int64
	}
	for keys := ks.within(prefix); ; {
		items, err := view(s, func() (items []item, _ error) {
			for key, value := range s.index.Walk(keys) {
				ref := refOf(key)
				var h head
				s.decode(s.index.Get(headSpace.key(ref.Block[:])), &h) // past the cache, which is for readers
				items = append(items, item{ref, h.collection, s.weightOf(ks, value)})
				if len(items) == page {
					break
				}
			}
			return items, nil
		})
		for _, it := range items {
			tally(weights, it.collection, it.weight)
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
