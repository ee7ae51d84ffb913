package datagram

import (
	"time"

	"lanternpost.org/lanternpost/internal/flow"
)

// A server cannot see its own uplink, so its callers time the first flight of
// each long reply, and report that in the ask with which they end the call.

const (
	// leastFlight is the fewest fragments that take long enough to be timed, if they are spread over leastSpread. The router
	// of a narrow line holds no more. On a wide one it takes fullFlight.
	leastFlight, fullFlight = 4, 24
	leastSpread             = 10 * time.Millisecond
	// wireBytes is a full packet with its headers.
	wireBytes   = packetBytes + 40
	reportBytes = 2 + 4 + 4
)

// A report is the timing of a flight. Its zero value says nothing.
type report struct {
	fragments int
	late      time.Duration // the time from the request to the first fragment, less the path's least round trip
	spread    time.Duration // from the first fragment to the last
}

func (r report) append(b []byte) []byte {
	if r.fragments == 0 {
		return b
	}
	b = be.AppendUint16(b, uint16(r.fragments))
	return be.AppendUint32(be.AppendUint32(b, uint32(r.late.Microseconds())), uint32(r.spread.Microseconds()))
}

func parseReport(b []byte) (r report) {
	if len(b) < reportBytes {
		return r
	}
	return report{int(be.Uint16(b)), time.Duration(be.Uint32(b[2:])) * time.Microsecond, time.Duration(be.Uint32(b[6:])) * time.Microsecond}
}

// A stopwatch times a call's first flight.
type stopwatch struct {
	first, last time.Time
	fragments   int
}

func (s *stopwatch) arrived(now time.Time) {
	if s.fragments++; s.fragments == 1 {
		s.first = now
	}
	s.last = now
}

func (s *stopwatch) report(asked time.Time, trip time.Duration) report {
	if s.fragments < leastFlight || s.fragments < fullFlight && s.last.Sub(s.first) < leastSpread {
		return report{}
	}
	return report{s.fragments, max(s.first.Sub(asked)-trip, 0), s.last.Sub(s.first)}
}

// flight returns what a caller's report says of the uplink. The time for which the server kept it waiting is no part of that.
// A caller that has only just met the server takes a standing queue for distance, so its flight is no reason to try a higher rate.
func (c *Call) flight(r report) flow.Flight {
	return flow.Flight{
		Bytes: min(r.fragments, c.sent) * wireBytes, ReplyBytes: len(c.reply),
		Queued: r.late - c.began.Sub(c.Arrived), Spread: r.spread, Held: c.held && !c.Vouched,
	}
}
