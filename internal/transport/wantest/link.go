//go:build linux

package wantest

import (
	"net/netip"
	"sync/atomic"
	"time"
)

// A Link joins a host to the network.
type Link struct {
	BitsPerSecond     float64       // of what the host sends
	DownBitsPerSecond float64       // of what it receives; zero for no limit
	Queue             time.Duration // a packet that would wait longer, in either direction, is dropped
	Delay             time.Duration // is added to what the host sends
	Loss              float64       // the share of what it sends that is dropped at random
}

// A shaper is one direction of a link: a first-in, first-out queue that drops at its tail.
type shaper struct {
	idleAt time.Time // when it will have sent all that it has

	congestedAt atomic.Int64 // from origin until a packet last met a long queue
}

// longQueue is about what 64 KB take at 50 Mbit/s.
const longQueue = 10 * time.Millisecond

// CongestedSince reports whether a packet has met a long queue at the host's link, in either direction, since then.
func (h *Host) CongestedSince(t time.Time) bool {
	s := h.station(0)
	at := max(s.up.congestedAt.Load(), s.down.congestedAt.Load())
	return at > 0 && time.Duration(at) >= t.Sub(origin)
}

// admit returns when the last bit of a packet that comes at the given time will
// have left, or false if the queue is full.
func (s *shaper) admit(p packet, at time.Time, bitsPerSecond float64, queue time.Duration) (time.Time, bool) {
	if bitsPerSecond == 0 {
		return at, true
	}
	wait := max(s.idleAt.Sub(at), 0)
	if wait >= longQueue {
		s.congestedAt.Store(int64(at.Sub(origin)))
	}
	if wait > queue {
		return at, false
	}
	s.idleAt = at.Add(wait + time.Duration(float64(8*len(p))/bitsPerSecond*float64(time.Second)))
	return s.idleAt, true
}

// A station is one machine's end of a link.
//
// Every time here is calculated from the time at which the packet was sent. So
// a late wake-up delays the packets that were due, and never slows the link.
type station struct {
	host    *Host
	courier *courier // delivers to it

	up     shaper                   // belongs to the courier that reads the host's device, as does latest
	latest map[netip.Addr]time.Time // when its last packet to each address arrives
	down   shaper                   // belongs to its own courier
}

// keepOrder returns the time of a packet's arrival, put off if need be so that it overtakes no other to that address.
func (s *station) keepOrder(to netip.Addr, arrival time.Time) time.Time {
	if arrival.After(s.latest[to]) {
		s.latest[to] = arrival
	}
	return s.latest[to]
}
