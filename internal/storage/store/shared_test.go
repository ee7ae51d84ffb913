package store_test

import (
	"fmt"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// A peer gives up a seat, compacts, and gets the seat back. The log alone must then have the charter and the anchor of its copies again.
func TestCopiesThatComeBackAfterACompactionSurviveTheLossOfTheIndex(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	const skimmed = 33_000 // so many other copies make a store large
	for _, tc := range []struct {
		others  int
		damaged bool // so that the skimming ends before the charter
	}{{0, false}, {skimmed, false}, {skimmed, true}} {
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			w, r := newWorld(), inMemory(t, store.Options{})
			other := w.commit("template", 1, 32)
			for i := range tc.others {
				check(r.AddUnverified(numbered(other, i), other.data))
			}
			check(r.Roll())
			values := r.SharedValues()

			w.cohort = w.Seat(proof.Prefix{})
			first, c := w.commit("the first in its segment", 1, 100), w.stamped(w.commit("atlas", 1, 100))
			check(r.AddPending(first.proposal(), first.data))
			check(r.write(c))
			check(r.Roll())
			check(r.Remove(first.Ref()))
			check(r.Remove(c.Ref()))
			if r.reopen(); tc.damaged {
				r.corrupt([]byte(first.proposal().Name))
			}
			if check(r.settle()); !tc.damaged && r.SharedValues() != values {
				t.Errorf("the index keeps %d values that nothing uses", r.SharedValues()-values)
			}

			check(r.write(c))
			r.rebuild()
			r.mustHave(c)
		})
	}
}
