package repair

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

const (
	// rateMemory is about how far back the rate of repair looks.
	rateMemory = 10 * time.Second
	// A run of repair starts slowly, so it has no rate until it has lasted warmUp. It ends with a pause of runGap.
	warmUp, runGap = rateMemory / 2, 3 * rateMemory
)

// progress counts what repair has done.
type progress struct {
	moved, stuck atomic.Uint64

	mu        sync.Mutex
	total     uint64
	lately    float64   // copies, each fading with its age
	began, at time.Time // the first and last copy of this run
}

func (p *progress) repaired(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.total++
	if now.Sub(p.at) > runGap {
		p.began, p.lately = now, 0
	}
	p.lately, p.at = p.faded(now)+1, now
}

func (p *progress) faded(now time.Time) float64 {
	return p.lately * math.Exp(-max(now.Sub(p.at), 0).Seconds()/rateMemory.Seconds())
}

func (p *progress) perMinute(now time.Time) uint64 {
	if p.at.Sub(p.began) < warmUp || now.Sub(p.at) > runGap {
		return 0
	}
	// A young run has filled only a part of the memory.
	filled := 1 - math.Exp(-max(now.Sub(p.began), warmUp).Seconds()/rateMemory.Seconds())
	return uint64(p.faded(now) / filled / rateMemory.Minutes())
}

// Backlog returns the repair that is left, and how fast it has gone lately.
func (r *Repairer) Backlog() wire.Backlog {
	p, wanted := &r.progress, uint64(r.cfg.Store.Usage().Wanted)
	p.mu.Lock()
	defer p.mu.Unlock()
	return wire.Backlog{
		Copies:    wanted,
		Stuck:     min(p.stuck.Load(), wanted),
		PerMinute: p.perMinute(r.cfg.Now()),
		Repaired:  p.total,
		Moved:     p.moved.Load(),
	}
}

// Status returns the peer's backlog, usage and seats.
func (r *Repairer) Status() (*wire.Status, error) {
	usage := r.cfg.Store.Usage()
	s := &wire.Status{
		Backlog:   r.Backlog(),
		Revisions: uint64(usage.Revisions),
		Bytes:     uint64(usage.Bytes),
		Unstamped: uint64(usage.Unstamped),
		Full:      r.cfg.Store.Full(),
	}
	routes := r.cfg.Seats.Routes()
	for _, route := range routes[:min(len(routes), wire.MaxSeats)] {
		prefix := route.Charter.Prefix
		summary, err := r.cfg.Store.Summary(prefix)
		if err != nil {
			return nil, err
		}
		standing, _ := r.cfg.Seats.Standing(prefix.First())
		s.Seats = append(s.Seats, wire.SeatStatus{Prefix: prefix, Standing: standing, Gap: route.Charter.Gap, Revisions: summary.Count})
	}
	return s, nil
}
