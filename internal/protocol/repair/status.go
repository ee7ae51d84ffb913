package repair

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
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
	idle      idleCount
}

// An idleCount is of the revisions that lack their bytes, and that the peer is not going to fetch.
type idleCount struct {
	strays, deferred uint64 // outside its seats, and in those that are bare
	wanted, alarms   uint64 // how things stood when they were counted
}

// countIdle walks through the wanted revisions, and steps over each seat that is being filled.
func (r *Repairer) countIdle(n *idleCount) {
	routes := r.cfg.Seats.Routes()
	for after, more := (proof.Ref{}), n.wanted > 0; more; {
		page, _ := r.cfg.Store.Wanted(after, wire.MaxHoldings)
		more = len(page) == wire.MaxHoldings
		for _, e := range page {
			after = e.Ref
			if i := slices.IndexFunc(routes, func(route *wire.Route) bool { return route.Charter.Prefix.Contains(e.Block) }); i < 0 {
				n.strays++
			} else if prefix := routes[i].Charter.Prefix; r.cfg.Bare(prefix, r.cfg.Self) {
				n.deferred++
			} else {
				after, more = beyond(prefix), true
				break
			}
		}
	}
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
	if alarms := r.fetchAlarm.rings.Load(); p.idle.wanted != wanted || p.idle.alarms != alarms {
		p.idle = idleCount{wanted: wanted, alarms: alarms}
		r.countIdle(&p.idle)
	}
	wanted -= min(p.idle.strays, wanted)
	deferred := min(p.idle.deferred, wanted)
	return wire.Backlog{
		Copies:    wanted,
		Deferred:  deferred,
		Stuck:     min(p.stuck.Load(), wanted-deferred),
		PerMinute: p.perMinute(r.cfg.Now()),
		Repaired:  p.total,
		Moved:     p.moved.Load(),
	}
}

// Status returns the peer's backlog, usage and seats. It fails while the disk cannot back what the index says.
func (r *Repairer) Status() (*wire.Status, error) {
	if health := r.cfg.Store.Health(); health.OutOfService() {
		return nil, errors.New(wire.DiskOutOfService)
	} else if health == store.Slow {
		return nil, fmt.Errorf("%w: %v", wire.ErrBusy, health)
	}
	usage := r.cfg.Store.Usage()
	s := &wire.Status{
		Backlog:   r.Backlog(),
		Revisions: uint64(usage.Revisions),
		Bytes:     uint64(usage.Bytes),
		Full:      r.cfg.Store.Full(),
	}
	s.ScrubSeconds = r.scrubSeconds()
	routes := r.cfg.Seats.Routes()
	for _, route := range routes[:min(len(routes), wire.MaxSeats)] {
		prefix := route.Charter.Prefix
		summary, err := r.cfg.Store.Summary(prefix)
		if err != nil {
			return nil, err
		}
		standing, _ := r.cfg.Seats.Standing(prefix.First())
		holes, err := r.cfg.Store.Holes(prefix)
		if err != nil {
			return nil, err
		}
		s.Seats = append(s.Seats, wire.SeatStatus{
			Prefix: prefix, Standing: standing, Gap: route.Charter.Gap, Revisions: summary.Count, Fingerprint: summary.Hash,
			Lost: uint64(max(len(holes), len(r.cfg.Store.Lost(prefix))) + r.cfg.Store.CountUnreadable(prefix)),
		})
		// In one order, so that members who have lost the same proofs name the same ones.
		slices.SortFunc(holes, func(a, b proof.Ref) int { return a.Hash.Compare(b.Hash) })
		s.Holes = append(s.Holes, holes[:min(len(holes), wire.MaxHoles-len(s.Holes))]...)
	}
	return s, nil
}

// parts returns the fingerprints of the parts of a seat.
func (r *Repairer) parts(prefix proof.Prefix) (*wire.Parts, error) {
	if !slices.ContainsFunc(r.cfg.Seats.Routes(), func(route *wire.Route) bool { return route.Charter.Prefix == prefix }) {
		return nil, wire.ErrMissing
	}
	parts, length := new(wire.Parts), prefix.Len+wire.PartBits
	for i := range parts.Prints {
		summary, err := r.cfg.Store.Summary(proof.Prefix{Bits: prefix.Bits | uint64(i)<<(64-length), Len: length})
		if err != nil {
			return nil, err
		}
		parts.Prints[i] = binary.BigEndian.Uint64(summary.Hash[:])
	}
	return parts, nil
}
