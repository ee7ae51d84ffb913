package reclaim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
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
	ChunksOnly bool         // the orders on Only itself are not carried out
	PutOff     error        // if it is set, why logs are not final, so that a cancel or a manifest may yet be saved beneath an erasure

	// These are for Cancel, Disown and Orders. Rewrite is [Collection.Write] with changed content, and is needed if the Layout has [Objects].
	Writer  proof.Key
	Keys    []proof.Key // that may have given an order which another key has signed
	Rewrite func(name string, change proof.Change, from proof.Revision, edit func([]byte) ([]byte, error)) error
	Judged  proof.Revision // Cancel sets it to the newest that it has found

	// BegunErasure, if set, is [quorum.Client.BegunErasure].
	BegunErasure func(name string, erased proof.Revision) (proof.Revision, error)

	scaffolds []string           // of Only
	listed    bool               // the whole collection has been, so SawGap can tell
	doubted   map[[2]string]bool // by name and reason
	lagging   atomic.Bool        // members have refused an erasure that will be due for them in a moment
	result    Result
	freed     atomic.Int64
}

// Run carries out the orders that are due, orders the chunks deleted that are no longer needed, and brings back those that are.
func (s *Sweep) Run() (Result, error) {
	chunks, m, err := s.survey(nil)
	if err == nil && s.isAtOnce() && s.hasVersions(s.Only) {
		s.scaffolds, err = s.scaffoldsOf(m)
	}
	if err != nil {
		return Result{}, err
	}
	chunks = slices.DeleteFunc(chunks, func(c *block) bool {
		wanted := s.Only == "" || slices.ContainsFunc(m.users[c.space], s.wants)
		if wanted && !s.mayOrder(c) && s.Only != "" && m.needs[c.id] <= going {
			s.doubt(s.Only, errMayNotOrder)
		}
		return !wanted || !s.mayOrder(c)
	})
	condemned := s.tend(chunks, m)
	if s.PutOff != nil && !s.isAtOnce() {
		if slices.ContainsFunc(slices.Concat(m.blocks, chunks), func(b *block) bool { return s.wants(b) && b.erasable.After(b.keepFrom) && m.needs[b.id] < kept }) {
			s.putOff()
		}
		s.report(m, false)
		return s.finish(chunks, m, false), nil
	}
	doomed := s.unlessGap(s.unlessPutOff(s.doomed(chunks, m), m))
	enrolled := s.readRosters(doomed)
	s.admit(enrolled, m)
	fenced := s.eraseAndFence(chunks, doomed, m)
	if s.report(m, true); len(doomed)+len(condemned) > 0 {
		_, others, partial, err := s.list()
		if err != nil {
			return s.finish(chunks, m, false), err
		} else if len(doomed) == 0 { // an erasure rests on every log, and takes nobody's word for what is in one
			others = s.mayUse(chunks, others)
		}
		m = s.mark(enrolled.with(namesOf(others)), partial, true)
		s.followChunks(chunks, m)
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
	if s.finish(chunks, m, true); len(s.result.Kept) == 0 {
		s.noteDeletedVersions()
	}
	return s.result, nil
}

// scaffoldsOf returns the starts of the names of those that have served Only. Earlier releases kept no record of them, so it adds those that share its chunks.
func (s *Sweep) scaffoldsOf(m *marks) ([]string, error) {
	starts, err := s.Layout.(Objects).Scaffolds(s.Only)
	for _, users := range m.users {
		if !slices.ContainsFunc(users, func(b *block) bool { return b.name == s.Only }) {
			continue
		}
		for _, b := range users {
			if s.isScaffold(b.name) {
				starts = append(starts, b.name)
			}
		}
	}
	return starts, err
}

// Tend does for the chunks of Only what Run does, short of erasing those that it no longer needs. So it reads only the blocks that are on record as sharing them.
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
	if sharers := s.sharers(chunks); len(sharers) > 0 {
		for id, n := range s.mark(sharers, nil, true).needs {
			m.needs[id] = max(m.needs[id], n)
		}
	}
	s.tend(chunks, m)
	s.report(m, false)
	return s.finish(chunks, m, false), nil
}

// sharers returns the blocks besides Only that may name some chunks: its copies, and the folder of which it is a copy.
// If it overlooks one, that costs an order in vain, which erases nothing and which the next Run takes back.
func (s *Sweep) sharers(chunks []*block) []string {
	enrolled := s.readRosters(chunks)
	var originals []string
	if slices.ContainsFunc(chunks, func(c *block) bool { return c.space != s.Layout.Space(s.Only) }) {
		originals, _ = s.Layout.Begun()
		originals = slices.DeleteFunc(originals, func(name string) bool { _, used := enrolled[s.Layout.Space(name)]; return !used })
	}
	return slices.DeleteFunc(enrolled.with(originals), func(name string) bool { return name == s.Only })
}

func (s *Sweep) each(blocks []*block, f func(*block)) {
	s.Collection.Each(len(blocks), func(i int) {
		if blocks[i].err == nil {
			f(blocks[i])
		}
	})
}

func (s *Sweep) wants(b *block) bool {
	return s.Only == "" || s.Only == b.name || slices.ContainsFunc(s.scaffolds, func(start string) bool { return strings.HasPrefix(b.name, start) })
}

func (s *Sweep) mayOrder(b *block) bool {
	return s.Scope.Prunes && s.Scope.Covers(b.name, &proof.Change{Cancels: true})
}

// graceShare is the part of the retention for which an upload may pause before it counts as abandoned: a day in thirty. Safety owes nothing to it.
const graceShare = 30

// isRecent reports whether a chunk may be part of an upload that is under way.
func (s *Sweep) isRecent(c *block) bool {
	grace, newest := s.Rules.Period()/graceShare, c.newest()
	return !newest.deleted && s.Rules.Date < newest.written.Add(grace) && newest.written < s.Rules.Date.Add(grace)
}

// tend brings back the chunks that are needed, and orders deleted those that are not. It returns the latter.
func (s *Sweep) tend(chunks []*block, m *marks) (condemned []*block) {
	busy := make(map[string]proof.Time)
	for _, c := range chunks {
		if m.needs[c.id] == unnamed && s.isRecent(c) {
			busy[c.space] = max(busy[c.space], c.newest().written.Add(s.Rules.Period()/graceShare))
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
		order := m.orderOn(c)
		if order.Deleted = true; c.pending.IsZero() {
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

// orderOn returns an order against all that a chunk has so far.
func (m *marks) orderOn(c *block) proof.Change {
	order := proof.Change{HideBelow: c.newest().Next()}
	if users := m.users[c.space]; len(users) > 0 {
		*(*tag)(order.ID[len(tag{}):]) = tagOf(users[0].name)
	}
	return order
}

// isWhole reports whether a chunk's newest revision has all that its older ones have, or else the right bytes.
func (s *Sweep) isWhole(c *block) bool {
	newest := c.newest()
	if newest.deleted || c.uniform && c.hasContent(fence, newest.Revision) {
		return !newest.deleted
	}
	holds, _ := s.Layout.Holds(c.name, newest.Revision)
	return holds
}

// rescue sees to it that no order hides a chunk that is needed. A chunk is read faster from its newest revision, so one that is needed
// now is written again if there is room. The older copy stays under an order, and so outside the quota, until the chunk goes.
// To erase it sooner would free nothing, since an erasure repeats the content.
func (s *Sweep) rescue(c *block, m *marks) {
	// An order on a chunk with only tombstones is all that leads to an unfinished write.
	if c.err != nil || len(c.orders) == 0 && !c.newest().deleted || c.hasOnlyTombstones() || s.isWhole(c) {
		return
	}
	var unwritten error
	for i := 1; i < len(c.revisions) && m.needs[c.id] == current; i++ {
		if r := c.revisions[i]; !r.deleted {
			if holds, _ := s.Layout.Holds(c.name, r.Revision); holds {
				again := m.orderOn(c)
				again.Cancels = true // which also keeps it from overdrawing a quota
				if unwritten = s.copy(c, again, r, nil); unwritten == nil {
					return
				}
				break
			}
		}
	}
	if len(c.orders) > 0 {
		s.repeat(c, proof.Change{Cancels: true})
	} else if !errors.Is(unwritten, wire.ErrQuota) && !errors.Is(unwritten, wire.ErrFull) { // it can be read without
		c.err = unwritten
	}
}

// erase carries out those of a block's orders that are due, and reports whether it has.
func (s *Sweep) erase(b *block) bool {
	erase := func() bool { return s.repeat(b, proof.Change{KeepFrom: b.erasable}) }
	if b.erasable.IsZero() || !erase() && !(s.settleForLess(b) && erase()) {
		return false
	}
	s.freed.Add(max(b.weightBelow(b.erasable)-b.newest().weight(), 0))
	b.keepFrom = b.erasable
	return true
}

// settleForLess is for an erasure that members have refused as early. This client's clock may be ahead, so it asks them which
// of the block's orders are due, and reports whether any is. A block that keeps getting orders would otherwise never be erased.
func (s *Sweep) settleForLess(b *block) bool {
	if !errors.Is(b.err, wire.ErrRetained) {
		return false
	}
	var reaches []proof.Revision
	for _, o := range s.waitingOrders(b) {
		if b.erasable.After(o.Below) {
			reaches = append(reaches, o.Below)
		}
	}
	slices.SortFunc(reaches, proof.Revision.Compare)
	due := sort.Search(len(reaches), func(i int) bool {
		return s.Collection.Permit(b.name, proof.Change{Deleted: true, Conditional: true, Parent: b.newest().Revision, KeepFrom: reaches[i]}) != nil
	})
	if due > 0 {
		b.erasable = reaches[due-1]
		s.lagging.Store(true)
	}
	return due > 0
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

// unlessPutOff returns the chunks that are to be erased. Without final logs, those are the ones whose users are to go whole, with whatever lands in them late.
func (s *Sweep) unlessPutOff(doomed []*block, m *marks) []*block {
	stays := func(b *block) bool {
		gone := later(b.erasable, b.keepFrom)
		return gone.IsZero() || b.hasContentFrom(gone)
	}
	return slices.DeleteFunc(doomed, func(c *block) bool {
		waits := s.PutOff != nil && slices.ContainsFunc(m.users[c.space], stays)
		if waits {
			s.putOff()
		}
		return waits
	})
}

func (s *Sweep) putOff() { s.doubt("", fmt.Errorf("what is due has not been erased: %w", s.PutOff)) }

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
