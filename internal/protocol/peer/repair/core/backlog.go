package core

import (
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

// Progress counts what repair has done.
type Progress struct {
	Moved, Stuck atomic.Uint64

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
func (r *Core) countIdle(n *idleCount) {
	routes := r.Seats.Routes()
	for after, more := (proof.Ref{}), n.wanted > 0; more; {
		page, _ := r.Store.Wanted(after, wire.MaxHoldings)
		more = len(page) == wire.MaxHoldings
		for _, e := range page {
			after = e.Ref
			if i := slices.IndexFunc(routes, func(route *wire.Route) bool { return route.Charter.Prefix.Contains(e.Block) }); i < 0 {
				n.strays++
			} else if prefix := routes[i].Charter.Prefix; r.Bare(prefix, r.Self) {
				n.deferred++
			} else {
				after, more = Beyond(prefix), true
				break
			}
		}
	}
}

func (p *Progress) Repaired(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.total++
	if now.Sub(p.at) > runGap {
		p.began, p.lately = now, 0
	}
	p.lately, p.at = p.faded(now)+1, now
}

func (p *Progress) faded(now time.Time) float64 {
	return p.lately * math.Exp(-max(now.Sub(p.at), 0).Seconds()/rateMemory.Seconds())
}

func (p *Progress) perMinute(now time.Time) uint64 {
	if p.at.Sub(p.began) < warmUp || now.Sub(p.at) > runGap {
		return 0
	}
	// A young run has filled only a part of the memory.
	filled := 1 - math.Exp(-max(now.Sub(p.began), warmUp).Seconds()/rateMemory.Seconds())
	return uint64(p.faded(now) / filled / rateMemory.Minutes())
}

// Backlog returns the repair that is left, and how fast it has gone lately.
func (r *Core) Backlog() wire.Backlog {
	p, wanted := &r.Progress, uint64(r.Store.Usage().Wanted)
	p.mu.Lock()
	defer p.mu.Unlock()
	if alarms := r.Alarms.Fetch.Rings.Load(); p.idle.wanted != wanted || p.idle.alarms != alarms {
		p.idle = idleCount{wanted: wanted, alarms: alarms}
		r.countIdle(&p.idle)
	}
	wanted -= min(p.idle.strays, wanted)
	deferred := min(p.idle.deferred, wanted)
	return wire.Backlog{
		Copies:    wanted,
		Deferred:  deferred,
		Stuck:     min(p.Stuck.Load(), wanted-deferred),
		PerMinute: p.perMinute(r.Now()),
		Repaired:  p.total,
		Moved:     p.Moved.Load(),
	}
}

// copyingRevisions is how many revisions a seat must lack to count as being copied. A busy one always lacks its latest few.
const copyingRevisions = 8

// Copying returns the seats in which the peer has many revisions to fetch, and somebody serves them.
func (r *Core) Copying() (seats []proof.Prefix) {
	if r.Store.Usage().Wanted < copyingRevisions {
		return nil
	}
	served := func(e store.Entry) bool {
		_, missed := r.Missed.Get(e.Ref)
		return !missed
	}
	lacks := make(map[proof.Prefix]int)
	for _, route := range r.Seats.Routes() {
		prefix := route.Charter.Prefix
		page, _ := r.Store.Wanted(proof.Ref{Block: prefix.First()}, 8*copyingRevisions)
		page = slices.DeleteFunc(page, func(e store.Entry) bool { return !prefix.Contains(e.Block) })
		if len(page) >= copyingRevisions && !r.Bare(prefix, r.Self) && slices.ContainsFunc(page, served) {
			seats, lacks[prefix] = append(seats, prefix), len(page)
		}
	}
	slices.SortStableFunc(seats, func(a, b proof.Prefix) int { return lacks[b] - lacks[a] })
	return seats
}
