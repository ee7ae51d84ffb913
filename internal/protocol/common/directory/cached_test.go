package directory

import (
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
)

func TestADamagedCacheIsEmptyOrRightAndCatchesUp(t *testing.T) {
	w := newWorld(100, 6)
	held := w.replica(t, w.steward)
	file, edition := codec.Encode((*Cached)(held.Save())), held.Table().Edition()
	w.replace(0)
	w.publish()
	taken := 0
	for at := -1; at < len(file); at += 7 {
		damaged, saved, r := slices.Clone(file), new(Saved), NewReplica(w.Verifier())
		if at >= 0 {
			damaged[at] ^= 1 << (at % 8)
		}
		if codec.Decode(damaged, (*Cached)(saved)) == nil {
			r.Restore(saved)
		}
		if got := r.Table().Edition(); got == edition {
			taken++
		} else if got.Term != 0 || at < 0 {
			t.Fatalf("with byte %d damaged, the cache has the edition %+v", at, got)
		} else {
			continue
		}
		if err := w.pull(r, w.steward); err != nil {
			t.Fatal(err)
		}
		w.check(t, r)
	}
	t.Logf("%d of the copies were taken", taken)
}
