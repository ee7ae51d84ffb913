package year

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/fetch"
)

// This file follows package fetch. A peer gets one page at a time, at the speed of its own line. Its sources never hold it back.

// fairTurn is how often a page goes to the seat that has waited longest, and not to the one with the fewest copies.
const fairTurn = 3

// A fetcher is one peer's place in its copying.
type fetcher struct {
	listed  bool // among the busy
	rounds  int
	page    *holding
	pageEnd float64
}

// A sweep is one holding's.
type sweep struct {
	copies int // that members had of its last page; for a host, the whole copies ahead of it
	turn   int // the round that it last had
}

// wake notes that a peer may have something to fetch.
func (w *world) wake(p *peer) {
	if !p.listed {
		p.listed, w.busy = true, append(w.busy, p)
	}
}

// fetch has every busy peer use its line for a time.
func (w *world) fetch(d time.Duration) {
	w.busy = slices.DeleteFunc(w.busy, func(p *peer) bool {
		w.copy(p, w.Line*d.Seconds()/w.seatBytes)
		w.keeper.fetched(p)
		p.listed = !p.stopped && (len(p.report.told) > 0 || slices.ContainsFunc(p.holdings, func(h *holding) bool { return h.role == standIn || h.wanted() }))
		return !p.listed
	})
}

// copy has a peer fetch up to so many seats' worth of bytes.
func (w *world) copy(p *peer, budget float64) {
	for budget > 0 {
		if (p.page == nil || !p.page.wanted() || p.page.fill >= p.pageEnd) && !w.nextPage(p) {
			return
		}
		h, before := p.page, p.page.fill
		h.fill = min(before+budget, p.pageEnd, h.cohort.extent)
		w.counts.fetched += (h.fill - before) * w.seatBytes
		if h.fill == before+budget {
			budget = 0
		} else {
			budget -= h.fill - before
		}
		if h.whole() {
			w.completed(h)
		}
	}
}

// nextPage chooses what a peer fetches next, and reports false if there is nothing.
func (w *world) nextPage(p *peer) bool {
	p.page = nil
	for _, h := range p.holdings {
		if h.wanted() && (p.page == nil || p.prefers(h, p.page)) {
			p.page = h
		}
	}
	h := p.page
	if h == nil {
		return false
	}
	p.rounds++
	h.turn, p.pageEnd = p.rounds, min(h.fill+fetch.MaxPageBytes/w.seatBytes, 1)
	if h.role == member {
		h.copies = countIf(h.cohort.holders, func(o *holding) bool { return o.seated() && o.fill >= p.pageEnd })
	}
	return true
}

func (p *peer) prefers(h, other *holding) bool {
	switch {
	case h.role != other.role:
		return h.role == member
	case h.role == member && p.rounds%fairTurn == fairTurn-1:
		return h.turn < other.turn
	}
	return h.copies < other.copies
}
