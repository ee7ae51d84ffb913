package reclaim

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A Sweep is one pass over a collection.
type Sweep struct {
	Collection Collection
	Layout     Layout
	Rules      retention.Rules
	Scope      record.Scope // of the key that writes
	SawGap     func() bool  // if it is set, it reports whether any listing of the Collection has had a gap
	Only       string       // if it is set, the one block that is changed, with its chunks
	Revival    Revival      // for Cancel

	result Result
	freed  atomic.Int64
}

// Run carries out the orders that are due, orders the chunks deleted that are no longer needed, and brings back those that are.
func (s *Sweep) Run() (Result, error) {
	chunks, m, err := s.survey()
	if err != nil {
		return Result{}, err
	}
	chunks = slices.DeleteFunc(chunks, func(c *block) bool {
		return !s.mayOrder(c) || s.Only != "" && !slices.ContainsFunc(m.users[c.space], s.wants)
	})
	condemned := s.tend(chunks, m)
	doomed := s.unlessGap(s.doomed(chunks, m))
	enrolled := s.readRosters(doomed)
	s.admit(enrolled, m)
	fenced := s.eraseAndFence(chunks, doomed, m)
	if s.report(m); len(doomed)+len(condemned) > 0 {
		_, others, partial, err := s.list()
		if err != nil {
			return s.finish(chunks), err
		} else if len(doomed) == 0 { // an erasure rests on every log, and takes nobody's word for what is in one
			others = s.mayUse(chunks, others)
		}
		m = s.mark(enrolled.with(namesOf(others)), partial, true)
		m.followTags(chunks)
		s.admit(enrolled, m)
		sure := s.accountedFor(enrolled, m)
		s.each(condemned, func(c *block) { // a writer may have come to need it meanwhile
			if m.needs[c.id] >= kept {
				*c = *s.read(c.name)
				s.rescue(c, m)
			}
		})
		s.each(s.unlessGap(doomed), func(c *block) {
			if m.partial == nil && sure[c.space] && m.atMost(c, unnamed) && !slices.ContainsFunc(m.users[c.space], func(b *block) bool { return !fenced[b.name] }) {
				s.erase(c)
			}
		})
	}
	if m.partial != nil {
		s.result.Kept = append(s.result.Kept, Doubt{Why: m.partial})
	}
	return s.finish(chunks), nil
}

// Tend does for the chunks of Only what Run does, short of erasing those that it no longer needs. So it need read no other block.
func (s *Sweep) Tend() (Result, error) {
	m := s.mark([]string{s.Only}, nil, true)
	var chunks []*block
	for _, space := range slices.Sorted(maps.Keys(m.users)) {
		names, confirmed, err := s.Collection.Names(space)
		if err != nil {
			return Result{}, err
		} else if !confirmed {
			s.result.Kept = append(s.result.Kept, Doubt{s.Only, errors.New("some cohort has not confirmed which chunks it has")})
		}
		chunks = append(chunks, s.readAll(namesOf(slices.DeleteFunc(names, func(c wire.Named) bool { return s.isAtRest(c, m) })))...)
	}
	chunks = slices.DeleteFunc(chunks, func(c *block) bool { return c.id == "" || !s.mayOrder(c) })
	s.tend(chunks, m)
	s.report(m)
	return s.finish(chunks), nil
}

func (s *Sweep) each(blocks []*block, f func(*block)) {
	s.Collection.Each(len(blocks), func(i int) {
		if blocks[i].err == nil {
			f(blocks[i])
		}
	})
}

func (s *Sweep) wants(b *block) bool { return s.Only == "" || s.Only == b.name }

func (s *Sweep) mayOrder(b *block) bool {
	return s.Scope.Prunes && s.Scope.Covers(b.name, &proof.Change{Cancels: true})
}

// graceShare is the part of the retention for which an upload may pause before it counts as abandoned: a day in thirty. Safety owes nothing to it.
const graceShare = 30

// tend brings back the chunks that are needed, and orders deleted those that are not. It returns the latter.
func (s *Sweep) tend(chunks []*block, m *marks) (condemned []*block) {
	grace, busy := s.Rules.Period()/graceShare, make(map[string]proof.Time)
	for _, c := range chunks {
		until := c.written.Add(grace)
		if m.needs[c.id] == unnamed && !c.newest().deleted && s.Rules.Date < until && c.written < s.Rules.Date.Add(grace) {
			busy[c.space] = max(busy[c.space], until)
		}
	}
	var needed []*block
	for _, c := range chunks {
		switch m.noteHeldBack(c); {
		case m.needs[c.id] >= kept:
			needed = append(needed, c)
		case c.err != nil || !m.atMost(c, waiting) || !c.hasContentFrom(c.ordered) && c.pending.IsZero():
		case m.needs[c.id] == unnamed && busy[c.space] != 0:
			s.wait(c.weightBelow(c.newest().Next()), busy[c.space])
		default:
			condemned = append(condemned, c)
		}
	}
	s.each(needed, func(c *block) { s.rescue(c, m) })
	s.each(condemned, func(c *block) {
		order := proof.Change{Deleted: true, HideBelow: c.newest().Next()}
		*(*tag)(order.ID[len(tag{}):]) = tagOf(m.users[c.space][0].name)
		if c.pending.IsZero() {
			s.repeat(c, order)
		} else {
			order.Parent, order.HideBelow = c.pending.Revision, c.pending.Next()
			c.err = s.Collection.Bury(c.name, order)
		}
		if c.err != nil {
			return
		} else if s.Rules.Period() == 0 {
			*c = *s.read(c.name)
			return
		}
		c.ordered, c.erasable, c.orders = order.HideBelow, proof.Revision{}, nil
	})
	return condemned
}

// rescue sees to it that no order hides a chunk that is needed. A chunk is read faster from its newest
// revision, so one that is needed now is written again if there is room, and its order then takes only the older copy.
func (s *Sweep) rescue(c *block, m *marks) {
	newest := c.newest()
	if c.err != nil || len(c.orders) == 0 && !newest.deleted {
		return
	} else if c.hasOnlyTombstones() { // its order is all that leads to an unfinished write, so it stands until the chunk can go
		c.ordered = proof.Revision{}
		return
	}
	for _, r := range c.revisions {
		if r.deleted || r != newest && m.needs[c.id] < current {
			continue
		}
		if holds, _ := s.Layout.Holds(c.name, r.Revision); !holds {
			continue
		} else if r == newest {
			s.erase(c) // which saves that content once more
			return
		} else if s.Collection.Write(c.name, proof.Change{Parent: newest.Revision}, r.Revision) == nil {
			return
		}
		break
	}
	if len(c.orders) > 0 && s.repeat(c, proof.Change{Cancels: true}) {
		c.ordered = proof.Revision{}
	}
}

// erase carries out those of a block's orders that are due, and reports whether it has.
func (s *Sweep) erase(b *block) bool {
	if b.erasable.IsZero() || !s.repeat(b, proof.Change{KeepFrom: b.erasable}) {
		return false
	}
	s.freed.Add(max(b.weightBelow(b.erasable)-b.newest().weight(), 0))
	b.keepFrom = b.erasable
	return true
}

// doomed returns the chunks that this sweep should be able to erase. The permit shows that a chunk's order is with t members, and so that
// a writer who looks after the fence will see it. The log alone does not: it may have come from one member.
func (s *Sweep) doomed(chunks []*block, m *marks) []*block {
	doomed := slices.DeleteFunc(slices.Clone(chunks), func(c *block) bool {
		return m.partial != nil || c.erasable.IsZero() || c.hasContentFrom(c.erasable) || !m.atMost(c, going)
	})
	s.each(doomed, func(c *block) {
		c.err = s.Collection.Permit(c.name, proof.Change{Deleted: true, Conditional: true, Parent: c.newest().Revision, KeepFrom: c.erasable})
	})
	return slices.DeleteFunc(doomed, func(c *block) bool { return c.err != nil })
}

// unlessGap returns the chunks that are to be erased, or none if a gap may hide a block from the listing.
func (s *Sweep) unlessGap(doomed []*block) []*block {
	if len(doomed) == 0 || s.SawGap == nil || !s.SawGap() {
		return doomed
	}
	s.result.Kept = append(s.result.Kept, Doubt{Why: errListingGap})
	return nil
}

// eraseAndFence carries out the orders of the blocks that are no chunks, and writes to every other user of a doomed
// chunk's space as well. It returns the names that it has written to.
func (s *Sweep) eraseAndFence(chunks, doomed []*block, m *marks) map[string]bool {
	toFence, untagged := make(map[*block]bool), make(map[*block]bool)
	for _, c := range doomed {
		for _, b := range m.users[c.space] {
			toFence[b] = true
		}
	}
	for _, c := range chunks {
		for _, b := range m.users[c.space] { // whose manifests may be all that leads to the space
			untagged[b] = untagged[b] || c.err != nil && len(c.tags) == 0 && c.space != s.Layout.Space(b.name)
		}
	}
	written := make([]bool, len(m.blocks))
	s.Collection.Each(len(m.blocks), func(i int) {
		b := m.blocks[i]
		switch {
		case b.err != nil || !s.mayOrder(b):
			return
		case !s.wants(b) || untagged[b] || b.erasable.IsZero():
		case b.gap.Hides(b.erasable): // the order may have been cancelled there
			b.err = errGap
		default:
			written[i] = s.erase(b)
		}
		if toFence[b] && !written[i] && b.err == nil {
			written[i] = s.repeat(b, proof.Change{HideBelow: fence})
		}
	})
	fenced := make(map[string]bool)
	for i, b := range m.blocks {
		fenced[b.name] = written[i]
	}
	return fenced
}

// report adds what has become of the blocks that are no chunks to the result.
func (s *Sweep) report(m *marks) {
	for _, b := range m.blocks {
		if s.wants(b) {
			s.account(b)
		}
	}
	for _, b := range m.holdingBack {
		if b.err == nil && s.wants(b) {
			s.result.Kept = append(s.result.Kept, Doubt{b.name, m.unsure[b].why})
		}
	}
}

func (s *Sweep) finish(chunks []*block) Result {
	for _, c := range chunks {
		s.account(c)
	}
	s.result.FreedBytes = s.freed.Load()
	return s.result
}

func (s *Sweep) account(b *block) {
	if b.err != nil && !errors.Is(b.err, wire.ErrRetained) { // the members' date is a heartbeat behind, and their stamps may be later
		s.result.Kept = append(s.result.Kept, Doubt{b.name, b.err})
	} else if b.ordered.After(b.keepFrom) {
		next := s.due(retention.Order{})
		for _, o := range b.orders {
			if o.Below.After(b.keepFrom) && !s.Rules.Void(b.name, o) {
				next = min(next, s.due(o))
			}
		}
		s.wait(b.weightBelow(b.ordered)-b.weightBelow(b.keepFrom), next)
	}
}

// due returns when an order will have waited long enough, or for one that has no stamp yet, about when.
func (s *Sweep) due(o retention.Order) proof.Time {
	if due, dated := s.Rules.Due(o); dated {
		return due
	}
	return s.Rules.Date.Add(s.Rules.Timing.Stamp + s.Rules.Period())
}

func (s *Sweep) wait(bytes int64, until proof.Time) {
	s.result.WaitingBytes += bytes
	s.result.Next = min(cmp.Or(s.result.Next, until), until)
}
