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
	// Whatever the others take, each account may have ownRate. That is two small writes a second, with which to earn credit again.
	ownRate = FirstCredit / 4
	// Half of the strangers' rate is shared out by identity, in turns that are each worth a small write.
	fairRate      = wastersRate / 2
	fairTurnBytes = FirstCredit / 8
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
// wasted ones. Senders that have none left take turns at a small rate that they share, known nodes apart from strangers, and
// each account has a trickle that no other can take. Half of the strangers' rate goes first to the identities that have had least of it,
// so a writer that has just run out comes before a flood, even from its own address. Their requests are not refused,
// but left unread, so a flood backs up at its source and costs its victim nothing. Those who do useful
// work never wait for it, however many senders it has.
//
// Credit goes by identity, so that nobody can spoil it for others at the same address. A new identity
// costs a handshake, and those are rationed by address. A Credit is safe for concurrent use.
type Credit struct {
	mu               sync.Mutex
	windows          *recent.Map[proof.Key, int] // negative for a forger
	strangers, known turns
	own              *recent.Map[Account, *Bucket]
	fair             *FairBucket // whose accounts are identities
}

// turns are the rates that senders without credit share.
type turns struct{ wasters, forgers Bucket }

// NewCredit returns a Credit to which every sender is new.
func NewCredit() *Credit {
	full := turns{Bucket{Rate: wastersRate, Burst: wastersRate}, Bucket{Rate: forgersRate, Burst: forgersRate}}
	return &Credit{
		windows: recent.New[proof.Key, int](maxAccounts), own: recent.New[Account, *Bucket](maxAccounts),
		known: full, strangers: turns{Bucket{Rate: wastersRate - fairRate, Burst: wastersRate - fairRate}, full.forgers},
		fair: NewFairBucket(fairRate/fairTurnBytes, fairRate/fairTurnBytes),
	}
}

// Window returns a sender's credit, which may be zero or less.
func (c *Credit) Window(sender proof.Key) int {
	if window, met := c.windows.Get(sender); met {
		return window
	}
	return FirstCredit
}

// BorrowOn reserves a turn for a request beyond its sender's credit, and returns how long it is until then.
// If that is longer than most, it reserves nothing and reports false.
func (c *Credit) BorrowOn(now time.Time, a Account, sender proof.Key, weight int, most time.Duration) (wait time.Duration, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lender := c.lender(now, a, sender)
	if wait = lender.Wait(now, 0); wait > 0 && c.takeFairTurn(now, a, sender, weight) {
		return 0, true
	}
	if wait <= most {
		lender.Charge(now, float64(weight))
	}
	return wait, wait <= most
}

// takeFairTurn is for a stranger that has forged nothing. To keep these turns from a sender who has had none, a flood
// needs a new identity for nearly each of them, and identities are rationed.
func (c *Credit) takeFairTurn(now time.Time, a Account, sender proof.Key, weight int) bool {
	identity := Account{ID: sender}
	if a.Known || c.Window(sender) < 0 || !c.fair.Take(now, identity) {
		return false
	}
	c.fair.Charge(now, identity, float64(weight)/fairTurnBytes-1) // a lighter request gives some of the turn back
	return true
}

// Overran charges for bytes of a borrowed turn that have come beyond its weight.
func (c *Credit) Overran(now time.Time, a Account, sender proof.Key, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lender(now, a, sender).Charge(now, float64(bytes))
}

// lender returns the bucket in which a sender's turn comes soonest. A stranger that has forged has none of its own.
func (c *Credit) lender(now time.Time, a Account, sender proof.Key) *Bucket {
	t, forger := &c.strangers, c.Window(sender) < 0
	if a.Known {
		t = &c.known
	}
	shared := &t.wasters
	if forger {
		shared = &t.forgers
	}
	wait := shared.Wait(now, 0)
	if wait == 0 || forger && !a.Known {
		return shared
	}
	if own := c.own.Memo(a, func() *Bucket { return &Bucket{Rate: ownRate, Burst: FirstCredit} }); own.Wait(now, 0) < wait {
		return own
	}
	return shared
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
