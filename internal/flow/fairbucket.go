package flow

import (
	"math"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
)

// A FairBucket is a token bucket that many accounts draw on. The more an account has had
// lately, the more tokens it must leave in the bucket for others. So one account alone can
// have the whole rate, and however many are greedy, there is a token for whoever has had
// fewer than they have. It is safe for concurrent use.
type FairBucket struct {
	mu     sync.Mutex
	bucket Bucket
	had    *recent.Map[Account, DecayingSum]
}

// spilledTokens leaves about a fiftieth of the rate to accounts whose every token earns a penalty.
const spilledTokens = 49

// NewFairBucket returns a full bucket.
func NewFairBucket(rate, burst float64) *FairBucket {
	return &FairBucket{bucket: Bucket{Rate: rate, Burst: burst}, had: recent.New[Account, DecayingSum](maxAccounts)}
}

// Resize changes the rate and the burst.
func (f *FairBucket) Resize(rate, burst float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bucket.Rate, f.bucket.Burst = rate, burst
	f.bucket.Forgive(burst)
}

// wholeRate is what an account is remembered to have had if it takes every token.
func (f *FairBucket) wholeRate() float64 { return f.bucket.Rate * accountMemory.Seconds() }

// mustLeave returns the tokens that an account must leave for others. The square root keeps small users well apart.
func (f *FairBucket) mustLeave(now time.Time, had DecayingSum) float64 {
	return (f.bucket.Burst - 1) * math.Sqrt(had.Value(now, accountMemory)/f.wholeRate())
}

// Take gives a token to an account, and reports false if there is none for it.
func (f *FairBucket) Take(now time.Time, a Account) bool { return f.TakeInOrder(now, a, 0) }

// TakeInOrder is like Take, for a claim with a place from 0 to 1. While tokens are scarce, the later places go without.
func (f *FairBucket) TakeInOrder(now time.Time, a Account, place float64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	had, _ := f.had.Get(a)
	if most := f.wholeRate() + f.bucket.Rate; had.Value(now, accountMemory) > most { // the rate has come down
		had = DecayingSum{most, now}
		f.had.Put(a, had)
	}
	if leave := f.mustLeave(now, had); f.bucket.Level(now) < leave+place*(f.bucket.Burst-1-leave)+1 {
		return false
	}
	f.bucket.Charge(now, 1)
	f.had.Put(a, had.Plus(now, accountMemory, 1, math.Inf(1)))
	return true
}

// Charge takes n more tokens for an account, even if that leaves a debt. It is for work whose cost is known only afterwards.
func (f *FairBucket) Charge(now time.Time, a Account, n float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	had, _ := f.had.Get(a)
	f.bucket.Charge(now, n)
	f.bucket.Forgive(f.bucket.Burst)
	f.had.Put(a, had.Plus(now, accountMemory, n, math.Inf(1)))
}

// Penalize treats an account that has sent junk as if it had taken the whole rate for a second. If that
// follows every token that it takes, it gets one a second. A penalty can shut an account out for about a
// second at most, since an attacker could otherwise spoil an address for all who share it.
func (f *FairBucket) Penalize(now time.Time, a Account) {
	f.mu.Lock()
	defer f.mu.Unlock()
	had, _ := f.had.Get(a)
	had = had.Plus(now, accountMemory, f.bucket.Rate, f.wholeRate()+f.bucket.Rate)
	f.had.Put(a, had)
	// So that many such accounts do not get the whole rate between them, each penalty also spills some of the tokens that are within their reach.
	f.bucket.Charge(now, max(min(spilledTokens, f.bucket.Level(now)-f.mustLeave(now, had)/2), 0))
}
