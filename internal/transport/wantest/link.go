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

// Packets are handed over at the next multiple of tick, so that one wake-up serves all that are due, at every station.
// To wake for each packet cost more than to pass it on. See journal/yardstick.md.
const tick = 500 * time.Microsecond

var firstTick = time.Now()

// untilTick returns how long it is until the first tick after t.
func untilTick(t time.Time) time.Duration {
	return time.Until(firstTick.Add(t.Sub(firstTick).Truncate(tick) + tick))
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

	mu       sync.Mutex
	incoming []flight // to the downlink, in order of arrival
	down     shaper
	crossing []flight // the downlink, in order of arrival at the host
	timer    *time.Timer
	draining bool
}

// A flight is a packet on its way.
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
		s.setTimer()
	}
}

// drain passes the packets that have arrived into the downlink, hands the host those that have crossed it, and sets the timer for the next.
func (s *station) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining {
		return
	}
	now, link := time.Now(), &s.host.link
	arrived := takeArrived(&s.incoming, now)
	for _, f := range arrived {
		if due, ok := s.down.admit(f.packet, f.arrival, link.DownBitsPerSecond, link.Queue); ok {
			s.crossing = append(s.crossing, flight{f.packet, due})
		}
	}
	crossed := takeArrived(&s.crossing, now)
	s.draining = true
	s.mu.Unlock()
	for _, f := range crossed {
		s.host.receive(f.packet)
	}
	s.mu.Lock()
	s.draining = false
	s.setTimer()
}

// takeArrived takes from the front of a queue the flights that have ended.
func takeArrived(queue *[]flight, now time.Time) (arrived []flight) {
	n := slices.IndexFunc(*queue, func(f flight) bool { return f.arrival.After(now) })
	if n < 0 {
		arrived, *queue = *queue, nil // which keeps no memory: most stations of a crowd are never used again
	} else {
		arrived, *queue = (*queue)[:n], (*queue)[n:]
	}
	return arrived
}

// setTimer has drain called when the next packet is due. One that is still on its way cannot overtake those in the downlink.
func (s *station) setTimer() {
	if len(s.crossing) > 0 {
		s.timer.Reset(untilTick(s.crossing[0].arrival))
	} else if len(s.incoming) > 0 {
		s.timer.Reset(untilTick(s.incoming[0].arrival))
	}
}
