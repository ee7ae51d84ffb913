package quorum

import (
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Route is a route whose charter has been verified. It may be out of date.
type Route struct {
	wire.Route
	hash     proof.Hash
	changes  int          // of stewards, known when it was verified
	openAt   atomic.Int64 // the proof.Time at which t members last said that the term was open
	termWait *termWait

	readsRest, writesRest rest
	overload              overload
}

// routes holds the newest route seen for each prefix.
type routes struct {
	learning    sync.Mutex
	byPrefix    *recent.Map[proof.Prefix, *Route]
	lengths     atomic.Uint32 // bit n is set if a prefix of n bits was ever added
	last        atomic.Pointer[Route]
	regionPeers regionPeers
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
		// Addresses prove nothing, so never let a liar's push out ones that work.
		r.Addrs = mergeAddrs(route.Addrs, known.Addrs)
		r.openAt.Store(known.openAt.Load())
		r.termWait = known.termWait
	}
	c.routes.byPrefix.Put(ch.Prefix, r)
	c.routes.lengths.Or(1 << ch.Prefix.Len)
	c.routes.last.Store(r)
	c.routes.regionPeers.add(r)
	return r, nil
}

// mergeAddrs gives each member its new addresses and as many old ones as fit in half the room.
func mergeAddrs(fresh, known [][]string) [][]string {
	const half = proof.MaxAddrs / 2
	merged := make([][]string, len(fresh))
	for i := range merged {
		merged[i] = slices.Clone(fresh[i][:min(len(fresh[i]), half)])
		for _, addr := range known[i] {
			if len(merged[i]) < proof.MaxAddrs && !slices.Contains(merged[i], addr) {
				merged[i] = append(merged[i], addr)
			}
		}
	}
	return merged
}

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
	if known != nil && !c.expired(link, known) {
		return known, nil
	}
	return c.locate(link, block, known)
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

const (
	locateWidth    = 2
	maxLocateCalls = 48
	locateHedge    = 150 * time.Millisecond
)

// locate asks its way to a block's cohort, hint by hint. Stewards are asked last,
// so that they are off the path of any call that peers can serve.
//
// It stops at a route that has not expired: one newer than known, which may be
// nil, or known itself once f+1 nodes have vouched for it.
func (c *Client) locate(link rpc.Link, block proof.BlockID, known *Route) (*Route, error) {
	s := search{lastResort: c.stewards(block)}
	for _, peer := range c.startingPoints(block, known) {
		if c.peers.Get(peer.ID).Silent {
			s.lastResort = append(s.lastResort, peer)
		} else {
			s.queue = append(s.queue, peer)
		}
	}
	request, best, vouched := c.locateRequest(block), known, 0
	askedAt := make(map[proof.Key]time.Time)
	for waiting := 0; link.Err() == nil; {
		// Keep a few calls going, and add one whenever they are slow.
		for more := max(locateWidth-waiting, 1); more > 0; more-- {
			if to, ok := s.next(); ok {
				link.Ask(to, request, callTimeout)
				askedAt[to.ID] = link.Now()
				waiting++
			}
		}
		if waiting == 0 {
			break
		}
		a, ok := answerTo(link, request, link.Now().Add(locateHedge))
		if !ok && best != nil && s.exhausted() {
			break
		}
		if !ok {
			continue
		}
		waiting--
		located, err := rpc.As[*wire.Located](a)
		if err != nil {
			continue
		}
		s.prefer(located.Hints)
		r := c.believe(located, block, 0)
		if r == nil {
			continue
		}
		// It can now send bytes at the first asking, which saves a read a round trip.
		c.peers.Answered(a.From.ID, askedAt[a.From.ID], link.Now())
		if best == nil || r.Charter.Term >= best.Charter.Term {
			best = r
		}
		newer := known == nil || best.Charter.Term > known.Charter.Term
		if c.vouches(a.From.ID, located.Route, best) {
			vouched++
		}
		if (newer || vouched > c.genesis.Faults()) && !c.expired(link, best) {
			break
		}
	}
	if best == nil {
		return nil, fmt.Errorf("%w: none of %d nodes showed the way to the block's cohort", ErrRefused, len(s.asked))
	}
	return best, nil
}

// vouches reports whether a node that shows a route would know if r had a successor.
// A former member would not: it goes on showing the charter that unseated it.
func (c *Client) vouches(id proof.Key, shown *wire.Route, r *Route) bool {
	return shown.Charter.Term == r.Charter.Term && (r.Charter.Seat(id) >= 0 || c.verifier.Council().Seat(id) >= 0)
}

// answerTo passes over late answers to earlier requests, which are no reason to ask anyone else.
func answerTo(link rpc.Link, request wire.Message, until time.Time) (rpc.Answer, bool) {
	for {
		a, ok := link.Next(until)
		if !ok || a.Request == request {
			return a, ok
		}
	}
}

func (c *Client) locateRequest(block proof.BlockID) *wire.Locate {
	return &wire.Locate{Block: block, Successions: len(c.verifier.Successions())}
}

// believe returns the route in a reply, if it is genuine, for the block and after a term.
func (c *Client) believe(located *wire.Located, block proof.BlockID, after proof.Term) *Route {
	if c.verifier.Follow(located.Successions) != nil || located.Route == nil {
		return nil
	}
	if ch := &located.Route.Charter; ch.Term <= after || !ch.Prefix.Contains(block) {
		return nil
	}
	r, _ := c.Learn(located.Route)
	return r
}

// startingPoints returns the peers to start a search with. Starting at a point that
// depends on the block spreads searches over them.
func (c *Client) startingPoints(block proof.BlockID, known *Route) []proof.Contact {
	var peers []proof.Contact
	if c.hints != nil {
		peers = c.hints(block)
	}
	if len(peers) == 0 && known == nil {
		peers = c.routes.regionPeers.take(block, locateWidth)
	}
	for _, r := range []*Route{c.routes.last.Load(), known} {
		for i := 0; r != nil && i <= c.genesis.Faults(); i++ {
			peers = append(peers, r.Contact((i+int(block[31]))%len(r.Addrs)))
		}
	}
	return append(peers, rotate(c.genesis.Seeds, block)...)
}

func (c *Client) stewards(block proof.BlockID) []proof.Contact {
	var contacts []proof.Contact
	for _, s := range c.verifier.Council() {
		contacts = append(contacts, s.Contact)
	}
	return rotate(contacts, block)
}

func rotate(contacts []proof.Contact, block proof.BlockID) []proof.Contact {
	at := int(block[31]) % max(len(contacts), 1)
	return slices.Concat(contacts[at:], contacts[:at])
}

// A search is the order in which locate asks.
type search struct {
	queue      []proof.Contact
	lastResort []proof.Contact
	asked      []proof.Key
}

// prefer puts a few hints first. Taking only a few keeps a liar from using up the
// search, and taking none for a steward keeps it from giving that a false address.
func (s *search) prefer(hints []proof.Contact) {
	hints = slices.DeleteFunc(slices.Clone(hints), func(h proof.Contact) bool {
		return slices.Contains(s.asked, h.ID) || slices.ContainsFunc(s.lastResort, func(c proof.Contact) bool { return c.ID == h.ID })
	})
	s.queue = slices.Concat(hints[:min(len(hints), 4)], s.queue)
}

func (s *search) next() (proof.Contact, bool) {
	for !s.exhausted() {
		from := &s.queue
		if len(s.queue) == 0 || len(s.asked) >= maxLocateCalls {
			from = &s.lastResort
		}
		to := (*from)[0]
		*from = (*from)[1:]
		if !slices.Contains(s.asked, to.ID) {
			s.asked = append(s.asked, to.ID)
			return to, true
		}
	}
	return proof.Contact{}, false
}

func (s *search) exhausted() bool {
	return len(s.lastResort) == 0 && (len(s.queue) == 0 || len(s.asked) >= maxLocateCalls)
}
