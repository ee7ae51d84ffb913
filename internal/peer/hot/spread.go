package hot

import (
	"context"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file is how a revision spreads from the cohort through its caches.
//
// The caches stand in rows, with one in each lane. A lane is a tree that carries
// only its own pieces, so each step down takes a fraction of the time that a copy
// would. A cache then gets the other lanes' pieces from the three just before it.
// Within a lane all wait only for lower ranks, and so never in a circle.

const (
	// The first roots rows fetch from the cohort, and each row feeds fanOut others.
	roots  = 2
	fanOut = 3
	// fillHedge is how long a parent may take before the next source is asked too.
	fillHedge   = 500 * time.Millisecond
	fillTimeout = 4 * time.Second
)

// placeIn tells the cache at a place in the tree where to get its pieces.
func (c *crowd) placeIn(r *wire.Recruit, place int) {
	member := func(i int) proof.Contact { return c.route.Contact(i % len(c.route.Addrs)) }
	self := member(c.route.Charter.Seat(c.node.Self))
	row, own := place/wire.Lanes, place%wire.Lanes
	for lane := range wire.Lanes {
		at := row*wire.Lanes + lane
		if lane > own && row > 0 {
			at -= wire.Lanes
		}
		if at < len(c.tree) {
			r.Parents = append(r.Parents, c.tree[at].Contact)
		} else {
			r.Parents = append(r.Parents, member(at)) // there are too few caches for a row
		}
	}
	parent, uncle := member(place), member(place+1)
	if row >= roots {
		above := (row - roots) / fanOut
		parent, uncle = c.tree[above*wire.Lanes+own].Contact, c.tree[(above^1)*wire.Lanes+own].Contact
	}
	r.Lane, r.Parents[own], r.Reserve = own, parent, []proof.Contact{uncle, self}
}

// fill fetches an entry's pieces, those of its own lane first, and serves each as
// soon as it has passed. It reports whether all came.
func (n *Node) fill(e *entry, r *wire.Recruit) bool {
	ctx, cancel := context.WithTimeout(n.ctx, fillTimeout)
	defer cancel()
	for _, own := range []bool{true, false} {
		var fetches sync.WaitGroup
		for index := range e.slots {
			if own == (index%wire.Lanes == r.Lane) {
				fetches.Go(func() { e.settle(index, fetch(rpc.NewLink(ctx, n.Caller), r, index)) })
			}
		}
		fetches.Wait()
	}
	return e.complete()
}

// fetch returns one piece, or nil. It turns to the next source when one fails or is
// slow, and goes round twice, since a source may be busy or not have been told yet.
func fetch(link rpc.Link, r *wire.Recruit, index int) *wire.Piece {
	sources := slices.Concat(r.Parents[index%wire.Lanes:][:1], r.Reserve)
	request := &wire.FetchPiece{Ref: r.Ref, Index: index, Relay: true}
	for turn := 0; link.Err() == nil && (turn < 2*len(sources) || link.Waiting() > 0); turn++ {
		if turn < 2*len(sources) {
			link.Ask(sources[turn%len(sources)], request, fillTimeout)
		}
		a, _ := link.Next(link.Now().Add(fillHedge << turn))
		if p, ok := a.Reply.(*wire.Piece); ok && p.Proposal.Size == r.Size && piece.Matches(p, r.Ref, index) {
			return p
		}
	}
	return nil
}
