package flow

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

const (
	// A hold grows by a quarter with each refusal, and shrinks by a hundredth
	// with each vote, so it settles where about one proposal in 23 is refused.
	firstHold = 4 * time.Millisecond
	leastHold = time.Millisecond
	mostHold  = 200 * time.Millisecond

	// A block that has had no proposal for so long is no longer contended.
	uncontended  = time.Second / 4
	maxContended = 256
)

// Contention says how long to hold back votes on blocks that writers race for.
//
// A proposal that is overtaken on the way is refused once a higher vote has left,
// and is sent again. At hundreds of writes a second those retries lengthen the
// queues, which reorders more proposals, until hardly any write succeeds. Holding
// votes lets the overtaken catch up. It is safe for concurrent use.
type Contention struct {
	mu    sync.Mutex
	holds *recent.Map[proof.BlockID, hold]
}

type hold struct {
	length time.Duration
	used   time.Time
}

// NewContention returns a Contention that holds no votes yet.
func NewContention() *Contention {
	return &Contention{holds: recent.New[proof.BlockID, hold](maxContended)}
}

// Outbid records that a proposal for a block came too late.
func (c *Contention) Outbid(now time.Time, block proof.BlockID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	length := c.current(now, block)
	c.holds.Put(block, hold{min(max(length+length/4, firstHold), mostHold), now})
}

// Hold returns how long to hold back a vote on a block, which is nearly always zero.
func (c *Contention) Hold(now time.Time, block proof.BlockID) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	length := c.current(now, block)
	if length > 0 {
		c.holds.Put(block, hold{length - length/100, now})
	}
	return length
}

func (c *Contention) current(now time.Time, block proof.BlockID) time.Duration {
	if h, _ := c.holds.Get(block); h.length >= leastHold && now.Sub(h.used) < uncontended {
		return h.length
	}
	return 0
}
