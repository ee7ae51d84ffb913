package pulse

import (
	"testing"
	"time"
)

func TestChoresFallIntoStepAndKeepTheirPace(t *testing.T) {
	for _, d := range []time.Duration{period, 2 * period, 20*period + 7} {
		for start := time.Duration(0); start < period; start += period / 17 {
			now := start
			for range 3 {
				wait := adjust(now, d)
				if wait < d-d/4 || wait > d+d/4 {
					t.Fatalf("%v became %v", d, wait)
				}
				now += wait
			}
			if now%period != 0 {
				t.Errorf("a chore every %v, first at %v, is still out of step at %v", d, start, now)
			}
		}
	}
}
