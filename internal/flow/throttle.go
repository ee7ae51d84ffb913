package flow

import (
	"math"
	"sync"
	"time"
)

const (
	// Each call that is sent undoes sentRelief of a refusal, so a busy caller settles where one call in five is refused.
	sentRelief = 0.2
	// Refusals fade with refusalMemory, so that even a caller that seldom calls is back to normal within ten seconds.
	refusalMemory = 5 * time.Second
	// At least one call in 2^mostRefusals is sent, to find out whether the overload has ended.
	mostRefusals = 6
)

// A Throttle holds back a share of a caller's calls to servers that have been refusing them. To refuse a short
// request costs a server nearly as much as to answer it, so an overload ends only if callers send less.
// Each recent refusal halves the share that is sent. The zero value holds nothing back, and is safe for concurrent use.
type Throttle struct {
	mu       sync.Mutex
	refusals DecayingSum
	held     float64 // the shares of the calls that were held back since one was sent
}

// Refused takes note that a call was turned away.
func (t *Throttle) Refused(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refusals = t.refusals.Plus(now, refusalMemory, 1, mostRefusals)
}

// Admits reports whether to send a call.
func (t *Throttle) Admits(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	refusals := t.refusals.Value(now, refusalMemory)
	if t.held += math.Exp2(-refusals); t.held < 0.5 {
		return false
	}
	t.held, t.refusals = t.held-1, DecayingSum{max(refusals-sentRelief, 0), now}
	return true
}

// Holding reports whether the refusals are recent enough to hold back one call in three or more.
func (t *Throttle) Holding(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.refusals.Value(now, refusalMemory) > 0.6
}
