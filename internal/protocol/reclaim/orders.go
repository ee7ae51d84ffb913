package reclaim

import (
	"fmt"
	"slices"
	"strings"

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
				if w.Revision, w.Bytes, w.Due = o.Revision, b.weightBelow(o.Below), s.due(o); o.Hides {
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
		}
	}
	slices.SortStableFunc(list, func(a, b Waiting) int { return strings.Compare(a.Name, b.Name) })
	return list, doubts, nil
}

// Cancel takes back all orders on the block Only, and returns how many there were. A block that is deleted gets its last content back.
func (s *Sweep) Cancel() (int, error) {
	b := s.read(s.Only)
	newest, n := b.newest(), len(b.orders)
	if n == 0 && newest.deleted && b.hasContentFrom(fence) { // an earlier cancel found no room for the content
		n = 1
	}
	if b.err != nil || n == 0 {
		return 0, b.err
	}
	var unrestored error
	if i := slices.IndexFunc(b.revisions, func(r revision) bool { return !r.deleted }); i > 0 {
		if unrestored = s.Collection.Write(b.name, proof.Change{Cancels: true, Parent: newest.Revision}, b.revisions[i].Revision); unrestored == nil {
			return n, nil
		}
		unrestored = fmt.Errorf("the orders are cancelled and revision %v is kept, but it could not be made the newest again, so cancel once more later: %w", b.revisions[i].Revision, unrestored)
	}
	if len(b.orders) > 0 && !s.repeat(b, proof.Change{Cancels: true}) {
		return 0, b.err
	}
	return n, unrestored
}
