package store

import (
	"strings"

	"lanternpost.org/lanternpost/proof"
)

// recentChanges is how many of the latest proofs a store can name. That is some seconds of its fastest writing.
const recentChanges = 1 << 14

// A changeRing has the blocks that were proven last. It is not saved, and the store's lock guards it.
type changeRing struct {
	count uint64 // since the store was opened
	slots []changed
}

type changed struct {
	collection proof.Key
	name       string
	start      proof.Prefix // of its id
}

func (r *changeRing) add(c changed) {
	if len(r.slots) < recentChanges {
		r.slots = append(r.slots, c)
	} else {
		r.slots[r.count%recentChanges] = c
	}
	r.count++
}

// A Position counts the proofs that a store has taken since it was opened, from one. Zero stands for a good while ago.
type Position = uint64

// Changed is [Store.Names] for the blocks that have got a proof from some position on, in no order. It returns the position
// to go on from, which is zero if it no longer knows them all.
func (s *Store) Changed(collection proof.Key, span proof.Prefix, prefix string, from Position, limit int) (list []Named, next Position, _ error) {
	names, err := view(s, func() (names []string, _ error) {
		r, seen := &s.changed, make(map[string]bool)
		if next = from; from == 0 {
			next = r.count - min(r.count, recentChanges/2) + 1
		} else if from > r.count+1 || r.count+1-from > recentChanges {
			next = 0
			return nil, nil
		}
		for ; next <= r.count && len(names) < limit; next++ {
			c := r.slots[(next-1)%recentChanges]
			if c.collection == collection && strings.HasPrefix(c.name, prefix) && !seen[c.name] && span.Covers(c.start) {
				names, seen[c.name] = append(names, c.name), true
			}
		}
		return names, nil
	})
	if err == nil {
		list, err = s.describeAll(collection, names)
	}
	return list, next, err
}
