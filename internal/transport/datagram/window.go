package datagram

import (
	"math"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
)

const (
	// firstSharedWindow lets a large block come from several members in one flight.
	firstSharedWindow = 1024
	// A shared window shrinks while more than one fragment in lossTolerance is lost.
	lossTolerance = 32
	// leastSharedWindow is 40 KB, which fits the queue of a line of 1 Mbit/s.
	leastSharedWindow = 32

	// The window is never less than wireGain times what has lately been crossing the wire, averaged over wireMemory.
	wireGain   = 3
	wireMemory = 500 * time.Millisecond

	// A delay of usualQueue is no sign of a queue on our own line: a source's may be as long.
	usualQueue = 100 * time.Millisecond
	// A line with a deep queue loses nothing, so beyond bloatedQueue more, delay shrinks the window too.
	bloatedQueue = 400 * time.Millisecond
	// slowestFragment is the time for one at 1 Mbit/s, with half as much to spare.
	slowestFragment = 15 * time.Millisecond
)

// A sharedWindow bounds the fragments in flight to a client, from all targets.
//
// Each call backs off by itself, but most are over before they can, and the next
// starts afresh. Many at once would keep the client's own link overflowing. That
// shows as heavy loss overall, which a few bad paths among many do not cause.
//
// But narrow uplinks at most of the targets do. So, as in BBR, the window also stays at a multiple of the
// rate of arrival times the round trip. That grows quickly, unless it is our own line that limits the rate.
type sharedWindow struct {
	size, limit int              // in lossTolerance'ths of a fragment
	wire        flow.DecayingSum // the least round trips of the fragments that have come, in seconds
	flying      int              // fragments
	usual       float64          // the fragments in a reply, on average
}

// newSharedWindow returns a window for a socket that holds so many packets.
func newSharedWindow(capacity int) sharedWindow {
	return sharedWindow{size: min(capacity, firstSharedWindow) * lossTolerance, limit: capacity * lossTolerance, usual: float64(fragments(64 << 10))}
}

func (w *sharedWindow) fragments() int { return w.size / lossTolerance }

func (w *sharedWindow) room() int { return w.fragments() - w.flying }

// admits reports whether another call may begin. Calls that each had a few fragments in flight would all take long, so the rest wait.
func (w *sharedWindow) admits() bool { return w.room() >= min(w.usualReply(), w.fragments()/2) }

func (w *sharedWindow) usualReply() int { return int(w.usual) + 1 }

func (w *sharedWindow) noteReply(fragments int) {
	w.usual += (float64(min(fragments, firstWindow)) - w.usual) / 8
}

// crossed takes note of a fragment that has come over a path with so short a round trip.
func (w *sharedWindow) crossed(now time.Time, trip time.Duration) {
	w.wire = w.wire.Plus(now, wireMemory, trip.Seconds(), math.MaxFloat64)
	onWire := w.wire.Value(now, wireMemory) / wireMemory.Seconds()
	w.size = min(max(w.size, int((leastSharedWindow+wireGain*onWire)*lossTolerance)), w.limit)
}

// count takes note of a fragment that has come, and of some that have not.
// One that was late counts as lost.
func (w *sharedWindow) count(lost int, late bool) {
	if late {
		lost++
	}
	w.size = min(max(w.size+1-lost*lossTolerance, leastSharedWindow*lossTolerance), w.limit)
}

// A downlink is what the latest arrivals show of the queue on the client's own line. All answers
// pass through that queue in turn, so one that is behind others is not lost, and must not be asked for again.
type downlink struct {
	bytes    int           // of all long replies so far
	queueing time.Duration // how much longer than usual the latest fragment took
	frontier time.Time     // the latest at which anything was asked for that has come
}

// arrived takes note of an answer to what was asked for then, or perhaps later.
func (d *downlink) arrived(asked time.Time) {
	if asked.After(d.frontier) {
		d.frontier = asked
	}
}

// measure takes note of a fragment that took so much longer than its path's least round trip.
func (d *downlink) measure(delay time.Duration) { d.queueing = max(delay-usualQueue, 0) }

// bloated reports whether the replies are making a deep queue. If even the slowest line would
// carry all that is on its way in less than their delay, they have been held up somewhere else.
func (c *Client) bloated() bool {
	return c.downlink.queueing > bloatedQueue && c.downlink.queueing < time.Duration(c.window.fragments())*slowestFragment
}

// mayBeQueued reports whether the answer to a call may be in that queue. It takes enough on its way to make a queue,
// and a line that is delivering. It cannot be once something that was asked for well after it has come.
func (c *Client) mayBeQueued(call *call, now time.Time) bool {
	narrow := c.downlink.queueing > 0 || c.window.fragments() < firstWindow
	lacksLittle := call.reply != nil && call.reply.arriving && call.reply.flying < minWindow
	return (narrow && c.window.flying > 0 || c.window.flying > firstWindow && !lacksLittle) &&
		now.Sub(c.heard) < maxRetryDelay && c.downlink.frontier.Sub(call.lastAsk) < retrySlack/2
}
