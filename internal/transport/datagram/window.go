package datagram

import (
	"math"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
)

const (
	// firstSharedWindow lets the sixteen pieces of the largest block come in one flight, with three copies of a small one.
	firstSharedWindow = 20 * 64
	// A shared window shrinks while more than one fragment in lossTolerance is lost, which is three times what a bad home line loses.
	lossTolerance = 32
	// leastSharedWindow is 40 KB, which fits the queue of a line of 1 Mbit/s.
	leastSharedWindow = 32
	// However full the window is, leastTargets may each have a call under way. That is more than may be lying in a cohort.
	leastTargets = 3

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

// A sharedWindow is a client's congestion window. It bounds the fragments in flight from all targets, so that
// they do not swamp the client's own line. Each target's uplink is looked after by that target's shaper.
//
// It shrinks when fragments are very late, or when more are lost than a noisy line would lose. Narrow uplinks
// at the targets look the same. So, as in BBR, it also stays at a multiple of the rate of arrival times
// the round trip. That grows quickly, unless it is our own line that limits the rate.
//
// It is at most what the socket holds, and what is crossing the wire besides. The
// socket alone would hold a distant client to 15 MB/s, however many targets it asked.
type sharedWindow struct {
	size, limit int              // in lossTolerance'ths of a fragment
	wire        flow.DecayingSum // the least round trips of the fragments that have come, in seconds
	flying      int              // fragments
	targets     int              // that have any of those
	vacated     bool             // one has stopped having any, since the waiting calls were last looked through
	usual       replyLength      // of those that bring a block's bytes
	usualPage   replyLength      // since the client was last idle

	bytes    int           // of all long replies so far
	queueing time.Duration // how much longer than usual the latest fragment took
}

// newSharedWindow returns a window for a socket that holds so many packets.
func newSharedWindow(capacity int) sharedWindow {
	return sharedWindow{size: firstSharedWindow * lossTolerance, limit: max(capacity, firstSharedWindow) * lossTolerance, usual: firstGuess(), usualPage: firstGuess()}
}

func (w *sharedWindow) fragments() int { return w.size / lossTolerance }

func (w *sharedWindow) room() int { return w.fragments() - w.flying }

// admits reports whether another call may begin. Calls that each had a few fragments in flight would all take long, so the rest wait.
func (w *sharedWindow) admits() bool { return w.room() >= min(w.usual.fragments(), w.fragments()/2) }

// hasPlaceFor reports whether a call may begin whatever room is left. Targets that trickle their replies cannot then keep the others waiting.
func (w *sharedWindow) hasPlaceFor(p *path) bool { return p.flying == 0 && w.targets < leastTargets }

// roomFor returns the room that one target may take. While others are using the window too, it gets only its part.
func (w *sharedWindow) roomFor(p *path) int {
	if w.flying == p.flying {
		return w.room()
	}
	return min(w.room(), w.fragments()/leastTargets-p.flying)
}

// count adds to the fragments that are on their way from a target, or takes from them.
func (w *sharedWindow) count(p *path, fragments int) {
	before := p.flying
	w.flying, p.flying = w.flying+fragments, p.flying+fragments
	switch {
	case before == 0 && p.flying > 0:
		w.targets++
	case before > 0 && p.flying == 0:
		w.targets, w.vacated = w.targets-1, true
	}
}

// A replyLength is a moving average of the fragments in a reply.
type replyLength float64

func firstGuess() replyLength { return replyLength(fragments(64 << 10)) }

func (l *replyLength) fragments() int { return int(*l) + 1 }

func (l *replyLength) note(fragments int) {
	*l += (replyLength(min(fragments, firstWindow)) - *l) / 8
}

// measure takes note of a fragment that took so much longer than its path's least round trip.
func (w *sharedWindow) measure(delay time.Duration) { w.queueing = max(delay-usualQueue, 0) }

// arrived takes note of a fragment that has come over a path with so short a round trip, and of some that have not.
func (w *sharedWindow) arrived(now time.Time, trip time.Duration, lost int) {
	// If even the slowest line would carry the whole window in less than the delay, the queue is somewhere else.
	if w.queueing > bloatedQueue && w.queueing < time.Duration(w.fragments())*slowestFragment {
		lost++
	}
	w.wire = w.wire.Plus(now, wireMemory, trip.Seconds(), math.MaxFloat64)
	crossing := w.wire.Value(now, wireMemory) / wireMemory.Seconds()
	least := leastSharedWindow + wireGain*crossing
	w.size = min(max(w.size+1-lost*lossTolerance, int(least*lossTolerance)), w.limit+int(crossing*lossTolerance))
}
