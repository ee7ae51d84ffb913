// Package uptime is the clock that times leases.
//
// A lease must end on time even if the machine slept through it, but Go's
// monotonic clock stops during sleep on most systems. The wall clock does not
// stop, but can be set back. This clock advances by whichever of the two has
// advanced more, so it can be fast, which ends a lease early, and never slow.
package uptime

import (
	"sync/atomic"
	"time"
)

// jump is how far the clocks must part between two readings to count as sleep.
const jump = 20 * time.Millisecond

var (
	start = time.Now()
	lead  atomic.Int64 // of the wall clock over the monotonic one, when last they parted
	slept atomic.Int64
)

// Now returns the time since the process started, sleep included.
func Now() time.Duration {
	now := time.Now()
	awake := now.Sub(start)
	current := now.UnixNano() - start.UnixNano() - int64(awake)
	if last := lead.Load(); time.Duration(current-last).Abs() > jump {
		// Add before publishing, so that nobody sees the jump as dealt with too soon.
		slept.Add(max(current-last, 0))
		lead.Store(current)
	}
	return awake + time.Duration(slept.Load())
}
