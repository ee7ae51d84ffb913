package steward

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// maxSenders is how many senders' rates are remembered.
const maxSenders = 1 << 17

// A limiter allows each sender one action an interval, after a burst.
type limiter struct {
	interval time.Duration
	burst    int

	mu     sync.Mutex
	paidAt *recent.Map[proof.Key, time.Time] // when a sender will owe nothing
}

func newLimiter(interval time.Duration, burst int) *limiter {
	return &limiter{interval: interval, burst: burst, paidAt: recent.New[proof.Key, time.Time](maxSenders)}
}

func (l *limiter) allow(sender proof.Key, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	paidAt, _ := l.paidAt.Get(sender)
	debt := max(paidAt.Sub(now), 0) + l.interval
	if debt > time.Duration(l.burst)*l.interval {
		return false
	}
	l.paidAt.Put(sender, now.Add(debt))
	return true
}
