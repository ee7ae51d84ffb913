//go:build linux

package wantest

import (
	"net/netip"
	"slices"
	"sync"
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
}

// admit returns when the last bit of a packet that comes at the given time will
// have left, or false if the queue is full.
func (s *shaper) admit(p packet, at time.Time, bitsPerSecond float64, queue time.Duration) (time.Time, bool) {
	if bitsPerSecond == 0 {
		return at, true
	}
	wait := max(s.idleAt.Sub(at), 0)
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
	host *Host

	up     shaper                   // belongs to the host's transmit loop, as does latest
	latest map[netip.Addr]time.Time // when its last packet to each address arrives
	down   shaper                   // belongs to whoever is running drain

	mu       sync.Mutex
	incoming []flight // in order of arrival
	timer    *time.Timer
	draining bool
}

// A flight is a packet on its way to a station's downlink.
type flight struct {
	packet  packet
	arrival time.Time
}

func newStation(h *Host) *station {
	s := &station{host: h, latest: make(map[netip.Addr]time.Time)}
	s.timer = time.AfterFunc(time.Hour, s.drain)
	s.timer.Stop()
	return s
}

// keepOrder returns the time of a packet's arrival, put off if need be so that it overtakes no other to that address.
func (s *station) keepOrder(to netip.Addr, arrival time.Time) time.Time {
	if arrival.After(s.latest[to]) {
		s.latest[to] = arrival
	}
	return s.latest[to]
}

// expect takes a packet that is still on its way.
func (s *station) expect(f flight) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := len(s.incoming)
	for i > 0 && s.incoming[i-1].arrival.After(f.arrival) {
		i--
	}
	s.incoming = slices.Insert(s.incoming, i, f)
	if i == 0 && !s.draining {
		s.timer.Reset(time.Until(f.arrival))
	}
}

// drain passes the packets that have arrived through the downlink, and sets the timer for the next.
func (s *station) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining {
		return
	}
	s.draining = true
	for len(s.incoming) > 0 && time.Until(s.incoming[0].arrival) <= 0 {
		f, link := s.incoming[0], &s.host.link
		s.incoming[0], s.incoming = flight{}, s.incoming[1:]
		s.mu.Unlock()
		if due, ok := s.down.admit(f.packet, f.arrival, link.DownBitsPerSecond, link.Queue); ok {
			time.Sleep(time.Until(due))
			s.host.receive(f.packet)
		}
		s.mu.Lock()
	}
	s.draining = false
	if len(s.incoming) > 0 {
		s.timer.Reset(time.Until(s.incoming[0].arrival))
	} else {
		s.incoming = nil // most stations of a crowd are never used again
	}
}
