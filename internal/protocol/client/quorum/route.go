package quorum

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Route is a route whose charter has been verified. It may be out of date.
type Route struct {
	wire.Route
	hash      proof.Hash
	changes   int           // of stewards, known when it was verified
	openAt    atomic.Int64  // the proof.Time at which t members last said that the term was open
	checkedAt atomic.Int64  // and that at which more than f who were asked the way last named it
	soughtAt  atomic.Int64  // and that at which members who did not answer were last looked for
	reached   atomic.Uint32 // the seats whose members have answered at these addresses
	termWait  *termWait

	throttle flow.Throttle
	servedAt [wire.Write + 1]atomic.Int64 // the proof.Time at which a read last had its answer, and at which a write was last saved
}

// noRoute stands in for a route until there is one. It seats nobody, so nothing can be confirmed by it.
var noRoute = &Route{termWait: new(termWait)}

// routes holds the newest route seen for each prefix.
type routes struct {
	learning sync.Mutex
	byPrefix *recent.Map[proof.Prefix, *Route]
	lengths  atomic.Uint32 // bit n is set if a prefix of n bits was ever added
	guides   guides
}

func (rs *routes) get(block proof.BlockID) (newest *Route) {
	for left := rs.lengths.Load(); left != 0; left &= left - 1 {
		r, ok := rs.byPrefix.Get(block.Prefix(uint8(bits.TrailingZeros32(left))))
		if ok && (newest == nil || r.Charter.Term > newest.Charter.Term) {
			newest = r
		}
	}
	return newest
}

// Learn verifies a route and keeps it, unless a newer one is known for its prefix.
// It returns whichever is kept.
func (c *Client) Learn(route *wire.Route) (*Route, error) {
	changes := len(c.verifier.Successions())
	if err := c.verifier.CheckCharter(&route.Charter); err != nil {
		return nil, err
	}
	c.routes.learning.Lock()
	defer c.routes.learning.Unlock()
	ch := &route.Charter
	known, ok := c.routes.byPrefix.Get(ch.Prefix)
	if ok && known.Charter.Term > ch.Term {
		return known, nil
	}
	r := &Route{Route: *route, hash: ch.Hash(), changes: changes, termWait: new(termWait)}
	if ok && known.hash == r.hash {
		r = known.at(known.Addrs) // addresses prove nothing, so only a search, which weighs them, replaces any
		r.Charter, r.changes = route.Charter, changes
	}
	c.keep(r)
	return r, nil
}

// readdress returns a route with other addresses, and keeps that in its place.
func (c *Client) readdress(r *Route, addrs wire.MemberAddrs) *Route {
	if slices.EqualFunc(r.Addrs, addrs, slices.Equal) {
		return r
	}
	r = r.at(addrs)
	c.routes.learning.Lock()
	defer c.routes.learning.Unlock()
	if known, ok := c.routes.byPrefix.Get(r.Charter.Prefix); !ok || known.hash == r.hash {
		c.keep(r)
	}
	return r
}

func (c *Client) keep(r *Route) {
	c.routes.byPrefix.Put(r.Charter.Prefix, r)
	c.routes.lengths.Or(1 << r.Charter.Prefix.Len)
	c.routes.guides.meet(r.Contacts(), c.peers)
}

// at returns a copy of r whose members are at addrs.
func (r *Route) at(addrs wire.MemberAddrs) *Route {
	moved := &Route{Route: wire.Route{Charter: r.Charter, Addrs: addrs}, hash: r.hash, changes: r.changes, termWait: r.termWait}
	moved.openAt.Store(r.openAt.Load())
	moved.checkedAt.Store(r.checkedAt.Load())
	moved.soughtAt.Store(r.soughtAt.Load())
	for seat := range addrs {
		if r.hasReached(moved.Contact(seat)) {
			moved.reach(moved.Contact(seat))
		}
	}
	return moved
}

// seatAt returns the seat of a member if the route has those addresses for it, and otherwise -1.
func (r *Route) seatAt(member proof.Contact) int {
	if seat := r.Charter.Seat(member.ID); seat >= 0 && slices.Equal(r.Addrs[seat], member.Addrs) {
		return seat
	}
	return -1
}

// reach takes note that a peer has answered at some addresses.
func (r *Route) reach(peer proof.Contact) {
	if seat := r.seatAt(peer); seat >= 0 {
		r.reached.Or(1 << seat)
	}
}

// found returns how many members have answered at the route's addresses. The other addresses may be false.
func (r *Route) found() int { return seats.Set(r.reached.Load()).Len() }

func (r *Route) hasReached(peer proof.Contact) bool {
	return seats.Set(r.reached.Load()).Has(r.seatAt(peer))
}

// usedAt returns when the route was last seen to be current.
func (r *Route) usedAt() proof.Time { return proof.Time(max(r.openAt.Load(), r.checkedAt.Load())) }

// CheckedSince reports whether a search has borne the route out since then. One that hears too little returns the route that it began with.
func (r *Route) CheckedSince(t time.Time) bool { return proof.Time(r.checkedAt.Load()) >= proof.At(t) }

func (r *Route) openWithin(now proof.Time, d proof.Duration) bool {
	return now < proof.Time(r.openAt.Load()).Add(d)
}

// Routes returns up to limit of the routes in use.
func (c *Client) Routes(limit int) []*Route { return c.routes.byPrefix.Values(limit) }

// Known returns the route to a block that is at hand, however old, or nil.
func (c *Client) Known(block proof.BlockID) *Route { return c.routes.get(block) }

// Route returns the known route to a block, unless that has expired and a newer can be found.
func (c *Client) Route(link rpc.Link, block proof.BlockID) (*Route, error) {
	known := c.routes.get(block)
	if known == nil {
		return c.searchAnew(link, block).run()
	} else if !c.expired(link, known) {
		return known, nil
	}
	return c.locate(link, block, known)
}

// searchAnew begins a search with no route. The guides are asked even if there is a directory, so a stale one costs no time.
func (c *Client) searchAnew(link rpc.Link, block proof.BlockID) *search {
	s := c.prepareSearch(link, block, nil)
	if d := c.directory.Load(); d != nil {
		s.follow((*d)(block))
		s.wave()
	}
	return s
}

// expired routes are a last resort. Any cohort that ever had t bad members could
// otherwise go on telling clients that its term is open. A route from before a
// change of stewards may lack its bridge, without which new proofs would be unanchored.
func (c *Client) expired(link rpc.Link, r *Route) bool {
	return c.verifier.Now(proof.At(link.Now())) >= r.Charter.Expires || r.changes != len(c.verifier.Successions())
}

// Refresh asks the network for a block's route even if one is known. What it
// returns is no older than that, nor than atLeast, which may be nil.
func (c *Client) Refresh(link rpc.Link, block proof.BlockID, atLeast *wire.Route) (*wire.Route, error) {
	if atLeast != nil {
		if _, err := c.Learn(atLeast); err != nil {
			return nil, err
		}
	}
	r, err := c.locate(link, block, c.routes.get(block))
	if err != nil {
		return nil, err
	}
	return &r.Route, nil
}

// SeekMissing asks where a block's members are, after a write that some have not answered. They may have moved, and as
// long as writes succeed without them nothing else would show it. It asks at most once in a lease for each cohort.
func (c *Client) SeekMissing(link rpc.Link, block proof.BlockID) {
	r, now := c.routes.get(block), proof.At(link.Now())
	if r == nil {
		return
	}
	if last := r.soughtAt.Load(); now >= proof.Time(last).Add(c.genesis.Timing.Lease) && r.soughtAt.CompareAndSwap(last, int64(now)) {
		_, _ = c.locate(link, block, r)
	}
}

// locate looks for a block's route. It stops at one that has not expired, once f+1 nodes have vouched for it.
func (c *Client) locate(link rpc.Link, block proof.BlockID, known *Route) (*Route, error) {
	return c.prepareSearch(link, block, known).run()
}

func (c *Client) prepareSearch(link rpc.Link, block proof.BlockID, known *Route) *search {
	s := c.newSearch(link, block, cmp.Or(known, noRoute))
	s.lineUp(rotate(s.known.Contacts(), block))
	return s
}
