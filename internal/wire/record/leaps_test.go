package record

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// There are more leaps than are told apart, so the older waits cross some that have been joined.
func TestNoWaitCountsALeap(t *testing.T) {
	type moment struct{ date, ran proof.Time }
	dice := rand.New(rand.NewPCG(1, 2))
	var leaps Leaps
	now, moments := moment{date: 1e9}, []moment(nil)
	for n := 1; n <= 2*MaxLeaps; n++ {
		run, off := proof.Time(2+dice.IntN(1000)), proof.Time(1+dice.IntN(5000))
		moments = append(moments, moment{now.date + run/2, now.ran + run/2})
		leaps = leaps.With(Leap{Since: now.date + run, From: now.date + run, To: now.date + run + off})
		now = moment{now.date + run + off, now.ran + run}
		if len(leaps) > MaxLeaps {
			t.Fatalf("there are %d leaps", len(leaps))
		}
		for range 20 {
			i := dice.IntN(n)
			from, to := moments[i], moments[i+dice.IntN(n-i)]
			period := proof.Duration(time.Duration(to.ran-from.ran) * time.Millisecond)
			end, start := leaps.After(from.date, period), leaps.Before(to.date, period)
			if end < to.date || start > from.date || n <= MaxLeaps && (end != to.date || start != from.date) {
				t.Fatalf("after %d leaps, the wait from %v to %v ends at %d, and begins at %d", n, from, to, end, start)
			}
		}
	}
}
