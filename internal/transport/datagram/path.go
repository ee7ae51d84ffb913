package datagram

import (
	"crypto/cipher"
	"net/netip"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

const (
	retrySlack    = flow.RetransmitMargin
	maxRetryDelay = time.Second
	minLossDelay  = 10 * time.Millisecond
	// A call with a timeout of keptTimeout asks again within keepIdle, whatever the queue.
	keptTimeout = 3 * time.Second
	// A path that is down is probed at most once in probeInterval.
	probeInterval = time.Second
	// A probe waits longer than that, or a path could not come up again while a queue delays every answer.
	probeTimeout = 4 * maxRetryDelay
	// timeEvery is how often a path's round trip is entered in the table of peers.
	timeEvery = time.Second
	// maxUntimed is more calls than a read makes to one member at once.
	maxUntimed = 8
	// A path that is down is tried again after forgiveAfter, if its target has been gone for no longer than restartTime.
	forgiveAfter, restartTime = 10 * time.Second, 2 * time.Minute
)

// A Target is a node and where it listens.
type Target struct {
	ID   proof.Key
	Addr netip.AddrPort
}

type pathState uint8

const (
	untried pathState = iota
	up
	down
	// A stream has been answered where a probe was not. Only a probe's answer undoes that, since short packets may pass where full ones do not.
	bypassed
)

// A path is what a client has learnt about reaching one target.
type path struct {
	Target
	pair    cipher.AEAD
	state   pathState
	heard   time.Time // when it last answered, and cookie came
	probed  time.Time
	probing bool
	common  bool         // a whole network calls it; see [Request.Patient]
	failed  time.Time    // when it was last given up
	dialled time.Time    // when it was last tried by stream, because nothing answered
	trials  atomic.Int32 // such tries that are under way
	doubt   doubt
	cookie  cookie
	calls   int       // in progress, but for those that are for bytes
	flying  int       // the fragments that the shared window counts for its calls
	untimed []*call   // the first calls, until one has been answered
	timed   time.Time // when its round trip was last entered in the table of peers
}

func (p *path) giveUp(now time.Time) { p.state, p.failed = max(p.state, down), now }

// forgive has a path tried again if the reason to shun it is old. Otherwise a steward
// that has restarted would be dialled by every peer, each for its next heartbeat.
func (p *path) forgive(now time.Time) {
	if p.state == down && now.Sub(p.heard) < restartTime && now.Sub(p.failed) > forgiveAfter {
		p.state = untried
	}
}

// retryDelay returns how long to wait for an answer after that many retries in a row.
// A call that can wait long asks seldom, or a swamped node would get each request dozens of times.
func retryDelay(trip flow.RTT, retries int, timeout time.Duration) time.Duration {
	return min(max(trip.Timeout(retrySlack), timeout/100)<<min(retries, 8), max(maxRetryDelay, timeout/4))
}

// lossDelay returns how long to wait for fragments that the target has at hand.
// Those of one ask leave together, so once some are arriving the rest need no
// round trip. If the path is slower now than it has been, they may be held up by as much.
func lossDelay(trip flow.RTT, arriving bool) time.Duration {
	if arriving {
		// The shorter the path, the less an early guess can save, and the likelier it is the scheduler that we would give up on.
		return max(trip.Least/3, minLossDelay, retrySlack-trip.Least) + 2*max(trip.Smoothed-trip.Least, 0)
	}
	return max(trip.Smoothed*5/4, retrySlack)
}

// hasCookie reports whether the target is likely to honour p.cookie.
func (p *path) hasCookie(now time.Time) bool { return now.Sub(p.heard) < cookieLife-2*time.Second }
