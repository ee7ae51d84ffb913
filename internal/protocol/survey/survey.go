// Package survey asks a network how it is doing: who holds a block, what has
// gone wrong, how much repair is left, and why a call has failed. [Judge] turns
// the answers into one verdict.
//
// Only [Finder.Where] rests on proofs. The rest is the word of peers and
// stewards, weighed so that no single liar decides the result. It informs
// people, and nothing in the protocol depends on it.
package survey

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// askTimeout is how long one node has to answer one question.
	askTimeout = 3 * time.Second
	// maxAsking bounds the questions that are out at once.
	maxAsking = 64
)

// A Surveyor is safe for concurrent use, with a link for each call.
type Surveyor struct {
	Verifier *proof.Verifier
	Routes   *quorum.Client
	// Unsaved says that the last write by this program has just failed. Members that answer a survey may still be of no use to it.
	Unsaved bool
}

// Coverage says how much of the network a survey has heard.
type Coverage struct {
	Asked      int  `json:"asked"`      // peers
	Unanswered int  `json:"unanswered"` // of those
	Ledger     bool `json:"ledger"`     // so many stewards answered that one of them is honest
}

// poll puts one request to every node, and passes on the answers as they come.
// It stops early if the link ends.
func poll(link rpc.Link, nodes []proof.Contact, request wire.Message, take func(rpc.Answer)) {
	pollWhile(link, nodes, request, take, func() bool { return false })
}

// pollWhile is poll, but goes on waiting for replies whose bytes are still moving for as long as patient says so.
func pollWhile(link rpc.Link, nodes []proof.Contact, request wire.Message, take func(rpc.Answer), patient func() bool) {
	for waiting := 0; waiting > 0 || len(nodes) > 0; {
		for ; waiting < maxAsking && len(nodes) > 0; nodes = nodes[1:] {
			link.Ask(nodes[0], request, askTimeout)
			waiting++
		}
		a, ok := link.Next(link.Now().Add(2 * askTimeout))
		if !ok && (link.Err() != nil || link.Waiting() == 0 || !patient()) {
			return
		}
		if a.Request == request {
			waiting--
			take(a)
		}
	}
}

// everyone returns each peer that the ledger counts on, and where they sit. With the
// ledger out of reach it returns each that can be found without it, and no seating.
func (s Surveyor) everyone(link rpc.Link, l *ledger) ([]proof.Contact, seating) {
	if l != nil {
		if peers, seats := l.roster(link); len(peers) > 0 {
			return peers, seats
		}
	}
	return s.seated(link), nil
}

// pollPeers passes on the reply of each peer.
func pollPeers[R wire.Message](link rpc.Link, l *ledger, peers []proof.Contact, request wire.Message, take func(proof.Key, R)) Coverage {
	c := Coverage{Asked: len(peers), Unanswered: len(peers), Ledger: l != nil}
	poll(link, peers, request, func(a rpc.Answer) {
		if reply, err := rpc.As[R](a); err == nil {
			c.Unanswered--
			take(a.From.ID, reply)
		}
	})
	return c
}

// seated returns the members of as many cohorts as peers show the way to in a
// short while, and of those known already. It asks even about those, since their members may have moved.
func (s Surveyor) seated(link rpc.Link) []proof.Contact {
	until := link.Now().Add(askTimeout / 2)
	var peers []proof.Contact
	for at, more := (proof.BlockID{}), true; more && link.Now().Before(until); {
		route, err := s.Routes.Refresh(link, at, nil)
		if err != nil {
			break
		}
		peers = append(peers, route.Contacts()...)
		at, more = route.Charter.Prefix.Next()
	}
	return members(nil, append(peers, members(s.knownRoutes(), s.Verifier.Genesis().Seeds)...))
}

// members returns those who sit in any of routes, and others, each once.
func members(routes []*quorum.Route, others []proof.Contact) (peers []proof.Contact) {
	for _, route := range routes {
		peers = append(peers, route.Contacts()...)
	}
	peers = append(peers, others...)
	slices.SortStableFunc(peers, func(a, b proof.Contact) int { return a.ID.Compare(b.ID) })
	return slices.CompactFunc(peers, func(a, b proof.Contact) bool { return a.ID == b.ID })
}

// knownRoutes returns the routes at hand, newest first.
func (s Surveyor) knownRoutes() []*quorum.Route {
	routes := s.Routes.Routes(maxPeers)
	slices.SortFunc(routes, func(a, b *quorum.Route) int { return cmp.Compare(b.Charter.Term, a.Charter.Term) })
	return routes
}

// attested returns the highest value that one of the honest claims reaches, when up to
// the given number are lies. It is zero if all of them could be. It sorts the claims.
func attested[T cmp.Ordered](claims []T, liars int) (value T) {
	if len(claims) <= liars {
		return value
	}
	slices.Sort(claims)
	return claims[len(claims)-1-liars]
}

// median returns the middle one of some values, which it sorts.
func median[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
