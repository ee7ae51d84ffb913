package upload

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
)

// This file decides where each member gets each piece: from a fellow that has it, and from the writer only as a last resort.

// plan sends the orders and the pieces that are called for now.
func (u *Upload) plan() {
	u.countIn()
	members := slices.DeleteFunc(slices.Clone(u.members), func(m *member) bool { return m.state != taking })
	if len(members) == 0 {
		return
	}
	// Among equals the earlier is chosen, so each block starts from another seat.
	first := int(u.ref.Hash[0]) % len(members)
	members = slices.Concat(members[first:], members[:first])
	p := planner{Upload: u, members: members, load: make(map[*member]int), orders: make(map[*member]*wire.Gather)}
	p.usualPace = slices.SortedFunc(slices.Values(members), func(a, b *member) int { return cmp.Compare(a.pace, b.pace) })[len(members)/2].pace
	for index := range u.pieces {
		p.place(index)
	}
	for _, m := range members {
		if order := p.orders[m]; order != nil {
			u.send(m, order, gatherTimeout)
		}
	}
}

const (
	// A member that is behind is counted in only while it is waiting for at most deepBacklog pieces. With the new
	// ones, that is about five seconds of 5 Mbit/s. Behind more, it would be working for writers who have given up.
	deepBacklog = 2 * wire.MaxPieces
	// A backlog can be another writer's mischief, so after longestLooks it counts for nothing.
	longestLooks = 8
)

// countIn chooses who takes part. A member whose line cannot keep up with its cohorts' writes is left out of those that can
// do without it, so that it stays quick for those that cannot. It fetches the rest later, by repair.
func (u *Upload) countIn() {
	able := slices.DeleteFunc(slices.Clone(u.members), func(m *member) bool { return m.state < willing })
	slices.SortStableFunc(able, func(a, b *member) int { return cmp.Compare(a.backlog, b.backlog) })
	// Those who take part may be lying, so a write that is taking long needs more of them.
	wanted := u.genesis.Threshold + u.looks/(longestLooks/2)
	for _, m := range able {
		keepsUp := m.backlog <= 2*able[(len(able)-1)/2].backlog+wire.MaxPieces/2
		needed := !u.saved && u.count(func(m *member) bool { return m.state == taking }) < wanted
		if keepsUp || needed && (m.backlog <= deepBacklog || u.looks >= longestLooks) {
			m.state = taking
		}
	}
}

type planner struct {
	*Upload
	members   []*member
	usualPace time.Duration   // the median
	load      map[*member]int // the pieces that this plan has each member send
	orders    map[*member]*wire.Gather
}

// place sees that one piece is on its way to every member that lacks it, or soon can be.
func (p *planner) place(index int) {
	holders := p.those(func(m *member) bool { return m.has.Has(index) && !p.discredited(m) })
	var stranded []*member // those who cannot get it from a fellow
	for _, m := range p.those(func(m *member) bool { return !(m.has | m.gathering).Has(index) && !m.awaits(index) }) {
		var source *member
		if untried := slices.DeleteFunc(slices.Clone(holders), func(o *member) bool { return m.failed[o].Has(index) }); len(untried) > 0 {
			source = p.best(untried)
		}
		switch letDown := len(m.failed) > 0 && len(holders) > 0; {
		case letDown && (source == nil || source.letDown > 0) && !m.supplying.Has(index) && p.canAfford() && !p.fewWithhold():
			p.supply(m, index)
		case source != nil:
			p.order(m, source, index)
		case !m.supplying.Has(index):
			stranded = append(stranded, m)
		}
	}
	// The stranded may be lying. So they are sent the piece at once only if the write needs one of them. One copy serves them all.
	needed := len(p.members)-len(stranded) < p.genesis.Threshold
	for len(stranded) > 0 && (needed || p.canAfford()) && p.count(func(m *member) bool { return m.awaits(index) }) < p.copies(index) {
		m := p.best(p.widen(stranded))
		p.supply(m, index)
		stranded = slices.DeleteFunc(stranded, func(o *member) bool { return o == m })
		p.load[m] += len(stranded)
	}
}

// copies returns to how many members at once to send a piece that none can pass on. In a short upload it takes
// long to find that a member is late. So once a try has come to nothing, in whatever way, the next includes a member that is honest.
func (p *planner) copies(index int) int {
	tried := p.count(func(m *member) bool { return m.sent.Has(index) && !m.awaits(index) })
	if tried == 0 || !p.short() {
		return 1
	}
	return max(p.genesis.Faults()+1-tried, 1)
}

// widen leaves out the members that have been sent a piece, while those could all be liars.
// So an honest member is among the first, to compare the others with.
func (p *planner) widen(among []*member) []*member {
	tried := func(m *member) bool { return m.sent != 0 }
	if others := slices.DeleteFunc(slices.Clone(among), tried); len(others) > 0 && p.count(tried) <= p.genesis.Faults() {
		return others
	}
	return among
}

// fewWithhold reports whether the members that have failed are few enough to be liars, and none has only said that it is busy.
// The rest can then pass a piece on, so one more copy serves them all.
func (p *planner) fewWithhold() bool {
	failing := p.those(func(m *member) bool { return m.letDown > 0 })
	return len(failing) <= p.genesis.Faults() && !slices.ContainsFunc(failing, func(m *member) bool { return len(m.accusers) == 0 })
}

// awaits reports whether a piece from the writer can be expected to reach m soon.
func (m *member) awaits(index int) bool { return m.awaited() && m.supplying.Has(index) }

// canAfford reports whether the writer should make up for the members' uplinks with its own.
// That is so once it has waited for them for as long as its first copy took.
// A writer on a slow line therefore gives them long, and one on a fast line does not.
func (p *planner) canAfford() bool {
	l := &p.line
	return l.received > 0 && p.Now().Sub(l.firstAt) >= 2*l.perPiece*time.Duration(len(p.pieces)) || l.once == 0 && p.looks > 0
}

func (p *planner) those(which func(*member) bool) []*member {
	return slices.DeleteFunc(slices.Clone(p.members), func(m *member) bool { return !which(m) })
}

// best returns the member that should be the soonest to pass on one more piece. It takes
// none for faster than the median, so a liar gains little by boasting.
func (p *planner) best(among []*member) *member {
	soonest := func(m *member) time.Duration {
		return m.queue + time.Duration(p.load[m]+len(p.members)-1)*max(m.pace, p.usualPace, time.Millisecond)
	}
	return slices.MinFunc(among, func(a, b *member) int {
		return cmp.Or(cmp.Compare(p.doubts(a), p.doubts(b)), cmp.Compare(soonest(a), soonest(b)))
	})
}

// doubts counts the reasons not to rely on a member.
func (p *planner) doubts(m *member) int {
	doubts := m.letDown + len(m.accusers)*wire.MaxPieces
	if m.late || m.recalled > 0 || p.peers.Get(m.ID).ShunnedUntil.After(p.Now()) {
		doubts += wire.MaxPieces
	}
	return doubts
}

func (p *planner) order(m, source *member, index int) {
	if p.orders[m] == nil {
		p.orders[m] = &wire.Gather{Ref: p.ref}
	}
	order := p.orders[m]
	i := slices.IndexFunc(order.Stripes, func(s wire.Stripe) bool { return s.Member == source.ID })
	if i < 0 {
		i, order.Stripes = len(order.Stripes), append(order.Stripes, wire.Stripe{Member: source.ID})
	}
	order.Stripes[i].Pieces |= 1 << index
	m.gathering |= 1 << index
	p.load[source]++
}

func (p *planner) supply(m *member, index int) {
	l := &p.line
	if l.once.Has(index) {
		p.peers.Setbacks.Count(flow.Reuploaded)
	}
	l.once, l.firstAt = l.once|1<<index, cmp.Or(l.firstAt, p.Now())
	if m.supplying == 0 {
		m.late, m.movedAt = false, p.Now()
	}
	m.sent, m.supplying = m.sent|1<<index, m.supplying|1<<index
	p.send(m, &wire.Supply{Index: index, Piece: *p.pieces[index]}, p.supplyTimeout)
}
