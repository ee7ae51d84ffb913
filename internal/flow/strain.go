package flow

import (
	"math"
	"net/netip"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

const (
	// A peer that is far behind takes up its calls in bursts, and the gaps are no calm.
	// So a period is as long as calls took in the last, within these bounds.
	leastPeriod = 50 * time.Millisecond
	mostPeriod  = 500 * time.Millisecond

	// A period is bad for writes if most reads, of leastReads in each leastPeriod, waited over longWait, or most
	// votes, of leastVotes, took over longVote. It is bad for reads if they waited over tooLong.
	leastReads = 10
	longWait   = 20 * time.Millisecond
	tooLong    = 100 * time.Millisecond
	leastVotes = 5
	longVote   = 250 * time.Millisecond

	// The share that is let through is at least leastShare, and grows at this rate, as if it were
	// larger by growthFloor. So three calm seconds make it whole again.
	leastShare          = 1.0 / 128
	growth, growthFloor = 0.8, 0.1

	// It is no mere stall once most calls have been held back for this much longer than they have not.
	lasting = 5 * time.Second
)

// Strain works out how many calls to hold back while a peer keeps them waiting.
//
// A client can tell only when its own calls queue. When it is the sum of many that is
// too much, a peer that took on everything would answer nothing in time, and be asked
// for it all again. A write costs it as much as dozens of reads, so writes give way
// first. The zero Strain is ready, and is safe for concurrent use.
type Strain struct {
	mu            sync.Mutex
	period        period
	writes, reads throttle
}

type period struct {
	began                         time.Time
	length                        time.Duration
	longest, before               time.Duration // that a call took in it, and in the one before
	lateReads, tooLate, slowVotes poll
	sites                         map[netip.Prefix]bool
}

// Read notes how long a read had waited by the time it was answered. A public site,
// if it came from one, counts once in a period: or anybody could stop writes by queueing reads of their own.
func (s *Strain) Read(now time.Time, waited time.Duration, site netip.Prefix) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.review(now)
	if site.IsValid() {
		if p.sites[site] {
			return
		}
		p.sites[site] = true
	}
	p.longest = max(p.longest, waited)
	p.lateReads.add(waited > longWait)
	p.tooLate.add(waited > tooLong)
}

// Vote notes how long a vote took.
func (s *Strain) Vote(now time.Time, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.review(now)
	p.longest = max(p.longest, took-longVote)
	p.slowVotes.add(took > longVote)
}

// At returns what to ask of callers.
func (s *Strain) At(now time.Time) wire.Strain {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.review(now)
	return wire.Strain{Writes: s.writes.hold(), Reads: s.reads.hold()}
}

// Admit reports whether to take on the write that bids seq. It takes twice the share that it asks for,
// since callers go by the cohort as a whole, and a write that some members refuse wastes the others' votes.
func (s *Strain) Admit(now time.Time, seq uint64) bool {
	return !wire.Hold{Share: uint8(max(2*int(s.At(now).Writes.Share)-256, 0))}.Picks(seq)
}

// review acts on the period if it is over, and returns the present one.
func (s *Strain) review(now time.Time) *period {
	p := &s.period
	passed := min(now.Sub(p.began), time.Minute)
	if passed < p.length {
		return p
	}
	units := float64(p.length) / float64(leastPeriod)
	quorum := int(leastReads * units)
	s.writes.adjust(p, passed, p.lateReads.carried(quorum) || p.slowVotes.carried(leastVotes), math.Pow(0.7, units))
	s.reads.adjust(p, passed, p.tooLate.carried(quorum), p.readShrink(passed))
	*p = period{began: now, before: p.longest, length: min(max(p.longest, leastPeriod), mostPeriod), sites: make(map[netip.Prefix]bool)}
	return p
}

// readShrink cuts reads by their excess, which shows in how fast their waits have grown, and of which the period
// before has already seen half. Writes give way at once, but to cut reads by more would leave the peer idle afterwards.
func (p *period) readShrink(passed time.Duration) float64 {
	if p.longest < p.before*9/10 {
		return 1
	}
	excess := float64(p.longest-p.before) / float64(passed)
	return min(max(1-excess/2, 0.5), 0.9)
}

// A poll counts the calls of a period, and those of which something was true.
type poll struct{ all, yes int }

func (p *poll) add(yes bool) {
	p.all++
	if yes {
		p.yes++
	}
}

func (p poll) carried(quorum int) bool { return p.all >= quorum && 2*p.yes > p.all }

// A throttle is a share of calls to hold back.
type throttle struct {
	held   float64
	wasBad bool
	spell  time.Duration // for which most calls have been held back, less that for which they have not
}

func (t *throttle) hold() wire.Hold {
	return wire.Hold{Share: uint8(256 * t.held), Lasting: t.spell > lasting}
}

// adjust takes note of the time that has passed, which began with p.
func (t *throttle) adjust(p *period, passed time.Duration, bad bool, shrink float64) {
	share, calm := 1-t.held, passed
	if bad {
		calm -= p.length
	}
	// One bad period alone is a hiccup, which is over by the time that it is seen.
	if bad && (t.wasBad || t.held > 0) {
		share = max(share*shrink, leastShare)
	}
	share += (share + growthFloor) * math.Expm1(growth*calm.Seconds())
	t.held, t.wasBad = max(1-share, 0), bad
	if t.held > 0.5 {
		t.spell = min(t.spell+passed, 2*lasting)
	} else {
		t.spell = max(t.spell-passed, 0)
	}
}
