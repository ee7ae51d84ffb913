package stewardship

import (
	"maps"
	"sync"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// A leaseBook is one steward's memory of the leases that it has granted.
//
// A term that takes over from missing members must not open while they could
// still act. By the time that they are missed, their leases have all but ended,
// but only the stewards know that.
//
// It is safe for concurrent use. Its times must come from a clock that is never
// set, and may stop while the machine sleeps.
type leaseBook struct {
	wait time.Duration

	mu      sync.Mutex
	opened  time.Time
	swept   time.Time
	granted map[proof.Key]time.Time // by voting key
}

// newLeaseBook returns a book that takes any lease to have been granted just now.
func newLeaseBook(t *proof.Timing, now time.Time) *leaseBook {
	return &leaseBook{wait: t.LeaseWait(), opened: now, swept: now, granted: make(map[proof.Key]time.Time)}
}

// Reopen makes b as new, because others may have granted leases in its keeper's place.
func (b *leaseBook) Reopen(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.opened = now
}

// Grant notes a lease, in reply to a heartbeat that has arrived by now.
func (b *leaseBook) Grant(votingKey proof.Key, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.After(b.granted[votingKey]) {
		b.granted[votingKey] = now
	}
	if now.Sub(b.swept) > b.wait {
		b.swept = now
		maps.DeleteFunc(b.granted, func(_ proof.Key, at time.Time) bool { return now.Sub(at) > b.wait })
	}
}

// Left returns, for each voting key, how long to wait to be sure that its leases have ended.
func (b *leaseBook) Left(votingKeys []proof.Key, now time.Time) []time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	left := make([]time.Duration, len(votingKeys))
	for i, key := range votingKeys {
		left[i] = b.wait - min(now.Sub(b.opened), now.Sub(b.granted[key]), b.wait)
	}
	return left
}
