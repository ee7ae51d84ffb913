package datagram

import (
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// fragmentTime is how long a home's uplink of 50 Mbit/s takes over a fragment, with some to spare.
	fragmentTime = 210 * time.Microsecond
	// routerQueue is how much is left to wait in the router, so that the link is never idle.
	routerQueue = 12 * time.Millisecond
	// longestQueue is about what a router holds. It drops the rest, which then takes no time.
	longestQueue = 60 * time.Millisecond
	// On a link of which nothing is known, replies leave after guessHold however many
	// they are, which shows whether it can take more.
	guessHold = 200 * time.Millisecond
	// A narrow link is full with fullQueue to send. Other replies can put that off until maxHold.
	fullQueue = 500 * time.Millisecond
	maxHold   = 2 * fullQueue
	// siteQueue is the most of that which one public site can put in the way of others: about four pieces.
	siteQueue = fullQueue / 10

	// A loss is the uplink's doing if the reply was sent behind overflowQueue of others.
	overflowQueue = 30 * time.Millisecond
	// An uplink is taken to be as it was seen to be for so long. One that was narrow
	// then has a trial, in which no loss counts against it.
	wideLife   = 10 * time.Minute
	narrowLife = 2 * time.Minute
	trial      = 3 * time.Second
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
// who feigns losses can therefore slow down a fast link only until its next trial.
type uplink struct {
	mu               sync.Mutex
	idleAt           time.Time // when, by the guess, what has been sent will have left
	held             []heldReply
	narrowAt, wideAt time.Time // when it was last seen to be so

	second    time.Time
	delivered int // fragments, since then
}

type heldReply struct {
	to        netip.Prefix // a public site, or zero
	fragments int
	since     time.Time
	send      func(behind time.Duration)
}

// pass counts fragments that leave now. It returns how long those before them will take.
func (u *uplink) pass(now time.Time, fragments int) (behind time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.count(now, fragments)
}

func (u *uplink) count(now time.Time, fragments int) (behind time.Duration) {
	behind = min(max(u.idleAt.Sub(now), 0), longestQueue)
	u.idleAt = now.Add(behind + time.Duration(fragments)*fragmentTime)
	return behind
}

func (u *uplink) wide(now time.Time) bool   { return now.Sub(u.wideAt) < wideLife }
func (u *uplink) narrow(now time.Time) bool { return now.Sub(u.narrowAt) < narrowLife && !u.wide(now) }

// full reports whether a narrow link has as much to send as is worth waiting for, to a caller at site.
// Other sites count for little each, or one stranger could have every reader refused.
func (u *uplink) full(now time.Time, site netip.Prefix) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.narrow(now) {
		return false
	}
	bySite := make(map[netip.Prefix]time.Duration)
	for _, r := range u.held {
		bySite[r.to] += time.Duration(r.fragments) * fragmentTime
	}
	var queue time.Duration
	for other, its := range bySite {
		if other != site && other.IsValid() {
			its = min(its, siteQueue)
		}
		queue += its
	}
	return queue >= fullQueue
}

// hold reports whether a reply has to wait. If so, send is called when its turn comes.
func (u *uplink) hold(now time.Time, to netip.Prefix, fragments int, send func(behind time.Duration)) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.wide(now) || len(u.held) == 0 && u.idleAt.Sub(now) <= routerQueue {
		return false
	}
	u.held = append(u.held, heldReply{to, fragments, now, send})
	if len(u.held) == 1 {
		go u.drain()
	}
	return true
}

// drain sends the held replies in turn. Whatever has passed them meanwhile puts them off.
func (u *uplink) drain() {
	for more := true; more; {
		u.mu.Lock()
		now, next, limit := time.Now(), u.held[0], guessHold
		if u.narrow(now) {
			limit = maxHold
		}
		if wait := min(u.idleAt.Sub(now)-routerQueue, limit-now.Sub(next.since)); wait > 0 {
			u.mu.Unlock()
			time.Sleep(wait)
			continue
		}
		behind := u.count(now, next.fragments)
		u.held = slices.Delete(u.held, 0, 1)
		more = len(u.held) > 0
		u.mu.Unlock()
		next.send(behind)
	}
}

// lost takes note that a distant caller lacks much of a reply that was sent so far behind others.
func (u *uplink) lost(now time.Time, behind time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if behind >= overflowQueue && now.Sub(u.narrowAt) >= narrowLife+trial {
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
