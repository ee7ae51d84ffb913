package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

func TestFewProposalsAreOutbidThoughMostAreOvertaken(t *testing.T) {
	const writes, gap, jitter = 2000, 2 * time.Millisecond, 50 * time.Millisecond
	type event struct {
		seq int
		at  time.Time
	}
	random := rand.New(rand.NewPCG(1, 2))
	var arrivals, votes []event
	for seq := range writes {
		arrivals = append(arrivals, event{seq, time.Unix(1, 0).Add(time.Duration(seq)*gap + time.Duration(random.Int64N(int64(jitter))))})
	}
	slices.SortFunc(arrivals, func(a, b event) int { return a.at.Compare(b.at) })

	c, block := NewContention(), proof.BlockID{1}
	for _, a := range arrivals {
		if slices.ContainsFunc(votes, func(v event) bool { return v.seq > a.seq && !v.at.After(a.at) }) {
			c.Outbid(a.at, block)
		} else {
			votes = append(votes, event{a.seq, a.at.Add(c.Hold(a.at, block))})
		}
	}
	if len(votes) < writes*9/10 {
		t.Errorf("only %d of %d got a vote", len(votes), writes)
	}
	end := arrivals[writes-1].at
	if c.Hold(end, proof.BlockID{2}) != 0 || c.Hold(end.Add(uncontended), block) != 0 {
		t.Error("a vote is held with no contention")
	}
}
