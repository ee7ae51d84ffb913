package datagram

import (
	"sync"
	"time"
)

const (
	// fragmentTime is how long a home's uplink of 50 Mbit/s takes over a fragment, with some to spare.
	fragmentTime = 210 * time.Microsecond
	// routerQueue is how much is left to wait in the router, so that the link is never idle.
	routerQueue = 12 * time.Millisecond
	// Past maxHold replies leave as fast as they come, which shows whether the link can take more.
	maxHold = 500 * time.Millisecond
	// guessHold takes its place on a link of which nothing is known.
	guessHold = 100 * time.Millisecond

	// A loss is the uplink's doing if the reply was sent behind overflowQueue of others.
	overflowQueue = 30 * time.Millisecond
	// evidenceLife is how long an uplink is taken to be as narrow, or as wide, as it was seen to be.
	evidenceLife = 10 * time.Minute
	// wideFragments is how many must be delivered in a second to show that it is wider than a home's.
	wideFragments = int(1200 * time.Millisecond / fragmentTime)
)

// An uplink keeps long replies from overflowing the queue of a home's router.
//
// A few readers who come together are enough for that, and none can know of the
// others. Each loss costs round trips, and heads are dropped along with the rest.
// Waiting here costs no more than the link makes necessary, and heads go past.
//
// The link's speed is a guess, so nothing is held for long until replies have been lost as
// the guess predicts, nor at all once more has been delivered than it allows. A caller
// who feigns losses can therefore slow down only a link that is slow.
type uplink struct {
	mu               sync.Mutex
	idleAt           time.Time // by the guess
	narrowAt, wideAt time.Time // when it was last seen to be so

	second    time.Time
	delivered int // fragments, since then
}

// queue counts fragments that are about to be sent. It returns how long those
// before them will take, and for how much of that to hold them back.
func (u *uplink) queue(now time.Time, fragments int) (behind, hold time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	behind = min(max(u.idleAt.Sub(now), 0), routerQueue+maxHold)
	u.idleAt = now.Add(behind + time.Duration(fragments)*fragmentTime)
	hold = max(behind-routerQueue, 0)
	switch {
	case now.Sub(u.wideAt) < evidenceLife:
		return behind, 0
	case now.Sub(u.narrowAt) >= evidenceLife:
		return behind, min(hold, guessHold)
	}
	return behind, hold
}

// lost takes note that a distant caller lacks much of a reply that was sent so far behind others.
func (u *uplink) lost(now time.Time, behind time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if behind >= overflowQueue {
		u.narrowAt = now
	}
}

// deliver takes note that a distant caller has had a whole reply in one flight.
func (u *uplink) deliver(now time.Time, fragments int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if now.Sub(u.second) >= time.Second {
		u.second, u.delivered = now, 0
	}
	u.delivered += fragments
	if u.delivered > wideFragments {
		u.wideAt = now
	}
}
