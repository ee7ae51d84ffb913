package datagram

import "time"

// A reply that can wait keeps out of the way of those that cannot.
//
// A call ordinarily speeds up until it loses packets, which is when the queue of
// its target's uplink is full, and every read from that target waits in it or is
// dropped. One that yields slows down as soon as the queue delays it, much as
// LEDBAT does (RFC 6817). Nobody needs to know how fast the uplink is.

const (
	// Below nearTrip, delay says more about the processors than about the path.
	nearTrip = 10 * time.Millisecond
	// spareDelay is the longest queue that a yielding call will add to.
	spareDelay = 8 * time.Millisecond

	// In fragments. A call's first flight is a burst, so the most is about a reader's piece.
	minSpare, spareStep, maxSpare = 16, 4, 48
)

// A spare is the window of a path's yielding calls.
type spare int

// adapt takes note of how long one flight waited in queues.
func (s *spare) adapt(queued time.Duration) {
	if queued > spareDelay {
		*s = max(*s/2, minSpare)
	} else {
		*s = min(*s+spareStep, maxSpare)
	}
}

// A stopwatch times one fragment in each round trip.
type stopwatch struct {
	order int32 // of that fragment, as its assembly counts; zero if none is being timed
	asked time.Time
}

func (call *call) yields() bool { return call.Yield && call.path.quickest >= nearTrip }

// timeAsk is told that the call has just asked for more fragments.
func (call *call) timeAsk(now time.Time) {
	if call.watch.order == 0 && call.yields() {
		call.watch = stopwatch{call.reply.earlier + 1, now}
	}
}

// timeArrival is told that a fragment has come.
func (call *call) timeArrival(now time.Time) {
	if w, p := call.watch, call.path; w.order != 0 && call.reply.confirmed >= w.order {
		took := now.Sub(w.asked)
		p.sample(took, true)
		p.spare.adapt(took - p.quickest)
		call.watch = stopwatch{}
	}
}

// spareWindow returns how many fragments a yielding call may have in flight.
// That is always enough to finish in half of the time that it has left.
func (call *call) spareWindow(now time.Time) int {
	needed := 0
	if call.reply != nil {
		trips := call.deadline.Sub(now) / call.path.roundTrip
		needed = call.reply.missing / max(int(trips)/2, 1)
	}
	return max(int(call.path.spare), needed)
}
