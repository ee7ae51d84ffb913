package upload

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
)

// This file decides where each member gets each piece: from a fellow that has it, and from the writer only as a last resort.

// plan sends the orders and the pieces that are called for now.
func (u *Upload) plan() {
	if u.isDirect() {
		return
	}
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
	for index := range u.all.All() {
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
	for _, m := range able {
		if m.backlog <= 2*able[(len(able)-1)/2].backlog+wire.MaxPieces/2 {
			m.state = taking
		}
	}
	wanted := u.wanted() - u.count(func(m *member) bool { return m.state == taking })
	for _, m := range able {
		if m.state != taking && wanted > 0 && !u.saved && (m.backlog <= deepBacklog || u.looks >= longestLooks) {
			m.state, wanted = taking, wanted-1
		}
	}
}

// wanted returns how many members must take part. Those who do may be lying, so a write that is taking long needs more of them.
func (u *Upload) wanted() int { return u.genesis.Threshold + u.looks/(longestLooks/2) }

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
		if untried := slices.DeleteFunc(slices.Clone(holders), func(o *member) bool { return m.failed[o].Has(index) }); len(untried) > 0 {
			p.order(m, p.best(untried), index)
		} else if !m.supplying.Has(index) {
			stranded = append(stranded, m)
		}
	}
	// The stranded may be lying. So they are sent the piece at once only if the write needs one of them. One copy serves them all.
	needed := len(p.members)-len(stranded) < p.genesis.Threshold
	if len(stranded) > 0 && (needed || p.hasWaited()) && p.count(func(m *member) bool { return m.awaits(index) }) == 0 {
		m := p.best(stranded)
		p.supply(m, index)
		p.load[m] += len(stranded) - 1
	}
}

// awaits reports whether a piece from the writer can be expected to reach m soon.
func (m *member) awaits(index int) bool { return m.awaited() && m.supplying.Has(index) }

// hasWaited reports whether the members have had as long to pass the pieces on as the writer's first copy took.
func (p *planner) hasWaited() bool {
	c := &p.first
	return !c.doneAt.IsZero() && p.Now().Sub(c.doneAt) >= c.doneAt.Sub(c.since) || c.doneAt.IsZero() && p.looks > 0 && p.count((*member).awaited) == 0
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

func (u *Upload) supply(m *member, index int) {
	if u.first.once.Has(index) && !u.direct {
		u.peers.Setbacks.Count(flow.Reuploaded)
	}
	if u.pieces == nil {
		u.pieces = piece.Cut(u.blank, u.bytes)
	}
	u.noteSupply(m, 1<<index)
	u.send(m, &wire.Supply{Index: index, Piece: *u.pieces[index]}, u.supplyTimeout)
}

func (u *Upload) noteSupply(m *member, pieces wire.PieceSet) {
	if u.first.once == 0 {
		u.first.since = u.Now()
		u.line.begin(u.first.since)
	}
	if m.supplying == 0 {
		m.late, m.awaitedFrom = false, u.Now()
	}
	u.first.once, m.sent, m.supplying = u.first.once|pieces, m.sent|pieces, m.supplying|pieces
}
