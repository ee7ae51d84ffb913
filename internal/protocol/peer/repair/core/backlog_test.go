package core

import (
	"testing"
	"time"
)

func TestTheRateOfRepairIsTrueOrNotGiven(t *testing.T) {
	var p Progress
	now := time.Unix(1e9, 0)
	for _, perMinute := range []uint64{60_000, 600} {
		for began := now; now.Sub(began) < time.Minute; now = now.Add(time.Minute / time.Duration(perMinute)) {
			p.Repaired(now)
			got := p.perMinute(now)
			if early := now.Sub(began) < warmUp; early && got != 0 || !early && (got < perMinute*9/10 || got > perMinute*11/10) {
				t.Fatalf("after %v at %d a minute, the rate is %d", now.Sub(began), perMinute, got)
			}
		}
		now = now.Add(runGap)
		if got := p.perMinute(now); got != 0 {
			t.Fatalf("long after the last copy, the rate is %d", got)
		}
	}
}
