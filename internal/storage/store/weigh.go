package store

import "lanternpost.org/lanternpost/proof"

// Weigh returns the total [Weight] of each collection's revisions under a prefix.
// It reads them all, a page at a time, so that others can use the store meanwhile.
func (s *Store) Weigh(prefix proof.Prefix) (map[proof.Key]int64, error) {
	return s.weigh(revisionSpace, prefix)
}

// WeighPending is Weigh for pending proposals, but for those that are superseded and will soon expire.
func (s *Store) WeighPending(prefix proof.Prefix) (map[proof.Key]int64, error) {
	return s.weigh(pendingSpace, prefix)
}

func (s *Store) weigh(ks keyspace, prefix proof.Prefix) (map[proof.Key]int64, error) {
	const page = 64
	type item struct {
		ref        proof.Ref
		collection proof.Key
		weight     int64
	}
	weights := make(map[proof.Key]int64)
	for keys := ks.within(prefix); ; {
		items, err := view(s, func() (items []item, _ error) {
			for ref, r := range s.rows(keys) {
				var h head
				s.decode(s.index.Get(headSpace.key(ref.Block[:])), &h) // past the cache, which is for readers
				weight := Weight(r.size)
				if ks == pendingSpace && !ref.Revision.After(h.newest.Revision) {
					weight = 0
				}
				items = append(items, item{ref, h.collection, weight})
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
			return weights, err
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
