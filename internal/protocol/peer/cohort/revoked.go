package cohort

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// This file is what a handover makes of a revoked writer's pending proposals. It judges each by itself, by the rule of package witness.
//
// One that is genuine is carried over, and one that was never proven is left behind. If a block has long
// lacked the members to tell, the term must open all the same. The proposal is then carried over unvouched:
// the member shows it, so that no condition is judged without it, but is no witness for it, so it is not finished.

// A doubt is a revoked writer's proposal that a source has listed.
type doubt struct {
	proposal *proof.Proposal
	held     wire.Held
	vouched  bool // by the source
}

// Doubts are kept in memory, and a liar can list them without end. Beyond many, a source is asked for one page in each pause.
const (
	manyDoubts  = 1 << 14
	doubtsPause = time.Second
)

// doubt notes one proposal of a page.
func (s *source) doubt(page *wire.Pending, i int) {
	if s.doubts == nil {
		s.doubts = make(map[proof.BlockID][]doubt)
	}
	p := new(page.Proposals[i])
	vouched := i >= len(page.Unvouched) || p.Revision.After(page.Unvouched[i])
	s.doubts[p.Block()] = append(s.doubts[p.Block()], doubt{p, wire.HeldOf(p), vouched})
	s.doubted++
}

func (d doubt) compare(p wire.Held) int {
	return cmp.Or(d.held.Revision.Compare(p.Revision), d.held.Hash.Compare(p.Hash))
}

// stackOf returns what goes with a pending proposal when it is shown as the highest.
func (m *Member) stackOf(shown proof.Ref) (stack wire.Stack, err error) {
	refs, err := m.Store.PendingOf(shown.Block, wire.MaxBeneath)
	if err != nil {
		return stack, err
	}
	top, err := m.Store.Top(shown.Block)
	if err != nil {
		return stack, err
	}
	refs = slices.DeleteFunc(refs, func(ref proof.Ref) bool { return !ref.Revision.After(top.Newest.Revision) })
	for _, ref := range refs {
		if ref != shown && !ref.Revision.After(shown.Revision) {
			stack.Beneath = append(stack.Beneath, wire.Held{Revision: ref.Revision, Hash: ref.Hash})
		}
	}
	stack.More = len(refs) == wire.MaxBeneath
	stack.Unvouched, err = m.Store.Unvouched(shown.Block)
	return stack, err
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
	old := &p.request.Old
	var plain seats.Set
	for seat, s := range p.sources {
		if vouchers.Has(seat) && (len(s.doubts[block]) == 0 || !old.Prefix.Contains(block)) {
			plain.Add(seat)
		}
	}
	if plain.Len() >= h.genesis.Threshold { // so a liar's many doubts cost little
		return true
	}
	top, err := h.Store.Top(block)
	for seat, s := range p.sources {
		mayBeProven := func(d doubt) bool { return h.mayBeProven(p, vouchers, block, top, d.held) }
		if vouchers.Has(seat) && !slices.ContainsFunc(s.doubts[block], mayBeProven) {
			plain.Add(seat)
		}
	}
	return err == nil && plain.Len() >= h.genesis.Threshold
}

// mayBeProven reports false if the vouchers show that a proposal was not proven, in p or before it.
func (h *handover) mayBeProven(p *pastTerm, vouchers seats.Set, block proof.BlockID, top store.Top, held wire.Held) bool {
	said := p.saidOf(block, held)
	if held.Revision.Term >= p.request.Old.Term {
		return held.Revision.Term == p.request.Old.Term && (vouchers&^said.holders).Len() < h.genesis.Threshold
	}
	// One honest member that was ready speaks for all earlier terms. It need not have the very proposal that they proved, since
	// handovers once carried only the highest. So it must have nothing as high, and what it has beyond doubt is in our store by now.
	return !held.Revision.After(top.Pending.Revision) || (vouchers&said.beneath).Len() <= h.genesis.Faults()
}

// A testimony is what the members of one term have listed, as it bears on one proposal.
type testimony struct {
	holders, witnesses seats.Set
	beneath            seats.Set // they were ready, and have listed no doubt as high
}

func (p *pastTerm) saidOf(block proof.BlockID, held wire.Held) (t testimony) {
	for seat, s := range p.sources {
		doubts := s.doubts[block] // which are in order
		if i, holds := slices.BinarySearchFunc(doubts, held, doubt.compare); holds {
			if t.holders.Add(seat); doubts[i].vouched {
				t.witnesses.Add(seat)
			}
		}
		if p.closed[seat] != nil && p.closed[seat].Ready && (len(doubts) == 0 || held.Revision.After(doubts[len(doubts)-1].held.Revision)) {
			t.beneath.Add(seat)
		}
	}
	return t
}

// deliberating reports whether some term could be handed over but for doubts, which review will settle in time.
func (h *handover) deliberating() bool {
	return slices.ContainsFunc(h.sources, func(s *source) bool { return s.pulled && s.state < finishing }) ||
		slices.ContainsFunc(h.past, func(p *pastTerm) bool { return h.vouchers(p).Len() >= h.genesis.Threshold && !h.handedOver(p) })
}

// review forgets the doubts that no longer matter, and fetches the proposals that are to be carried over.
func (h *handover) review() {
	now := h.link.Now()
	if now.Before(h.reviewAt) || !slices.ContainsFunc(h.sources, func(s *source) bool { return len(s.doubts) > 0 }) {
		return
	}
	h.reviewAt = now.Add(retryPause)
	for _, s := range h.sources {
		for block, doubts := range s.doubts {
			if s.doubts[block] = slices.DeleteFunc(doubts, func(d doubt) bool { return h.isAccountedFor(d.proposal) }); len(s.doubts[block]) == 0 {
				delete(s.doubts, block)
			}
		}
	}
	for _, p := range h.past {
		h.reviewTerm(p)
	}
	for _, s := range h.sources {
		if s.state == merged && len(s.queue) > 0 {
			slices.SortFunc(s.queue, func(a, b proof.Proposal) int { return a.Hash().Compare(b.Hash()) })
			s.state, s.queue = carrying, slices.CompactFunc(s.queue, func(a, b proof.Proposal) bool { return a.Hash() == b.Hash() })
			h.carry(s)
		}
	}
}

// reviewTerm queues the proposals that are genuine by the word of p's members, or that p cannot be handed over without.
func (h *handover) reviewTerm(p *pastTerm) {
	vouchers, f := h.vouchers(p), h.genesis.Faults()
	if p.mergedAt.IsZero() && vouchers.Len() >= h.genesis.Threshold {
		p.mergedAt = h.link.Now()
	}
	least := f + 1
	if vouchers.Len() >= h.genesis.Threshold {
		least = h.leastHolders(p)
	}
	for _, s := range p.sources {
		if s.state != merged {
			continue
		}
		for block := range s.doubts {
			top, _ := h.Store.Top(block) // if that fails, so does settles
			needed := sync.OnceValue(func() bool { return !h.settles(p, vouchers, block) })
			var left []doubt
			for _, d := range s.doubts[block] {
				switch said := p.saidOf(block, d.held); {
				case said.witnesses.Len() > f:
					h.queue(s, d, true)
				case least > f && said.holders.Len() < h.genesis.Threshold: // with t holders, too few could lack it for a wait to help
				case least <= f && h.isVoid(d.proposal):
					continue
				case said.holders.Len() >= least && needed() && h.mayBeProven(p, vouchers, block, top, d.held):
					h.queue(s, d, false)
				}
				left = append(left, d)
			}
			s.doubts[block] = left
		}
	}
}

func (h *handover) queue(s *source, d doubt, genuine bool) {
	if h.genuine == nil {
		h.genuine = make(map[proof.Hash]bool)
	}
	s.queue, h.genuine[d.held.Hash] = append(s.queue, *d.proposal), genuine || h.genuine[d.held.Hash]
}

// vouchesFor reports whether the member may be a witness for a proposal that it takes over. It knows
// that a writer is still allowed only while it has a lease, or has lately been told of the term.
func (h *handover) vouchesFor(p *proof.Proposal) bool {
	if genuine, doubted := h.genuine[p.Hash()]; doubted {
		return genuine
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	t := h.find(h.hash)
	revocable := p.Grant != nil || h.guard(p.Collection).Recovery != nil
	return !revocable || t != nil && h.Uptime() < max(t.leaseEnd, t.learned+h.genesis.Timing.Lease.Std())
}

func (m *Member) guard(collection proof.Key) record.Guard {
	if m.Guard == nil {
		return record.Guard{}
	}
	return m.Guard(collection)
}

// leastHolders returns how many make a proposal worth carrying over, for a block that lacks t members. The members who are yet to be merged
// get a lease, and as long again as the first t took. After that fewer and fewer will do, so that a lone liar is the last resort.
// Members that have restarted are counted before that.
func (h *handover) leastHolders(p *pastTerm) int {
	f, wait := h.genesis.Faults(), h.genesis.Timing.LeaseWait()
	late := h.link.Now().Sub(p.mergedAt) - p.mergedAt.Sub(h.began) - wait
	if late < 0 || !h.waitedOut(p) {
		return f + 1
	}
	return f - int(time.Duration(f)*min(late, wait)/(wait/2))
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
