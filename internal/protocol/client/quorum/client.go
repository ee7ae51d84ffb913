// Package quorum is a client's side of the protocol: it finds a block's cohort,
// reads from it and writes to it, believing nothing that is not proven.
//
// There is no leader, so the client drives every round. The package does no I/O
// of its own: each call runs on the [rpc.Link] that it is given.
package quorum

import (
	"errors"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/upload"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// The ways in which a call can fail.
var (
	ErrAbsent    = errors.New("no such block")
	ErrRefused   = errors.New("refused")
	ErrConflict  = errors.New("conflict")
	ErrUnknown   = errors.New("outcome unknown")
	ErrForbidden = errors.New("write not allowed")
)

// noRevision is ErrAbsent for a read by revision, which does not learn whether the block exists.
type noRevision struct{}

func (noRevision) Error() string { return "no such revision" }
func (noRevision) Unwrap() error { return ErrAbsent }

// ErrNoRevision is also ErrAbsent.
var ErrNoRevision error = noRevision{}

const (
	// callTimeout is a last resort. No call waits it out while t members work.
	callTimeout = 5 * time.Second
	// uploadTimeout is longer, because of the connections that share a slow line, one can starve for a while.
	uploadTimeout = 20 * time.Second
	// minPatience keeps a busy machine's hiccup from being taken for silence.
	minPatience = 30 * time.Millisecond
	// warmFor is how long after an answer a peer will send us bytes at the first asking, even without a pass.
	warmFor = 7 * time.Second
)

// A Client holds what calls have in common: routes, and what it has seen of peers.
// It is safe for concurrent use.
type Client struct {
	verifier  *proof.Verifier
	genesis   *proof.Genesis
	hints     func(proof.BlockID) []proof.Contact
	routes    *routes
	allowed   *recent.Map[author, struct{}] // given a permit, and not refused since
	line      upload.Line
	peers     *flow.Peers
	sizes     recentSizes
	advice    *recent.Map[proof.BlockID, recentAdvice]
	directory atomic.Pointer[Directory]
	searched  atomic.Int64
	nonces    nonces
	ofProxy   bool // it makes a [Proxy]'s reads
}

// NewClient returns a client that keeps up to maxRoutes routes, and a table of about as many peers.
// Hints, if not nil, names the peers to ask first for the way to a block.
func NewClient(v *proof.Verifier, maxRoutes int, hints func(proof.BlockID) []proof.Contact) *Client {
	c := &Client{verifier: v, genesis: v.Genesis(), hints: hints, peers: flow.NewPeers(max(maxRoutes, 4096))}
	c.routes = &routes{byPrefix: recent.New[proof.Prefix, *Route](maxRoutes)}
	c.advice = recent.New[proof.BlockID, recentAdvice](128)
	c.allowed = recent.New[author, struct{}](1024)
	return c
}

// A Directory returns the members of a block's cohort and its term, which is zero if it knows none. It may be out of date.
type Directory func(proof.BlockID) ([]proof.Contact, proof.Term)

// Consult has calls take d for a guide that answers at once.
func (c *Client) Consult(d Directory) { c.directory.Store(&d) }

// SearchedBytes returns how many have come in answer to searches that began with no route, which a directory would have shortened.
func (c *Client) SearchedBytes() int64 { return c.searched.Load() }

// Cohorts returns about how many the network has, by the longest prefix that the client has met.
func (c *Client) Cohorts() int { return 1 << bits.Len32(c.routes.lengths.Load()) >> 1 }

// Peers returns the client's table of peers.
func (c *Client) Peers() *flow.Peers { return c.peers }

// A call is one read or write. It follows its block's cohort from term to term.
type call struct {
	*Client
	link  rpc.Link
	block proof.BlockID
	route *Route

	turnedAway bool                  // by a busy cohort
	patient    bool                  // it has no deadline, and would rather wait for an overloaded cohort than be refused at once
	inLine     func(since time.Time) // if set, it is told of time that the call has spent behind others
	heldAt     time.Time             // when it was first held back, or inLine was last told
	search     *search               // for a newer route; nil until there is a reason to look for one
	parked     []rpc.Answer          // from leads that no charter seats yet

	absences absences

	setbacks  int // rounds that ended with members unheard
	following int // members being asked for a newer charter
}

// approach begins a call without waiting. If it has no route, or one that has not been seen to
// be current for a lease, it asks the way as well. So an old route costs no more than none.
func (c *Client) approach(link rpc.Link, block proof.BlockID, takesProxies bool) call {
	known := c.routes.get(block)
	if known == nil || c.expired(link, known) {
		known = noRoute
	}
	return c.begin(link, block, known, true, takesProxies)
}

func (c *Client) beginCall(link rpc.Link, block proof.BlockID, route *Route) call {
	return c.begin(link, block, route, false, false)
}

func (c *Client) begin(link rpc.Link, block proof.BlockID, route *Route, toRead, takesProxies bool) call {
	k := call{Client: c, link: link, block: block, route: route}
	if route == noRoute || k.now() >= route.usedAt().Add(c.genesis.Timing.Lease) {
		k.search = c.newSearch(link, block, route)
		k.search.request.ToRead, k.search.request.TakesProxies = toRead, takesProxies
		if d := c.directory.Load(); d != nil && toRead {
			k.search.follow((*d)(block))
		}
		// The stewards are no part of a mere check on a route.
		if k.search.lineUp(nil); route == noRoute || len(k.search.queue) > 0 {
			k.search.wave()
		}
		if route == noRoute {
			for _, guide := range c.routes.guides.distant() {
				k.search.askGuide(guide)
			}
		}
	}
	return k
}

// follow asks a member for the newer charter that it claims to know.
// Asking f+1 at a time is enough to reach an honest one.
func (c *call) follow(from proof.Contact, term proof.Term) {
	if term <= c.route.Charter.Term || c.following > c.genesis.Faults() {
		return
	}
	if c.search == nil {
		c.search = c.newSearch(c.link, c.block, c.route)
	}
	c.following++
	member := c.search.place(from)
	member.promised = term
	c.search.ask(member)
}

// followed reports whether an answer is the search's business, and takes the route in it if that is newer, or leads to more members.
// It parks the head of a lead until a charter seats that peer, so that a liar's inventions never reach a read.
func (c *call) followed(a rpc.Answer) bool {
	if c.search.take(a) {
		c.following = max(c.following-1, 0)
		if r := c.search.best; r.Charter.Term > c.route.Charter.Term && !c.expired(c.link, r) || c.search.correctsAddressIn(c.route) {
			c.route = r
		}
		return true
	}
	if a.Reply != nil {
		c.route.reach(a.From)
		c.search.reach(a.From)
	}
	if _, query := a.Request.(*wire.Query); query && c.search != nil && !c.admits(a) {
		c.parked = append(c.parked, a)
		return true
	}
	return c.takeLate(a)
}

// takeLate reports whether an answer is to a search that no longer waits for it. It still shows where a member is,
// and if that member is far away, it may be all that can undo the false address that liars have voted for.
func (c *call) takeLate(a rpc.Answer) bool {
	if !rpc.Is[*wire.Locate](a.Request) {
		return false
	}
	if seat := c.route.Charter.Seat(a.From.ID); a.Err == nil && seat >= 0 &&
		(!c.route.hasReached(c.route.Contact(seat)) || c.route.seatAt(a.From) < 0 && c.absences.excuse(a.From.ID)) {
		addrs := slices.Clone(c.route.Addrs)
		addrs[seat] = a.From.Addrs
		c.route = c.readdress(c.route, addrs)
		c.route.reach(a.From)
		c.search.reach(a.From)
	}
	return true
}

// Absences are the members that a write has failed to reach where they used to answer. Each may be moved by one late answer.
// A new address ends the round that is under way, so liars who could do that again and again would stop a write.
type absences map[proof.Key]bool // true once it has been moved

func (as *absences) note(member proof.Key) {
	if *as == nil {
		*as = make(absences)
	}
	if _, noted := (*as)[member]; !noted {
		(*as)[member] = false
	}
}

// excuse reports whether a member may be moved, and counts that as done.
func (as absences) excuse(member proof.Key) bool {
	moved, noted := as[member]
	if noted {
		as[member] = true
	}
	return noted && !moved
}

// sleep waits for d, and discards all answers but those that show where a member is.
func (c *call) sleep(d time.Duration) error {
	for until := c.link.Now().Add(d); ; {
		a, ok := c.link.Next(until)
		if !ok {
			return c.link.Err()
		}
		c.takeLate(a)
	}
}

// admits reports whether an answer is from a peer that some verified charter seats.
func (c *call) admits(a rpc.Answer) bool {
	seats := func(r *Route) bool { return r.Charter.Seat(a.From.ID) >= 0 }
	return c.route != noRoute && (seats(c.route) || slices.ContainsFunc(c.search.seated, seats)) // another call may have found the route
}

// unparked returns the parked answers that may now be taken.
func (c *call) unparked() (answers []rpc.Answer) {
	c.parked = slices.DeleteFunc(c.parked, func(a rpc.Answer) bool {
		admitted := c.admits(a)
		if admitted {
			answers = append(answers, a)
		}
		return admitted
	})
	return answers
}

// takeLeads returns the peers that the search has heard of since the last call, and that are worth a query, as each guide named them.
func (c *call) takeLeads() (leads [][]proof.Contact) {
	if c.search != nil {
		leads, c.search.leads = c.search.leads, nil
	}
	return leads
}

// settle finds a call a route when its search has shown none that is current. It takes one that has expired, if that is all there is.
func (c *call) settle() (err error) {
	known := c.routes.get(c.block)
	if known == nil {
		return c.search.failure()
	}
	c.route = known
	c.relocate()
	return nil
}

// relocate looks beyond the cohort for a newer route, or for new addresses. It returns the search, which may have answers still to come.
func (c *call) relocate() *search { return c.relocateBy(c.prepareSearch(c.link, c.block, c.route)) }

// checkAddresses is relocate for a call whose route may well be right. Liars can bring it
// about again and again, so it does not wait as long for a member as that has taught it to.
func (c *call) checkAddresses() {
	s := c.prepareSearch(c.link, c.block, c.route)
	s.disputeLimit = longestPause
	c.relocateBy(s)
}

func (c *call) relocateBy(s *search) *search {
	if r, err := s.run(); err == nil && r.Charter.Term >= c.route.Charter.Term {
		c.route = r
	}
	c.search, c.parked, c.following = nil, nil, 0
	return s
}

// longestPause is the longest round trip with one packet lost. To wait for longer would save the members little.
const longestPause = 500 * time.Millisecond

// pause is exponential backoff, from a unit that the last round has measured. Salt spreads out rivals.
func (c *call) pause(attempt int, unit time.Duration, salt byte) error {
	c.following = 0
	return c.sleep(spread(min(max(unit, time.Millisecond)<<min(attempt, 10), longestPause), salt))
}

// spread returns from a half to one and a half times d.
func spread(d time.Duration, salt byte) time.Duration { return d/2 + d*time.Duration(salt)/256 }

// leastPatience doubles with each setback, or a member that is needed but far
// away would be given up on every time.
func (c *call) leastPatience() time.Duration { return minPatience << min(c.setbacks, 7) }

func (c *call) now() proof.Time { return proof.At(c.link.Now()) }
