package steward

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

// maxSenders is how many senders' rates are remembered.
const maxSenders = 1 << 17

// A limiter gives each sender a token bucket: one action an interval, after a burst.
type limiter struct {
	full flow.Bucket

	mu      sync.Mutex
	buckets *recent.Map[proof.Key, flow.Bucket]
}

func newLimiter(interval time.Duration, burst int) *limiter {
	return &limiter{full: flow.Bucket{Rate: 1 / interval.Seconds(), Burst: float64(burst)}, buckets: recent.New[proof.Key, flow.Bucket](maxSenders)}
}

func (l *limiter) allow(sender proof.Key, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	bucket, known := l.buckets.Get(sender)
	if !known {
		bucket = l.full
	}
	allowed := bucket.Take(now, 1)
	l.buckets.Put(sender, bucket)
	return allowed
}
