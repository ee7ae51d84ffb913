package hot

import (
	"math"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

// A meter reckons the queue of a link from what is put into it.
type meter struct {
	mu      sync.Mutex
	queue   flow.Bucket   // whose debt is the seconds that the link has yet to spend
	use     heat          // in seconds of the link's time
	cleared chan struct{} // closed when the queue is next forgotten; nil until someone waits
}

// admit queues bytes at a rate, unless they would wait longer than patience.
// It returns how long that is.
func (m *meter) admit(now time.Time, bytes int, rate float64, patience time.Duration) (wait time.Duration, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	seconds := float64(bytes) / rate
	m.queue.Rate = 1
	wait = m.queue.Wait(now, 0)
	if wait > patience {
		return wait, false
	}
	m.use.add(now, seconds)
	// Debt is capped, so that a burst which we could not refuse is not held against readers for long.
	m.queue.Forgive(2 * relayPatience.Seconds())
	m.queue.Charge(now, seconds)
	return wait, true
}

// sleep waits for a turn that admit has given. It reports false, at once, if the queue is forgotten meanwhile.
func (m *meter) sleep(wait time.Duration) bool {
	m.mu.Lock()
	if m.cleared == nil {
		m.cleared = make(chan struct{})
	}
	cleared := m.cleared
	m.mu.Unlock()
	select {
	case <-time.After(wait):
		return true
	case <-cleared:
		return false
	}
}

// clear forgets the queue, and wakes those who sleep in it.
func (m *meter) clear() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.queue.Forgive(0)
	if m.cleared != nil {
		close(m.cleared)
		m.cleared = nil
	}
}

// unused returns the share of the link that has lately been idle.
func (m *meter) unused(now time.Time) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(1-m.use.add(now, 0), 0)
}

// A heat is a sum that fades, so that it settles at what is added in a second.
type heat struct {
	sum float64
	at  time.Time
}

func (h *heat) add(now time.Time, amount float64) float64 {
	if now.After(h.at) {
		h.sum, h.at = h.sum*math.Exp(-now.Sub(h.at).Seconds()), now
	}
	h.sum += amount
	return h.sum
}

// maxGap keeps a long calm from hiding the writes that follow it.
const maxGap = 16 * time.Second

// A rewriteRate is how often a block has lately been rewritten. Every cache fetches every
// revision, so caches save nothing unless each revision has more readers than that.
type rewriteRate struct {
	newest proof.Revision
	at     time.Time
	before time.Time // when the revision before it was seen
	gap    float64   // the smoothed seconds between revisions; zero until there have been two
}

func (c *rewriteRate) see(now time.Time, r proof.Revision) {
	if !r.After(c.newest) {
		return
	}
	if gap := min(now.Sub(c.at), maxGap).Seconds(); c.gap > 0 {
		c.gap += (gap - c.gap) / 4
	} else if !c.newest.IsZero() {
		c.gap = max(gap, 2*spreadTime.Seconds()) // the first may have been written long before we saw it
	}
	c.newest, c.at, c.before = r, now, c.at
}

// bytesPerSecond returns what it takes to keep one copy of the block up to date.
func (c *rewriteRate) bytesPerSecond(now time.Time, size uint32) float64 {
	if c.gap == 0 {
		return 0
	}
	return float64(size) / max(c.gap, now.Sub(c.at).Seconds()/4)
}

// restless reports whether revisions come faster than they could reach the caches.
func (c *rewriteRate) restless(now time.Time) bool {
	return c.gap > 0 && max(c.gap, now.Sub(c.at).Seconds()/2) < spreadTime.Seconds()
}
