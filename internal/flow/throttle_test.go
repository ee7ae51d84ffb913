package flow

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

func TestThrottledCallersSendLittleMoreThanIsServedAndSoonRecover(t *testing.T) {
	const offered, served = 1000, 400 // a second
	for _, callers := range []int{1, 200} {
		throttles, start := make([]Throttle, callers), time.Unix(1e9, 0)
		server := Bucket{Rate: served, Burst: served / 10}
		var sent, done [40]int // in each second
		for i := range len(sent) * offered {
			second, now, caller := i/offered, start.Add(time.Duration(i)*time.Second/offered), &throttles[i%callers]
			if !caller.Admits(now, wire.Write) {
				continue
			}
			if sent[second]++; second >= 20 || server.Take(now, 1) {
				done[second]++
			} else {
				caller.Signal(now, wire.Write)
			}
		}
		if sent[19] > served*3/2 || done[19] < served*8/10 {
			t.Errorf("%d callers sent %d calls in a second, and %d were served", callers, sent[19], done[19])
		}
		if done[29] != offered {
			t.Errorf("%d callers sent %d calls in the tenth second after the overload", callers, done[29])
		}
	}
}
