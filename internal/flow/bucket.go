package flow

import (
	"math"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// A Bucket is a token bucket. It starts full, and Rate and Burst may be changed at any time.
// It has no lock, so that it can be a field of whatever it limits, or a value in a map.
type Bucket struct {
	Rate  float64 // tokens that it gains each second; zero if it gains them only by Add
	Burst float64 // tokens that it holds when full

	missing float64 // tokens short of full, which is more than Burst while it is in debt
	at      time.Time
}

// Level returns the tokens in the bucket, which are negative while it is in debt.
func (b *Bucket) Level(now time.Time) float64 {
	if now.After(b.at) {
		b.missing, b.at = max(b.missing-b.Rate*now.Sub(b.at).Seconds(), 0), now
	}
	return b.Burst - b.missing
}

// Take removes n tokens if the bucket has that many, and reports whether it did.
func (b *Bucket) Take(now time.Time, n float64) bool {
	enough := b.Level(now) >= n
	if enough {
		b.missing += n
	}
	return enough
}

// Charge removes n tokens even if that leaves a debt. It is for work whose cost is known only afterwards.
func (b *Bucket) Charge(now time.Time, n float64) {
	b.Level(now)
	b.missing += n
}

// Forgive cuts the bucket's debt down to most, if it is more.
func (b *Bucket) Forgive(most float64) { b.missing = min(b.missing, b.Burst+most) }

// Add puts in n tokens, as far as there is room for them.
func (b *Bucket) Add(n float64) { b.missing = max(b.missing-n, 0) }

// Wait returns how long it is until the bucket has n tokens. With n zero, that is until its debt is paid.
func (b *Bucket) Wait(now time.Time, n float64) time.Duration {
	short := n - b.Level(now)
	if short <= 0 {
		return 0
	}
	const never = 1 << 62
	return time.Duration(min(math.Ceil(short/b.Rate*float64(time.Second)), never))
}

// A RateLimit gives each sender a token bucket of its own: one action an interval, after a burst.
// It suits senders that have been admitted, and so are few. It is safe for concurrent use.
type RateLimit struct {
	full Bucket

	mu      sync.Mutex
	buckets *recent.Map[proof.Key, Bucket]
}

// NewRateLimit returns a limit that remembers over three times as many senders as a network of 40,000 peers has.
func NewRateLimit(interval time.Duration, burst int) *RateLimit {
	return &RateLimit{full: Bucket{Rate: 1 / interval.Seconds(), Burst: float64(burst)}, buckets: recent.New[proof.Key, Bucket](1 << 17)}
}

// Take reports whether a sender may act now.
func (l *RateLimit) Take(now time.Time, sender proof.Key) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	bucket := l.buckets.Memo(sender, func() Bucket { return l.full })
	allowed := bucket.Take(now, 1)
	l.buckets.Put(sender, bucket)
	return allowed
}
