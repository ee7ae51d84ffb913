package flow

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

const (
	// MostCredit, in bytes, keeps a disk and a link busy. To take in more would only move a sender's queue into our memory.
	MostCredit = 8 << 20
	// FirstCredit is a newcomer's. It covers eight small writes, which cost about as much to check as its handshake did.
	FirstCredit = 384 << 10
	// Useful work earns usefulCredit times its weight. A writer that loses four races in five still keeps its credit.
	usefulCredit = 4
	// All the senders without credit may have so many bytes a second between them. For those that have only wasted our
	// time, that is 500 small writes, or about a tenth of a core if all need checking. Forgers get a fiftieth of that.
	wastersRate = 24 << 20
	forgersRate = wastersRate / 50
)

// An Outcome is what a request turned out to be worth.
type Outcome uint8

const (
	Useful Outcome = iota
	Wasted         // it was a replay, came too late, or was refused as an honest request can be
	Forged         // no honest node sends it
)

// Credit is flow control by merit: it says how much of a sender's requests a node takes in at once.
//
// A sender's credit is a window, which grows with useful requests, as in TCP's slow start, and shrinks with
// wasted ones. Senders that have none left take turns at a small rate that they share. Their requests are not
// refused, but left unread, so a flood backs up at its source and costs its victim nothing. Those who do useful
// work never wait for it, however many senders it has.
//
// Credit goes by identity, so that nobody can spoil it for others at the same address. A new identity
// costs a handshake, and those are rationed by address. A Credit is safe for concurrent use.
type Credit struct {
	mu               sync.Mutex
	windows          *recent.Map[proof.Key, int] // negative for a forger
	wasters, forgers Bucket
}

// NewCredit returns a Credit to which every sender is new.
func NewCredit() *Credit {
	return &Credit{
		windows: recent.New[proof.Key, int](maxAccounts),
		wasters: Bucket{Rate: wastersRate, Burst: wastersRate}, forgers: Bucket{Rate: forgersRate, Burst: forgersRate},
	}
}

// Window returns a sender's credit, which may be zero or less.
func (c *Credit) Window(sender proof.Key) int {
	if window, met := c.windows.Get(sender); met {
		return window
	}
	return FirstCredit
}

// Borrow reserves a turn for a request beyond its sender's credit, and returns how long it is until then.
// If that is longer than most, it reserves nothing and reports false.
func (c *Credit) Borrow(now time.Time, sender proof.Key, weight int, most time.Duration) (wait time.Duration, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	shared := &c.wasters
	if c.Window(sender) < 0 {
		shared = &c.forgers
	}
	if wait = shared.Wait(now, 0); wait <= most {
		shared.Charge(now, float64(weight))
	}
	return wait, wait <= most
}

// Settle changes a sender's credit by the outcome of a request.
func (c *Credit) Settle(sender proof.Key, weight int, outcome Outcome) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch window := c.Window(sender); outcome {
	case Useful:
		c.windows.Put(sender, min(window+usefulCredit*weight, MostCredit))
	case Wasted:
		c.windows.Put(sender, max(window-weight, min(window, 0)))
	case Forged:
		c.windows.Put(sender, -FirstCredit)
	}
}
