package cohort

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/seats"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is what a handover makes of a revoked writer's pending proposals. Such a proposal may have been
// proven in time, or signed today and handed to a liar, so it is not carried over merely for being listed.
//
// Any t members of a term will do for a block, as they do for a conditional write (see quorum/revoked.go).
// So for each block, the members that show such a proposal are set aside, unless more than f of one term show the
// very same one. Fewer witnesses will do only for a block that has long lacked t members, and only in the
// term of the revocation: later terms are known to have proven nothing of that writer's.

// A doubt is a revoked writer's proposal that a source has listed.
type doubt struct {
	proposal *proof.Proposal
	hash     proof.Hash
}

// Doubts are kept in memory, and a liar can list them without end. Beyond many, a source is asked for one page in each pause.
const (
	manyDoubts  = 1 << 14
	doubtsPause = time.Second
)

func (s *source) doubt(p *proof.Proposal) {
	if s.doubts == nil {
		s.doubts = make(map[proof.BlockID]doubt)
	}
	s.doubts[p.Block()] = doubt{new(*p), p.Hash()}
}

// settled reports whether t of the vouchers count for every block.
func (h *handover) settled(p *pastTerm, vouchers seats.Set) bool {
	for seat, s := range p.sources {
		if !vouchers.Has(seat) {
			continue
		}
		for block := range s.doubts {
			if !h.settles(p, vouchers, block) {
				return false
			}
		}
	}
	return true
}

// settles reports whether t of the vouchers count for a block.
func (h *handover) settles(p *pastTerm, vouchers seats.Set, block proof.BlockID) bool {
	var plain, ready, older seats.Set
	old := &p.request.Old
	for seat, s := range p.sources {
		switch d := s.doubts[block].proposal; {
		case !vouchers.Has(seat):
		case d == nil || !old.Prefix.Contains(block):
			if plain.Add(seat); p.closed[seat].Ready {
				ready.Add(seat)
			}
		case d.Revision.Term < old.Term:
			older.Add(seat)
		}
	}
	// An honest member that was ready in p, with no term missing, had taken over whatever an earlier term may have proven.
	// So it speaks for all of those, and the others need only speak for p.
	if ready.Len() > h.genesis.Faults() {
		plain |= older
	}
	return plain.Len() >= h.genesis.Threshold
}

// deliberating reports whether some term could be handed over but for doubts, which review will settle in time.
func (h *handover) deliberating() bool {
	return slices.ContainsFunc(h.sources, func(s *source) bool { return s.pulled && s.state != merged }) ||
		slices.ContainsFunc(h.past, func(p *pastTerm) bool { return h.vouchers(p).Len() >= h.genesis.Threshold && !h.handedOver(p) })
}

// review forgets the doubts that no longer matter, and fetches the proposals that are to be believed.
func (h *handover) review() {
	now := h.link.Now()
	if now.Before(h.reviewAt) || !slices.ContainsFunc(h.sources, func(s *source) bool { return len(s.doubts) > 0 }) {
		return
	}
	h.reviewAt = now.Add(retryPause)
	for _, s := range h.sources {
		maps.DeleteFunc(s.doubts, func(_ proof.BlockID, d doubt) bool { return h.overtaken(d.proposal) })
	}
	for _, p := range h.past {
		h.reviewTerm(p)
	}
	for _, s := range h.sources {
		if s.state == merged && len(s.queue) > 0 {
			slices.SortFunc(s.queue, func(a, b proof.Proposal) int { return a.Block().Compare(b.Block()) })
			s.state, s.queue = carrying, slices.CompactFunc(s.queue, func(a, b proof.Proposal) bool { return a.Block() == b.Block() })
			h.carry(s)
		}
	}
}

// reviewTerm queues the proposals that enough members of p have shown. Witnesses are counted term by term, since each term may have f liars.
func (h *handover) reviewTerm(p *pastTerm) {
	vouchers, f := h.vouchers(p), h.genesis.Faults()
	if p.mergedAt.IsZero() && vouchers.Len() >= h.genesis.Threshold {
		p.mergedAt = h.link.Now()
	}
	least := f + 1
	if vouchers.Len() >= h.genesis.Threshold {
		least = h.leastWitnesses(p)
	}
	for _, s := range p.sources {
		if s.state != merged {
			continue
		}
		for block, d := range s.doubts {
			switch witnesses := p.witnesses(block, d.hash).Len(); {
			case witnesses > f:
				s.queue = append(s.queue, *d.proposal)
			case least > f:
			case h.isVoid(d.proposal):
				delete(s.doubts, block)
			case witnesses >= least && !h.settles(p, vouchers, block):
				s.queue = append(s.queue, *d.proposal)
			}
		}
	}
}

// leastWitnesses returns how many will do for a block that lacks t members. The members who are yet to be merged
// get a lease, and as long again as the first t took. After that fewer and fewer will do, so that a lone liar is the last resort.
func (h *handover) leastWitnesses(p *pastTerm) int {
	f, wait := h.genesis.Faults(), h.genesis.Timing.LeaseWait()
	late := h.link.Now().Sub(p.mergedAt) - p.mergedAt.Sub(h.began) - wait
	if late < 0 {
		return f + 1
	}
	return f - int(time.Duration(f)*min(late, wait)/(wait/2))
}

func (p *pastTerm) witnesses(block proof.BlockID, hash proof.Hash) (witnesses seats.Set) {
	for seat, s := range p.sources {
		if s.doubts[block].hash == hash {
			witnesses.Add(seat)
		}
	}
	return witnesses
}

// isVoid reports whether a proposal's writer had been revoked when its term began, so that no honest member has voted for it.
// It is asked only after a lease, by when we would have heard that the writer had been allowed again before that term ended.
func (h *handover) isVoid(p *proof.Proposal) bool {
	if h.WritersSince == nil || !errors.Is(h.MayWrite(&p.Bid, nil), wire.ErrForbidden) {
		return false
	}
	since := h.WritersSince(p.Collection)
	return since != 0 && since <= p.Revision.Term
}
