package comet

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
)

// Stewards propose in the order of their addresses, so every seventh block meets both of the dead.
func TestTwoDeadProposersInARowCostNoPatientRound(t *testing.T) {
	slow.Test(t)
	q, seats := newCouncil(t, 7), []int{0, 1, 2, 3, 4, 5, 6}
	address := func(seat int) []byte { return publicKey(q.net.Stewards[seat].Key()).Address() }
	slices.SortFunc(seats, func(a, b int) int { return bytes.Compare(address(a), address(b)) })
	q.net.Genesis.Timing.Heartbeat = proof.PublicTiming().Heartbeat
	for _, seat := range seats {
		q.start(seat, Config{Dir: t.TempDir(), Found: func() error { return nil }})
	}
	agree := func() time.Duration {
		began := time.Now()
		if err := q.sync(seats[2], time.Minute); err != nil {
			t.Fatal(err)
		}
		return time.Since(began)
	}
	for _, seat := range seats {
		if err := q.sync(seat, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.stop[seats[0]]()
	q.stop[seats[1]]()

	// A busy machine can slow any block, so one brisk turn of the whole council is enough.
	e := q.engines[seats[2]].Load()
	for range 5 {
		var longest time.Duration
		for until := e.Height() + 8; e.Height() < until; {
			longest = max(longest, agree())
		}
		if longest < 8*e.proposeTimeout() {
			return
		}
	}
	t.Error("in every turn, a block waited out a patient round")
}
