package stewardship

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

func TestALeaseIsSaidToHaveEndedOnlyIfItMustHave(t *testing.T) {
	const s = time.Second
	start, keys := time.Unix(1e9, 0), []proof.Key{{1}, {2}, {3}}
	b := newLeaseBook(&proof.Timing{Lease: proof.Duration(8 * s)}, start)
	want := func(at time.Duration, left ...time.Duration) {
		t.Helper()
		if got := b.Left(keys, start.Add(at)); !slices.Equal(got, left) {
			t.Errorf("after %v, %v are left; want %v", at, got, left)
		}
	}
	b.Grant(keys[0], start.Add(2*s))
	want(3*s, 9*s, 7*s, 7*s) // an earlier life may have granted the others
	b.Grant(keys[1], start.Add(11*s))
	b.Grant(keys[1], start.Add(10*s))
	want(11*s, 1*s, 10*s, 0)
	b.Grant(keys[2], start.Add(30*s))
	if want(30*s, 0, 0, 10*s); len(b.granted) != 1 {
		t.Errorf("%d leases are remembered", len(b.granted))
	}
	b.Reopen(start.Add(40 * s))
	want(41*s, 9*s, 9*s, 9*s)
}
