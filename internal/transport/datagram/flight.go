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
	// On a path with jitter each packet waits for the slowest before it, so the first few come early beside the rest. A full flight is timed from the one after those.
	settledAfter = 8
	// wireBytes is a full packet with its headers.
	wireBytes   = packetBytes + 40
	reportBytes = 2 + 4 + 4
)

// A report is the timing of a flight. Its zero value says nothing.
type report struct {
	fragments int
	lost      int           // of the flight, besides those
	late      time.Duration // the time from the request to the first fragment, less the path's least round trip
	spread    time.Duration // from the first fragment to the last
}

func (r report) append(b []byte) []byte {
	if r.fragments == 0 {
		return b
	}
	b = be.AppendUint16(b, uint16(r.fragments))
	b = be.AppendUint32(be.AppendUint32(b, uint32(r.late.Microseconds())), uint32(r.spread.Microseconds()))
	if r.lost > 0 {
		b = append(b, byte(r.lost))
	}
	return b
}

func parseReport(b []byte) (r report) {
	if len(b) < reportBytes {
		return r
	}
	if len(b) > reportBytes {
		r.lost = int(b[reportBytes])
	}
	r.fragments, r.late, r.spread = int(be.Uint16(b)), time.Duration(be.Uint32(b[2:]))*time.Microsecond, time.Duration(be.Uint32(b[6:]))*time.Microsecond
	return r
}

// timed reports whether the flight took long enough for its speed to be known.
func (r report) timed() bool {
	return r.fragments >= fullFlight || r.fragments >= leastFlight && r.spread >= leastSpread
}

// A stopwatch times a call's first flight.
type stopwatch struct {
	first, settled, last time.Time
	fragments            int
	reach                int // how many had been sent, up to the last that came
}

func (s *stopwatch) arrived(now time.Time, index int) {
	if s.fragments++; s.fragments == 1 {
		s.first = now
	} else if s.fragments == settledAfter {
		s.settled = now
	}
	s.last, s.reach = now, max(s.reach, index+1)
}

func (s *stopwatch) report(asked time.Time, trip time.Duration) report {
	if s.fragments == 0 {
		return report{}
	}
	spread := s.last.Sub(s.first)
	if s.fragments >= fullFlight {
		spread = s.last.Sub(s.settled) * time.Duration(s.fragments-1) / time.Duration(s.fragments-settledAfter)
	}
	return report{fragments: s.fragments, lost: s.reach - s.fragments, late: max(s.first.Sub(asked)-trip, 0), spread: spread}
}

// takeReport passes on what a caller's report says of the uplink. The time for which the server kept it waiting is no part of that.
// A caller that has only just met the server takes a standing queue for distance, so its flight is no reason to try a higher rate.
func (c *Call) takeReport(r report, now time.Time) {
	if r.fragments == 0 || r.fragments+r.lost > min(c.sent, firstWindow) {
		return
	}
	if c.server.loss.note(r); !r.timed() {
		return
	}
	crossed := r.fragments - 1           // the first had crossed when the watch began
	if r.lost*heavyLoss <= r.fragments { // noise loses packets that have had their time on the line, and a full router does not
		crossed += r.lost
	}
	c.server.host.Observe(now, flow.Flight{
		Bytes: crossed*wireBytes + min(c.between, crossed*wireBytes/2), ReplyBytes: len(c.reply),
		Queued: r.late - c.began.Sub(c.Arrived), Spread: r.spread, Held: c.held && !c.Vouched(),
	})
}
