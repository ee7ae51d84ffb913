package pace

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// A peer is strained in a period in which most reads, of at least leastReads, waited over longWait.
	strainPeriod = 50 * time.Millisecond
	leastReads   = 10
	longWait     = 20 * time.Millisecond

	// Each such period multiplies the share of writes that it takes on by shrink, and any other adds grow.
	shrink, grow = 0.7, 0.02
	leastShare   = 0.02
)

// Strain turns away some new writes while reads are kept waiting.
//
// A client can tell only when its own calls queue. When it is the sum of many that is
// too much, a peer that took on everything would answer nothing in time, and be asked
// for it all again. A write costs it as much as dozens of reads, so it is writes that
// give way. The zero Strain is ready, and is safe for concurrent use.
type Strain struct {
	mu          sync.Mutex
	since       time.Time // the start of this period
	reads, late int
	sites       map[netip.Prefix]bool
	refused     float64 // the share of writes
}

// Read notes how long a read had waited by the time it was answered. A public site,
// if it came from one, counts once in a period: or anybody could stop writes by queueing reads of their own.
func (s *Strain) Read(now time.Time, waited time.Duration, site netip.Prefix) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.review(now)
	if site.IsValid() {
		if s.sites[site] {
			return
		}
		s.sites[site] = true
	}
	s.reads++
	if waited > longWait {
		s.late++
	}
}

// Admit reports whether to take on the write that bids seq. Members that are equally strained
// pick the same writes, so few get the votes of some, which would be wasted, and not of the rest.
func (s *Strain) Admit(now time.Time, seq uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.review(now)
	const scatter = 0x9e3779b97f4a7c15
	return float64(seq*scatter)/(1<<64) >= s.refused
}

func (s *Strain) review(now time.Time) {
	periods := now.Sub(s.since) / strainPeriod
	if periods < 1 {
		return
	}
	share := 1 - s.refused
	if s.reads >= leastReads && 2*s.late > s.reads {
		share, periods = max(share*shrink, leastShare), periods-1
	}
	s.refused = max(1-share-grow*float64(periods), 0)
	s.since, s.reads, s.late, s.sites = now, 0, 0, make(map[netip.Prefix]bool)
}
