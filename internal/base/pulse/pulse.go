// Package pulse makes a process's periodic chores fall due together.
//
// An idle peer spends more on waking up than on what it wakes up for, and would
// otherwise do so once for each chore.
package pulse

import (
	"math/rand/v2"
	"time"
)

const period = time.Second

// origin differs between processes, so that those started together do not keep step.
var origin = time.Now().Add(-rand.N(period))

// After is like [time.After], but moves the moment toward the nearest pulse, by up to a quarter of d.
func After(d time.Duration) <-chan time.Time { return time.After(adjust(time.Since(origin), d)) }

func adjust(now, d time.Duration) time.Duration {
	return min(max((now+d).Round(period)-now, d-d/4), d+d/4)
}
