package hot

import (
	"context"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/fetch"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file is how a revision spreads from the cohort through its caches.
//
// The caches stand in rows, with one in each stripe. A stripe is a tree that carries
// only its own pieces, so each step down takes a fraction of the time that a copy
// would. A cache then gets the other stripes' pieces from the three just before it.
// Within a stripe all wait only for lower ranks, and so never in a circle.

const (
	// The first roots rows fetch from the cohort, and each row feeds fanOut others.
	roots  = 2
	fanOut = 3
	// fillTrip is how long a parent may take to begin, since it may be waiting for the piece itself.
	fillTrip    = 400 * time.Millisecond
	fillTimeout = 4 * time.Second
)

// placeIn tells the cache at a place in the tree where to get its pieces.
func (c *crowd) placeIn(r *wire.Recruit, place int) {
	member := func(i int) proof.Contact { return c.route.Contact(i % len(c.route.Addrs)) }
	self := member(c.route.Charter.Seat(c.node.Self))
	row, own := place/wire.Stripes, place%wire.Stripes
	for stripe := range wire.Stripes {
		at := row*wire.Stripes + stripe
		if stripe > own && row > 0 {
			at -= wire.Stripes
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
		parent, uncle = c.tree[above*wire.Stripes+own].Contact, c.tree[(above^1)*wire.Stripes+own].Contact
	}
	r.Stripe, r.Parents[own], r.Reserve = own, parent, []proof.Contact{uncle, self}
}

// fill fetches an entry's pieces, those of its own stripe first, and serves each as
// soon as it has passed. It reports whether all came.
func (n *Node) fill(e *entry, r *wire.Recruit) bool {
	ctx, cancel := context.WithTimeout(n.ctx, fillTimeout)
	defer cancel()
	for _, own := range []bool{true, false} {
		var stripes sync.WaitGroup
		for stripe := range wire.Stripes {
			if own == (stripe == r.Stripe) {
				stripes.Go(func() { n.fillStripe(rpc.NewLink(ctx, n.Caller), e, r, stripe) })
			}
		}
		stripes.Wait()
	}
	return e.complete()
}

// fillStripe fetches the pieces of one stripe from its parent, or else from the reserves, and settles them all.
func (n *Node) fillStripe(link rpc.Link, e *entry, r *wire.Recruit, stripe int) {
	set := piece.NewSet(link, n.peers, r.Ref, r.Size, func(index int) bool { return index%wire.Stripes == stripe })
	set.Relay, set.Arrived = true, e.settle
	set.Add(fetch.Source{Contact: r.Parents[stripe], Trip: fillTrip})
	for i, reserve := range r.Reserve {
		set.Add(fetch.Source{Contact: reserve, Role: fetch.Doubtful + fetch.Role(i), Trip: fillTrip})
	}
	set.Run(link.Now().Add(fillTimeout))
	for index := stripe; index < len(e.slots); index += wire.Stripes {
		if !e.slots[index].isSettled() {
			e.settle(index, nil)
		}
	}
}
