package cohort

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// This file decides whether a handover runs flat out or at the pace of repair. A member
// that is far behind has many proofs to check, and after a mass loss so have hundreds
// of others: done at full speed, that is what readers would feel of the repair.
// A mistake here costs only time.

// turn is how long writers wait before one more member hurries for them.
const turn = time.Second

// canWait reports whether this member is far behind in a cohort that can work without it.
//
// As many hurry as the cohort lacks, those with least to do first. But the charter may seat
// the dead, and a liar may not vote, so the others join in by turns for as long as writers wait.
func (h *handover) canWait() bool {
	place, able := h.placeInLine()
	if able < h.genesis.Threshold && !h.lacked {
		h.lacked = true
		h.noteWaiting(h.route.Charter.Prefix.First()) // strict readers wait too, and we cannot tell
	}
	spares := able + place - h.genesis.Threshold
	return place >= 0 && spares >= 0 && h.waited() < time.Duration(spares+1)*turn
}

// placeInLine returns how many of the members that are far behind should hurry before
// this one, or -1 if it is not among them, and how many others are able to open the term.
func (h *handover) placeInLine() (place, able int) {
	var most uint64
	for _, s := range h.sources {
		most = max(most, s.revisions)
	}
	type laggard struct {
		id       proof.Key
		quarters uint64 // of the seat that it has; coarse, so that all come to the same order
	}
	var line []laggard
	for _, m := range h.route.Charter.Members {
		var revisions uint64
		switch s := h.source(m.ID); {
		case m.ID == h.ID:
			revisions = h.revisions
		case s == nil: // a newcomer
		case s.unreachable:
			continue
		case s.counted:
			revisions = s.revisions
		default:
			revisions = most
		}
		if revisions < most-most/16 { // by more than writes in flight
			line = append(line, laggard{m.ID, revisions / (most/4 + 1)})
		} else {
			able++
		}
	}
	slices.SortStableFunc(line, func(a, b laggard) int { return cmp.Compare(b.quarters, a.quarters) })
	return slices.IndexFunc(line, func(l laggard) bool { return l.id == h.ID }), able
}

// noteWaiting notes that a writer has found the block's term not open here.
func (m *Member) noteWaiting(block proof.BlockID) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if t := m.newest(block); t != nil {
		t.waitingSince.CompareAndSwap(0, int64(max(m.Uptime(), 1)))
	}
}

// noteWorking notes that the term of a proven revision gets its votes without us.
func (m *Member) noteWorking(proven proof.Ref) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if t := m.newest(proven.Block); t != nil && t.route.Charter.Term == proven.Revision.Term {
		t.waitingSince.Store(0)
	}
}

// waited returns how long writers have been asking for the new term, with no proof to show for it.
func (h *handover) waited() time.Duration {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if t := h.find(h.hash); t != nil && !t.ready {
		if since := time.Duration(t.waitingSince.Load()); since != 0 {
			return h.Uptime() - since
		}
	}
	return 0
}
