package flow

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/proof"
)

// A Customer is whom some bytes are for. The zero value is anybody at all.
type Customer struct {
	Account   proof.Key // one that is not free to make, such as that of an address; zero if there is none
	Neighbour bool
}

// A rank says how far a customer may overdraw an allowance. Each gets further than
// the last, so that a flood cannot shut out readers and writers, nor a crowd of
// those stop repair or fail an audit.
type rank int

const (
	anybody rank = iota
	modest       // has lately had no more than its share
	neighbour
	ranks
)

var overdrafts = [ranks]time.Duration{250 * time.Millisecond, 500 * time.Millisecond, time.Second}

const (
	// shares is how many accounts it takes to leave nothing for the modest.
	shares = 64
	// forgiveAfter bounds what is held against an account, beyond its last reply.
	forgiveAfter = 10 * time.Second
)

// An Allowance holds all that a peer sends to a number of bytes a second.
// It is safe for concurrent use.
type Allowance struct {
	perByte float64 // nanoseconds

	mu       sync.Mutex
	paidAt   time.Time
	owed     [ranks]time.Duration              // the cost of the last that each was granted
	accounts *recent.Map[proof.Key, time.Time] // when each will be back within its share
}

// NewAllowance returns an allowance of bytesPerSecond, which must be positive.
func NewAllowance(bytesPerSecond int64) *Allowance {
	return &Allowance{perByte: float64(time.Second) / float64(bytesPerSecond), accounts: recent.New[proof.Key, time.Time](maxAccounts)}
}

// Spend notes bytes that must go whatever is left, such as votes and heartbeats.
func (a *Allowance) Spend(now time.Time, bytes int, c Customer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.spend(now, bytes, c)
}

// Ask spends bytes and returns zero, or else says how long until it might.
// Any size is granted while there is credit, so a low limit shuts out no block.
func (a *Allowance) Ask(now time.Time, bytes int, c Customer) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.rankOf(now, c)
	wait := later(a.paidAt, now).Sub(now) - overdrafts[r]
	for _, owed := range a.owed[:r] {
		wait -= owed
	}
	if wait > 0 {
		return wait
	}
	a.owed[r] = a.spend(now, bytes, c)
	return 0
}

func (a *Allowance) rankOf(now time.Time, c Customer) rank {
	switch paidAt, _ := a.accounts.Get(c.Account); {
	case c.Neighbour:
		return neighbour
	case c.Account != proof.Key{} && !paidAt.After(now.Add(credit)):
		return modest
	}
	return anybody
}

func (a *Allowance) spend(now time.Time, bytes int, c Customer) time.Duration {
	cost := time.Duration(float64(bytes) * a.perByte)
	a.paidAt = later(a.paidAt, now).Add(cost)
	if c.Account != (proof.Key{}) && !c.Neighbour {
		paidAt, _ := a.accounts.Get(c.Account)
		debt := later(paidAt, now).Sub(now)
		a.accounts.Put(c.Account, now.Add(max(debt, min(debt, forgiveAfter)+shares*cost)))
	}
	return cost
}
