package year

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
)

// spares is the keeper while the stewards are down. Nobody joins, every cohort is stuck, and roll calls follow package spare.
// Liars pass them, as one would that borrowed whatever it was asked to show.
type spares struct {
	*world
	stuckAt time.Duration
	watches []watch // by cohort
}

type watch struct {
	hosts []*peer
	due   time.Duration           // of the next roll call that could change anything; zero if none could
	asked map[*peer]time.Duration // since when each peer has been expected to be copying
}

// withoutStewards returns a copy of a world in which they have just gone down.
func withoutStewards(before *world, hosts [][]*peer, dice *rand.Rand) *world {
	w, twin := before.clone(dice)
	s := &spares{world: w, watches: make([]watch, len(w.cohorts))}
	// A member sees at its next look that its lease has ended, and then waits.
	s.stuckAt = (w.Timing.Lease + w.Timing.Silence).Std()
	w.keeper, w.tick = s, w.Timing.Heartbeat.Std()
	for i, c := range w.cohorts {
		s.watches[i].asked = make(map[*peer]time.Duration)
		for _, p := range hosts[i] {
			s.watches[i].hosts = append(s.watches[i].hosts, twin(p))
		}
		s.book(c)
	}
	return w
}

func (s *spares) wantedHolders() int    { return min(s.Threshold+1, s.CohortSize) }
func (s *spares) period() time.Duration { return s.Timing.Reconcile.Std() / 2 }

func (s *spares) departed(*peer) {}
func (s *spares) fetched(*peer)  {}

func (s *spares) stopped(p *peer) {
	for _, h := range p.holdings {
		s.book(h.cohort)
	}
}

// book sets the time of a cohort's next roll call. Each holder calls one in each period, at moments of its own.
func (s *spares) book(c *cohort) {
	if w := &s.watches[c.number]; w.due == 0 {
		callers := countIf(c.holders, func(h *holding) bool { return h.role != former && !h.stopped })
		first := 1 - math.Pow(s.dice.Float64(), 1/float64(max(callers, 1)))
		w.due = max(s.now, s.stuckAt) + time.Duration(first*float64(s.period()))
	}
}

func (s *spares) step() error {
	for i := range s.watches {
		if w := &s.watches[i]; w.due != 0 && w.due <= s.now {
			w.due = 0
			s.callTheRoll(s.cohorts[i], w)
		}
	}
	return nil
}

// callTheRoll goes through the members and then the hosts, until it has counted enough that hold the blocks or soon will.
func (s *spares) callTheRoll(c *cohort, w *watch) {
	// A former member that is no host is not copied from, so there may be no source.
	served := func(h *holding) bool { return h.fill > 0 && (h.seated() || slices.Contains(w.hosts, h.peer)) }
	sourced, whole, filling := slices.ContainsFunc(c.holders, served), 0, 0
	count := func(h *holding) {
		if h.whole() {
			whole++
			return
		}
		if _, ok := w.asked[h.peer]; !ok {
			w.asked[h.peer] = s.now
		}
		if s.now-w.asked[h.peer] < s.period()/2+time.Duration(h.fill*s.seatBytes/core.SlowestFill*float64(time.Second)) {
			filling++
		}
		s.wake(h.peer)
	}
	for _, h := range c.holders {
		if h.seated() {
			h.role = member // no seat of a stuck cohort is bare
			count(h)
		} else if !h.whole() {
			h.role = former // unless it turns out to be needed still
		}
	}
	for _, p := range w.hosts {
		if !sourced || whole+filling >= s.wantedHolders() {
			break
		}
		h := c.holding(p)
		if p.stopped || (h == nil || !h.whole()) && (p.leaving || !s.hasRoom(p, c, whole)) {
			continue
		}
		if h == nil {
			h = c.hold(p)
		}
		h.role, h.copies = host, whole
		count(h)
	}
	if slices.ContainsFunc(c.holders, (*holding).wanted) {
		s.book(c)
	}
}

// hasRoom is the quota of a host, for a cohort with so many whole copies ahead of it.
func (s *spares) hasRoom(p *peer, c *cohort, holders int) bool {
	seats := c.extent
	for _, h := range p.holdings {
		if h.seated() {
			seats += h.cohort.extent
		} else if h.cohort != c {
			seats += h.fill
		}
	}
	share := 0.75 - 0.25*float64(max(holders-1, 0))/float64(s.wantedHolders())
	return seats*s.seatBytes <= share*float64(s.Disk)
}
