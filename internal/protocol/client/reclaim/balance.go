package reclaim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A sweep ends with a balance. What it has not erased is needed, or waits for a date that is still to come. All else is a [Doubt].

var (
	errVoid         = errors.New(`an order on it is void, and erases nothing; if you mean it, delete or prune it yourself`)
	errNoStamp      = errors.New("its order has got no stamp, so its wait has not begun; if the stewards are running, give the order again")
	errLeft         = errors.New("its order is due, and has not been carried out")
	errStillHeld    = errors.New("some of its chunks are kept, until an order is carried out on another block that names them")
	errVersionStays = errors.New("a deleted version of it is still stored, since no order covers it; delete all older versions too, or prune the name to a later revision")
	errMayNotOrder  = errors.New("its chunks are left to the gc of a key that may prune all names")
	errWaits        = errors.New("some of its chunks have to wait out the retention, or are in doubt")
	errNoUser       = errors.New("these chunks are kept, since no name is known to have stored them")
)

func (s *Sweep) doubt(name string, why error) {
	if s.doubted == nil {
		s.doubted = make(map[[2]string]bool)
	}
	if key := [2]string{name, why.Error()}; !s.doubted[key] {
		s.doubted[key], s.result.Kept = true, append(s.result.Kept, Doubt{name, why})
	}
}

// isAtOnce reports whether the sweep is to erase one name, with no wait.
func (s *Sweep) isAtOnce() bool { return s.Only != "" && s.Rules.Period() == 0 }

// report adds what has become of the blocks that are no chunks to the result. Erasing is false for a sweep that only gives orders.
func (s *Sweep) report(m *marks, erasing bool) {
	for _, b := range m.blocks {
		if !s.wants(b) || !s.account(b) {
			continue
		}
		if erasing && b.erasable.After(b.keepFrom) && s.mayOrder(b) {
			s.doubt(b.name, errLeft)
		}
		if erasing && s.isAtOnce() && !(s.ChunksOnly && b.name == s.Only) && b.hasContent(later(b.ordered, b.keepFrom), reachOf(b.asks, every)) {
			s.doubt(b.name, errVoid)
		}
	}
	for _, b := range m.holdingBack {
		if b.err == nil && s.wants(b) {
			s.doubt(b.name, m.unsure[b].why)
		}
	}
}

// finish is report for the chunks.
func (s *Sweep) finish(chunks []*block, m *marks, erasing bool) Result {
	explained := len(s.result.Kept) > 0 || s.lagging.Load()
	for _, c := range chunks {
		users := m.users[c.space]
		switch need := m.needs[c.id]; {
		case c.err == nil && need >= kept: // its order is on a spare copy, which goes with the chunk
		case c.err == nil && len(users) == 0:
			if old, ok := s.Layout.(OldSpaces); c.hasContentFrom(fence) && !s.isRecent(c) && !(ok && old.IsShared(c.space)) {
				s.doubt(c.space, errNoUser)
			}
		case c.err == nil && need == going && erasing && !explained && s.isAtOnce():
			why := errStillHeld
			if i := slices.IndexFunc(users, func(b *block) bool { return !s.wants(b) && b.erasable.After(b.keepFrom) }); i >= 0 {
				why = fmt.Errorf("%w, such as %q", why, users[i].name)
			}
			s.doubt(s.Only, why)
		case c.err == nil && need == unnamed && erasing && !explained && s.ChunksOnly && c.hasContentFrom(later(c.keepFrom, fence)):
			s.doubt(s.Only, errWaits)
		case c.err == nil && need == waiting && c.erasable.After(c.keepFrom):
			s.wait(c.weightBelow(c.ordered)-c.weightBelow(c.keepFrom), s.nextOf(users...))
		case s.account(c) && erasing && !explained && c.erasable.After(c.keepFrom) && !c.hasContentFrom(c.erasable):
			s.doubt(users[0].name, fmt.Errorf("chunks: %w", errLeft))
		}
	}
	s.result.FreedBytes = s.freed.Load()
	return s.result
}

// account notes why a block was left, or until when it waits. It reports whether nothing has gone wrong with it.
func (s *Sweep) account(b *block) bool {
	// The members' date is a heartbeat behind, and their stamps may be a round later.
	lags := errors.Is(b.err, wire.ErrRetained) && s.Rules.Date < s.lastDue(b).Add(2*s.Rules.Timing.Stamp)
	if b.err != nil && !lags {
		s.doubt(b.name, b.err)
		return false
	}
	if b.ordered.After(b.keepFrom) {
		s.wait(b.weightBelow(b.ordered)-b.weightBelow(b.keepFrom), s.nextOf(b))
	}
	if slices.ContainsFunc(s.waitingOrders(b), func(o retention.Order) bool {
		return o.Stamped == 0 && s.Rules.Period() > 0 && o.Below.After(b.erasable) && s.Rules.Date > b.revisions[b.placeOf(o.Revision)].written.Add(s.Rules.Period()+4*s.Rules.Timing.Stamp)
	}) {
		s.doubt(b.name, errNoStamp)
	}
	if lags {
		s.lagging.Store(true)
	}
	return !lags
}

func (s *Sweep) waitingOrders(b *block) []retention.Order {
	return slices.DeleteFunc(slices.Clone(b.orders), func(o retention.Order) bool { return !o.Below.After(b.keepFrom) || s.Rules.Void(b.name, o) })
}

// nextOf returns when the first of some blocks' orders is due. One that has just been given counts too.
func (s *Sweep) nextOf(blocks ...*block) proof.Time {
	next := s.due(retention.Order{})
	for _, b := range blocks {
		for _, o := range s.waitingOrders(b) {
			next = min(next, s.due(o))
		}
	}
	return next
}

// lastDue returns when the last of the orders fell due that this sweep has gone by.
func (s *Sweep) lastDue(b *block) (last proof.Time) {
	for _, o := range s.waitingOrders(b) {
		if !o.Below.After(b.erasable) && s.Rules.Period() > 0 {
			last = max(last, s.due(o))
		}
	}
	return last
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
