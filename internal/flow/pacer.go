// Package flow is the one model of load: it decides which work waits, and which is refused.
// "Load" in docs/design.md lists its mechanisms and where each is used.
//
// Nothing here sleeps, reads a clock or starts a goroutine. Time is passed in, so that the simulator can run it.
package flow

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// A Direction is one side of repair. Each has its own allowance, so that a
// peer that is catching up still serves, and one that is serving still catches up.
type Direction uint8

const (
	Inbound  Direction = iota // fetching, checking and storing; scrubbing too
	Outbound                  // reading and sending
	directions
)

// A direction's share of time. Time is what the clock says, so waiting for a busy
// processor or disk counts, and repair slows down when its machine does.
const (
	idleShare = 0.5
	minShare  = 0.05
	// A live request is late if it has waited lateWait for a processor, which is several times as long as it takes
	// to serve. The share halves in each window in which over lateShare of them are, and otherwise grows by a quarter.
	lateWait  = 2 * time.Millisecond
	lateShare = 0.1

	// minBandwidthShare is the part of a bandwidth limit that is repair's for sure.
	minBandwidthShare = 0.1
	// carriage stands for the encryption and copying that happen out of sight.
	carriage = 2 * time.Nanosecond // for each byte

	// longestStep is more than any one step of repair needs. One that took longer
	// was waiting: for a sync, or in a paused process. Charging for all of that
	// would let a struggling machine take away the guaranteed minimum.
	longestStep = 40 * time.Millisecond
	// burst is how far a direction may run ahead, so that small jobs need not wait for each other.
	burst = 100 * time.Millisecond
	// stagger is stretched like work: to 2 s at a busy peer, and a tenth of that at an idle one.
	stagger = 100 * time.Millisecond
	// window is how often live traffic is measured.
	window = 250 * time.Millisecond

	maxWaiters = 1024
)

// A Pacer gives repair what live traffic leaves, and never less than a minimum.
// It is safe for concurrent use.
type Pacer struct {
	limit                                 float64 // bytes a second each way; zero for none
	liveRequests, lateRequests, liveBytes atomic.Int64

	mu        sync.Mutex
	measured  time.Time
	share     float64
	bandwidth float64
	buckets   [directions]Bucket // of seconds
	waiters   *recent.Map[waiter, wait]
}

type waiter struct {
	dir    Direction
	sender proof.Key
}

// A wait is a run of refusals.
type wait struct{ first, last time.Time }

// New returns a pacer for a peer that may move bytesPerSecond, or any amount if that is zero.
func New(bytesPerSecond int64) *Pacer {
	full := Bucket{Rate: 1, Burst: burst.Seconds()}
	return &Pacer{limit: float64(bytesPerSecond), share: idleShare, buckets: [directions]Bucket{full, full}, waiters: recent.New[waiter, wait](maxWaiters)}
}

// Waited notes how long a live read or write waited for a processor. It takes no lock.
func (p *Pacer) Waited(d time.Duration) {
	if p.liveRequests.Add(1); d >= lateWait {
		p.lateRequests.Add(1)
	}
}

// Moved notes the bytes of a live read or write. It takes no lock.
func (p *Pacer) Moved(bytes int) { p.liveBytes.Add(int64(bytes)) }

// Spend charges a direction for work that ran from start to now and moved bytes over the network.
func (p *Pacer) Spend(dir Direction, start, now time.Time, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure(now)
	took := min(now.Sub(start), longestStep) + time.Duration(bytes)*carriage
	cost := float64(took) / p.share
	if p.limit > 0 {
		cost = max(cost, float64(bytes)/p.bandwidth*float64(time.Second))
	}
	p.buckets[dir].Charge(start, time.Duration(cost).Seconds())
}

// Stagger returns the time over which to spread the start of work that many peers are given at once.
func (p *Pacer) Stagger(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure(now)
	return time.Duration(float64(stagger) / p.share)
}

// Delay returns how long the peer's own work in a direction must wait.
func (p *Pacer) Delay(dir Direction, now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.buckets[dir].Wait(now, 0)
}

// Admit reports whether to do work in a direction for sender now. Strangers should
// all go by one key.
//
// A sender gets in once it has kept asking for as long as the direction is in debt,
// so one that asks without pause cannot take every turn.
func (p *Pacer) Admit(dir Direction, now time.Time, sender proof.Key) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	key := waiter{dir, sender}
	w, ok := p.waiters.Get(key)
	if !ok || now.Sub(w.last) > time.Second {
		w.first = now
	}
	if p.buckets[dir].Wait(now, 0) > now.Sub(w.first) {
		p.waiters.Put(key, wait{w.first, now})
		return false
	}
	p.waiters.Delete(key)
	return true
}

// measure sets repair's shares from the live traffic since it was last called.
func (p *Pacer) measure(now time.Time) {
	elapsed := now.Sub(p.measured)
	if elapsed < window {
		return
	}
	if p.measured.IsZero() {
		elapsed = window
	}
	late, requests := float64(p.lateRequests.Swap(0)), float64(p.liveRequests.Swap(0))
	bytes := float64(p.liveBytes.Swap(0)) / elapsed.Seconds()
	p.measured = now
	if late > lateShare*requests {
		p.share = max(p.share/2, minShare)
	} else {
		p.share = min(p.share*math.Pow(1.25, float64(elapsed)/float64(window)), idleShare)
	}
	p.bandwidth = max(p.limit-bytes, p.limit*minBandwidthShare)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
