package reclaim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

// A Waiting is an order that has not been carried out, or all the like orders on one block's chunks. Package client describes its fields.
type Waiting struct {
	Name     string
	Revision proof.Revision
	KeepFrom proof.Revision
	Chunks   int
	Needed   bool
	Spare    bool
	Bytes    int64
	Writer   proof.Key
	Void     bool
	Due      proof.Time
	Stamped  proof.Time
}

// Orders returns the orders that wait, in order of name, and why there may be more. It changes nothing.
func (s *Sweep) Orders() (list []Waiting, doubts []Doubt, _ error) {
	chunks, m, err := s.survey()
	if err != nil {
		return nil, nil, err
	}
	if m.partial != nil {
		doubts = append(doubts, Doubt{Why: m.partial})
	}
	blocks := slices.Concat(m.blocks, chunks)
	needed := make([]bool, len(blocks))
	s.Collection.Each(len(blocks), func(i int) {
		if b := blocks[i]; m.needs[b.id] >= kept && b.hasOnlyTombstones() {
			b.orders = nil // they hide nothing, and no sweep acts on them while the chunk is needed
		} else if len(b.orders) > 0 && m.needs[b.id] >= kept {
			spare, _ := s.Layout.Holds(b.name, b.newest().Revision)
			needed[i] = !spare
		}
	})
	groups := make(map[Waiting]int)
	for i, b := range blocks {
		if b.err != nil {
			doubts = append(doubts, Doubt{b.name, b.err})
		}
		for _, o := range slices.Backward(b.orders) {
			w := Waiting{Name: b.name, Writer: o.Writer, Void: s.Rules.Void(b.name, o), Needed: needed[i], Spare: !needed[i] && m.needs[b.id] >= kept}
			if b.id == "" {
				if w.Revision, w.Bytes, w.Due, w.Stamped = o.Revision, b.weightBelow(o.Below), s.due(o), s.stamped(o); o.Hides {
					w.KeepFrom = o.Below
				}
				list = append(list, w)
				continue
			}
			if w.Name = b.space; len(m.users[b.space]) > 0 {
				w.Name = m.users[b.space][0].name
			}
			if _, ok := groups[w]; !ok {
				groups[w], list = len(list), append(list, w)
				list[groups[w]].Due = s.due(o)
			}
			group := &list[groups[w]]
			group.Chunks, group.Bytes, group.Due = group.Chunks+1, group.Bytes+b.weightBelow(o.Below), min(group.Due, s.due(o))
			group.Stamped = max(group.Stamped, s.stamped(o))
		}
	}
	slices.SortStableFunc(list, func(a, b Waiting) int { return strings.Compare(a.Name, b.Name) })
	return list, doubts, nil
}

// stamped returns the date of an order's stamp, or the present one if it has none yet.
func (s *Sweep) stamped(o retention.Order) proof.Time { return cmp.Or(o.Stamped, s.Rules.Date) }

// A Revival says which content a cancel is to restore, where that is not simply the last. Package client describes its fields.
type Revival struct {
	Newest, Content proof.Revision
	Any             bool
}

// Cancel takes back the orders on the block Only that are chosen, or all if chosen is nil, and returns how many there were.
// A block that is deleted gets its last content back, unless an order stays that covers that.
//
// It is one write, so a crash leaves all as it was, or as it is to be. A cancel ends all earlier orders, so it also restates those that stay.
func (s *Sweep) Cancel(chosen func(writer proof.Key, stamped proof.Time) bool) (int, error) {
	b := s.read(s.Only)
	staying := slices.DeleteFunc(slices.Clone(b.orders), func(o retention.Order) bool { return chosen == nil || chosen(o.Writer, s.stamped(o)) })
	newest, n := b.newest(), len(b.orders)-len(staying)
	if n == 0 && chosen == nil && (s.Revival.Any || newest.deleted && b.hasContentFrom(fence)) { // the latter if an earlier cancel found no room for the content
		n = 1
	}
	if b.err == nil && n == 0 && b.gap.Hides(newest.Revision) {
		return 0, fmt.Errorf("%w: %w, and an order may be among what is lost", quorum.ErrRefused, quorum.ErrGap)
	} else if b.err != nil || n == 0 {
		return 0, b.err
	} else if !s.Revival.Newest.IsZero() && s.Revival.Newest != newest.Revision {
		return 0, fmt.Errorf("%w: it has just been written, so cancel again", quorum.ErrConflict)
	}
	reach := retention.Reach(staying, func(retention.Order) bool { return true })
	staysDeleted := func(r revision) bool { return reach.After(r.Revision) }
	var unrestored error
	i := slices.IndexFunc(b.revisions, func(r revision) bool { return r.Revision == s.Revival.Content && !staysDeleted(r) })
	if i < 0 {
		i = slices.IndexFunc(b.revisions, func(r revision) bool { return !r.deleted })
	}
	if i > 0 && !staysDeleted(b.revisions[i]) {
		if unrestored = s.Collection.Write(b.name, s.cancelKeeping(b, staying, false), b.revisions[i].Revision); unrestored == nil {
			return n, nil
		}
		unrestored = fmt.Errorf("the orders are cancelled and revision %v is kept, but it could not be made the newest again, so cancel that name once more later: %w", b.revisions[i].Revision, unrestored)
	}
	if (len(b.orders) > 0 || s.Revival.Any && !newest.deleted) && !s.repeat(b, s.cancelKeeping(b, staying, newest.deleted)) {
		return 0, b.err
	}
	return n, unrestored
}

// cancelKeeping returns the cancel, with content or as a tombstone, that restates some of a block's orders. It has force only if it
// reaches no further than the owner's own among those, so that nothing is ever erased by the word of a key that has since been revoked.
func (s *Sweep) cancelKeeping(b *block, orders []retention.Order, tombstone bool) proof.Change {
	cancel := proof.Change{Cancels: true, Parent: b.newest().Revision}
	if len(orders) == 0 {
		return cancel
	}
	cancel.HideBelow = later(retention.HiddenBelow(orders), fence)
	own := slices.DeleteFunc(slices.Clone(orders), func(o retention.Order) bool { return o.Writer != s.Rules.Entry.Holder() || s.Rules.Void(s.Only, o) })
	deletesMore := tombstone && (len(own) == 0 || b.hasContentFrom(retention.Reach(own, func(retention.Order) bool { return true })))
	if deletesMore || cancel.HideBelow.After(later(retention.HiddenBelow(own), fence)) {
		copy(cancel.ID[:], retention.DisownedMark)
	}
	return cancel
}
