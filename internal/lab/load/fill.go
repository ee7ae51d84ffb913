package load

import (
	"iter"
	"slices"
	"strconv"
	"time"

	"lanternpost.org/lanternpost/internal/lab/fleet"
)

// fillClient is above the numbers of the load's clients and of those in any trace, and below those of the final readers.
const fillClient = 1<<31 - 1<<20

// Fill returns the writes that bring each of some cohorts to a number of bytes, with blocks that the load never touches.
// cohortOf returns the number of a name's cohort among those, or -1.
func Fill(seed uint64, sizes []int, bytes int64, cohorts int, cohortOf func(name string) int) iter.Seq[Op] {
	return func(yield func(Op) bool) {
		stored, mix := make([]int64, cohorts), Mix{Seed: seed, Sizes: sizes}
		for i := 0; slices.Min(stored) < bytes; i++ {
			name := "fill-" + strconv.Itoa(i)
			if c := cohortOf(name); c >= 0 && stored[c] < bytes {
				if stored[c] += int64(mix.size(i)); !yield(Op{Client: fillClient, Verb: Put, Name: name, Size: mix.size(i)}) {
					return
				}
			}
		}
	}
}

// FillUntil returns a share's writes of those of such blocks that are wanted, until some time.
func FillUntil(mix Mix, share fleet.Share, end time.Time, wanted func(name string) bool) iter.Seq[Op] {
	return func(yield func(Op) bool) {
		for i := share.I; time.Now().Before(end); i += share.N {
			if name := "fill-" + strconv.Itoa(i); wanted(name) && !yield(Op{Client: fillClient + uint32(share.I), Verb: Put, Name: name, Size: mix.size(i)}) {
				return
			}
		}
	}
}
