package reclaim

import (
	"slices"
	"strings"

	"lanternpost.org/lanternpost/internal/protocol/common/given"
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
	Versions int
	Bytes    int64
	Writer   proof.Key
	Giver    [4]byte
	Void     bool
	Due      proof.Time
	Stamped  proof.Time
}

// Orders returns the orders that wait, in order of name, and why there may be more. It changes nothing.
func (s *Sweep) Orders() (list []Waiting, doubts []Doubt, _ error) {
	chunks, m, err := s.survey(s.hasVersions)
	if err != nil {
		return nil, nil, err
	}
	if m.partial != nil {
		doubts = append(doubts, Doubt{Why: m.partial})
	}
	blocks := slices.DeleteFunc(slices.Clone(m.blocks), func(b *block) bool { return s.isScaffold(b.name) })
	versions := make([]Versions, len(blocks))
	s.Collection.Each(len(blocks), func(i int) {
		if b := blocks[i]; b.err == nil && len(b.revisions) > 1 {
			versions[i], b.err = s.versionsOf(b)
		}
	})
	for i, b := range blocks {
		list = append(list, s.ordersOn(b, versions[i])...)
	}
	list = append(list, s.ordersOnChunks(chunks, m)...)
	for _, b := range slices.Concat(blocks, chunks) {
		if b.err != nil {
			doubts = append(doubts, Doubt{b.name, b.err})
		}
	}
	slices.SortStableFunc(list, func(a, b Waiting) int { return strings.Compare(a.Name, b.Name) })
	return list, doubts, nil
}

// ordersOn returns what [Sweep.Cancel] chooses from, oldest first.
func (s *Sweep) ordersOn(b *block, vs Versions) (list []Waiting) {
	giver := func(by given.KeyStart, writer proof.Key) (unknown [4]byte) {
		if by != given.StartOf(writer) {
			return by
		}
		return unknown
	}
	for _, a := range slices.Backward(b.asks) {
		w := Waiting{Name: b.name, Revision: a.Revision, Bytes: b.weightBelow(a.Below), Writer: a.Writer, Giver: giver(a.by, a.Writer), Void: a.void}
		if w.Due, w.Stamped = s.due(a.carrier), s.stamped(a.Order); a.Hides {
			w.KeepFrom = a.Below
		}
		list = append(list, w)
	}
	for _, r := range b.removals(vs) {
		list = append(list, Waiting{Name: b.name, Revision: r.Revision, Versions: r.versions, Writer: r.Writer, Giver: giver(r.by, r.Writer), Stamped: s.stamped(r.Order)})
	}
	slices.SortStableFunc(list, func(a, b Waiting) int { return a.Revision.Compare(b.Revision) })
	return list
}

// ordersOnChunks leaves out those that hide nothing which is needed, and that no sweep acts on while the chunk is.
func (s *Sweep) ordersOnChunks(chunks []*block, m *marks) (list []Waiting) {
	s.each(chunks, func(c *block) {
		if len(c.orders) > 0 && m.needs[c.id] >= kept && (c.hasOnlyTombstones() || s.isWhole(c)) {
			c.orders = nil
		}
	})
	groups := make(map[Waiting]int)
	for _, c := range chunks {
		name, users := c.space, m.users[c.space]
		if i := slices.IndexFunc(users, func(b *block) bool { return !s.isScaffold(b.name) }); i >= 0 {
			name = users[i].name
		} else if len(users) > 0 {
			name = users[0].name
		}
		for _, o := range slices.Backward(c.orders) {
			w := Waiting{Name: name, Writer: o.Writer, Void: s.Rules.Void(c.name, o), Needed: m.needs[c.id] >= kept}
			if _, ok := groups[w]; !ok {
				groups[w], list = len(list), append(list, w)
				list[groups[w]].Due = s.due(o)
			}
			group := &list[groups[w]]
			group.Chunks, group.Bytes, group.Due = group.Chunks+1, group.Bytes+c.weightBelow(o.Below), min(group.Due, s.due(o))
			group.Stamped = max(group.Stamped, s.stamped(o))
		}
	}
	return list
}

// stamped returns the date of an order's stamp, or the present one if it has none yet.
func (s *Sweep) stamped(o retention.Order) proof.Time { return s.Rules.Given(o) }
