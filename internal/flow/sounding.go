package flow

import (
	"cmp"
	"math"
	"time"
)

// Callers' reports are exact, but they are the word of strangers, and they stop coming when a line is swamped.
// So a node that is sending also pings a few nodes of its own choice. A queue on its uplink delays all
// of those pings, and no stranger can make them late but by really filling the line.

const (
	// UsualUplink is the bytes a second of a usual home's 20 Mbit/s. A line of which nothing is known is held to that until it has carried it.
	UsualUplink = 20e6 / 8
	// Pings that queue for fullQueue show a full line, if that lasts for standingSoundings in a row. Routers hold 50 ms and more.
	fullQueue         = 4 * routerQueue
	standingSoundings = 3
	// A full line brings the ceiling down to queuedCut of what is being sent, or to lostCut if no ping has come back.
	queuedCut, lostCut = 0.8, 0.5
	// While replies wait and the line is clear, the ceiling rises by firstRise, and then by twice as much each time until it doubles.
	firstRise = 0.02
	// It rises only while inUse of it is being sent, so it stays within four times what the line has carried.
	inUse = 0.5
	// sendingMemory is about the time of two soundings.
	sendingMemory = 250 * time.Millisecond
	// A report of a queue is believed for queueMemory after a ping has met one. That is the time of a piece on the slowest line, twice over.
	queueMemory = time.Second
	// attackMemory is the longest that anything lasts which a stranger may have brought about.
	attackMemory = 8 * time.Second
	// After so many soundings with replies waiting, the ceiling has had time to rise to any line's speed.
	settledSoundings = 20
)

// A Sounding is what a few pings, sent together, have shown of the uplink.
type Sounding struct {
	Queued     time.Duration // how much later than its path's least round trip the promptest came back
	Sent, Lost int
}

// A gauge is what a node has found out about its uplink by itself.
type gauge struct {
	watch   Watch
	ceiling float64   // the line's rate, in bytes a second; zero for none
	reach   float64   // the most to which reports may lift that before the next sounding
	timedAt time.Time // when flights last set it

	sending DecayingSum // bytes
	carried DecayingSum // the highest rate at which the node has sent without a queue
	before  float64     // the rate at the last sounding. What was sent after a ping says nothing of the line.
	held    bool        // a reply has had to wait since the last sounding

	heldRun, clearRun, fullRun, lostRun  int // soundings in a row
	queuedAt, congestedAt, lossAt, cutAt time.Time
}

// bearsOut reports whether to believe a flight, while the line is held to some rate or to none.
// Good news needs no witness here, since soundings bound how far it lifts the rate.
func (g *gauge) bearsOut(now time.Time, f Flight, rate float64) bool {
	return g.watch == Unwatched || now.Sub(g.queuedAt) < queueMemory || f.Queued < congestedQueue && f.speed() >= cmp.Or(rate, UsualUplink)
}

// foundFull reports whether the ceiling comes from the line, and is no mere caution.
func (g *gauge) foundFull(now time.Time) bool { return now.Sub(g.cutAt) < provenMemory }

// A Watch says how a node keeps watch on its uplink.
type Watch int

const (
	Unwatched Watch = iota // it has nobody to ping, and must go by its callers' reports
	NoLine                 // it knows of no node beyond its own machine, so no report of a queue can be true
	Sounded                // it calls [Shaper.Sound] while it is sending
)

// Watch says how the uplink is watched from now on.
func (s *Shaper) Watch(w Watch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g := &s.gauge
	if w == Sounded {
		g.ceiling = cmp.Or(g.ceiling, UsualUplink)
	} else if w != g.watch {
		g.ceiling = 0
	}
	g.watch = w
}

// Busy reports whether the node is sending enough to fill the slowest line, or has been holding replies back.
func (s *Shaper) Busy(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.gauge.held || s.gauge.rate(now) > leastRate
}

// rate returns the bytes a second that are being sent.
func (g *gauge) rate(now time.Time) float64 {
	return max(g.sending.Value(now, sendingMemory), 0) / sendingMemory.Seconds()
}

func (g *gauge) sent(now time.Time, bytes int) {
	g.sending = g.sending.Plus(now, sendingMemory, float64(bytes), math.Inf(1))
}

// Sound takes note of a sounding.
func (s *Shaper) Sound(now time.Time, o Sounding) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g := &s.gauge
	lost := o.Lost == o.Sent
	full, clear := lost || o.Queued >= fullQueue, !lost && o.Queued < routerQueue
	g.heldRun, g.clearRun, g.fullRun = run(g.heldRun, g.held), run(g.clearRun, clear && g.held), run(g.fullRun, full)
	g.lostRun = run(g.lostRun, lost)
	if clear {
		g.carried = DecayingSum{max(g.carried.Value(now, provenMemory), min(g.rate(now), g.before)), now}
	} else {
		g.queuedAt = now
	}
	if lost || o.Queued >= congestedQueue { // whoever has made the queue, repair gives way, and a swamped line brings no reports to say so
		s.ceilingShare, g.congestedAt = max(s.ceilingShare/ceilingStep, guaranteedShare), now
	} else if clear && now.Sub(g.congestedAt) > queueMemory {
		s.ceilingShare = min(s.ceilingShare*ceilingStep, 1)
	}
	if full && 2*o.Lost > o.Sent {
		g.lossAt = now
	}
	switch {
	case g.watch != Sounded:
	case lost:
		s.lower(now, lostCut)
	case g.fullRun >= standingSoundings:
		s.lower(now, queuedCut)
	case !full && g.ceiling < g.carried.Value(now, provenMemory): // whatever called for a cut has passed
		g.ceiling = min(2*g.ceiling, g.carried.Value(now, provenMemory))
	case !full && g.held:
		s.raise(now)
	}
	if g.reach = g.ceiling; clear && g.foundFull(now) {
		g.reach *= ceilingStep
	} else if clear {
		g.reach *= 2
	}
	g.held, g.before = false, g.rate(now)
}

func run(length int, goesOn bool) int {
	if goesOn {
		return length + 1
	}
	return 0
}

// lower brings the ceiling down to a share of what is being sent. A queue may be the household's own, and readers do not
// give way to that. So they keep half of what they have been served at, unless the router is dropping most of the pings.
// The queue may also be on the pings' way back, and one burst can cost all of a sounding's pings.
// So until two soundings in a row are lost, the line keeps what it has carried with no queue.
func (s *Shaper) lower(now time.Time, share float64) {
	g, least := &s.gauge, float64(leastRate)
	if now.Sub(g.lossAt) > attackMemory {
		least = max(least, s.proven.Value(now, provenMemory)/2)
	}
	if g.lostRun < 2 {
		least = max(least, g.carried.Value(now, provenMemory))
	}
	if sending := g.rate(now); sending > least {
		g.ceiling, g.cutAt = min(g.ceiling, max(share*min(g.ceiling, sending), least)), now
	}
}

// raise lifts a rate that is holding replies back from a line that has room. So no report can keep a clear line slow.
// Any burst is held for a moment, which says nothing of the line. So the rate rises only while most of it is being used.
func (s *Shaper) raise(now time.Time) {
	g := &s.gauge
	if g.ceiling != s.rate(now) || min(g.rate(now), g.before) < inUse*g.ceiling {
		g.clearRun = min(g.clearRun, standingSoundings)
		return
	}
	rise := 1 + min(math.Ldexp(firstRise, min(g.clearRun, 8)), 1)
	switch {
	case now.Sub(g.timedAt) < attackMemory && now.Sub(g.cutAt) > attackMemory:
		if g.clearRun < standingSoundings {
			return
		}
	case g.clearRun > 0 && !g.foundFull(now): // slow start
		rise = 2
	}
	g.ceiling *= rise
}

// Measured returns what the line carries, while the node itself finds it full, and otherwise zero. No caller's word is in it.
func (s *Shaper) Measured(now time.Time) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	g := &s.gauge
	if g.heldRun < settledSoundings || now.Sub(g.queuedAt) > 2*queueMemory || s.rate(now) == s.declared.Load().bytesPerSecond {
		return 0
	}
	return max(g.carried.Value(now, provenMemory), g.rate(now), leastRate)
}
