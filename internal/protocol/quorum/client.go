// Package quorum is a client's side of the protocol: it finds a block's cohort,
// reads from it and writes to it, believing nothing that is not proven.
//
// There is no leader, so the client drives every round. The package does no I/O
// of its own: each call runs on the [rpc.Link] that it is given.
package quorum

import (
	"errors"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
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
	// warmFor is how long after an answer a peer will send us bytes at the first asking.
	warmFor = 7 * time.Second
)

// A Client holds what calls have in common: routes, and what it has seen of peers.
// It is safe for concurrent use.
type Client struct {
	verifier *proof.Verifier
	genesis  *proof.Genesis
	hints    func(proof.BlockID) []proof.Contact
	routes   *routes
	allowed  *recent.Map[author, struct{}] // given a permit, and not refused since
	peers    *flow.Peers
}

// NewClient returns a client that keeps up to maxRoutes routes, and a table of about as many peers.
// Hints, if not nil, names the peers to ask first for the way to a block.
func NewClient(v *proof.Verifier, maxRoutes int, hints func(proof.BlockID) []proof.Contact) *Client {
	c := &Client{verifier: v, genesis: v.Genesis(), hints: hints, peers: flow.NewPeers(max(maxRoutes, 4096))}
	c.routes = &routes{byPrefix: recent.New[proof.Prefix, *Route](maxRoutes)}
	c.allowed = recent.New[author, struct{}](1024)
	return c
}

// ShareRoutes makes c use other's routes in place of its own, and its sense of how far away
// peers are in general. Those are what a client keeps between runs. Call it before any other method.
func (c *Client) ShareRoutes(other *Client) {
	c.routes, c.peers.Anyone = other.routes, other.peers.Anyone
}

// Peers returns the client's table of peers.
func (c *Client) Peers() *flow.Peers { return c.peers }

// A call is one read or write. It follows its block's cohort from term to term.
type call struct {
	*Client
	link  rpc.Link
	block proof.BlockID
	route *Route

	setbacks  int        // rounds that ended with members unheard
	following int        // members being asked for a newer charter
	outgrown  proof.Term // than this
}

// follow asks a member for the newer charter that it claims to know.
// Asking f+1 at a time is enough to reach an honest one.
func (c *call) follow(from proof.Contact, term proof.Term) {
	if term > c.route.Charter.Term && c.following <= c.genesis.Faults() {
		c.following, c.outgrown = c.following+1, c.route.Charter.Term
		c.link.Ask(from, c.locateRequest(c.block), callTimeout)
	}
}

// followed reports whether a is an answer to follow, and takes the route in it if
// that is newer. A liar can have itself asked at will, and must not get to change
// the addresses of a route that works.
func (c *call) followed(a rpc.Answer) bool {
	if _, ok := a.Request.(*wire.Locate); !ok {
		return false
	}
	c.following = max(c.following-1, 0)
	if located, err := rpc.As[*wire.Located](a); err == nil {
		if r := c.believe(located, c.block, c.outgrown); r != nil && r.Charter.Term > c.route.Charter.Term {
			c.route = r
		}
	}
	return true
}

// relocate looks beyond the cohort for a newer route, or for new addresses.
func (c *call) relocate() {
	if r, err := c.locate(c.link, c.block, c.route); err == nil && r.Charter.Term >= c.route.Charter.Term {
		c.route = r
	}
	c.following = 0
}

// pause waits before another attempt, longer each time. Salt spreads out rivals.
func (c *call) pause(attempt int, unit time.Duration, salt byte) error {
	c.following = 0
	return rpc.Sleep(c.link, spread(min(unit<<min(attempt, 10), 500*time.Millisecond), salt))
}

// spread returns from a half to one and a half times d.
func spread(d time.Duration, salt byte) time.Duration { return d/2 + d*time.Duration(salt)/256 }

// leastPatience doubles with each setback, or a member that is needed but far
// away would be given up on every time.
func (c *call) leastPatience() time.Duration { return minPatience << min(c.setbacks, 7) }

func (c *call) now() proof.Time { return proof.At(c.link.Now()) }
