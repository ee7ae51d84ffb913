// Package survey asks a network how it is doing: who holds a block, what has
// gone wrong, how much repair is left, and why a call has failed. [Judge] turns
// the answers into one verdict.
//
// [Finder.Where] rests on proofs, as do the reads that check reports of damage. The rest
// is the word of peers and stewards, weighed so that no single liar decides the result. It informs
// people, and nothing in the protocol depends on it.
package survey

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// maxCohorts is twice those of 40,000 peers.
	maxCohorts = 1 << 17
	// The directory is sought among the members of sourceCohorts, since the first may be the one that is dead.
	sourceCohorts = 3
	// How long a glance and a full survey look for cohorts, one after another, when the stewards are out of reach.
	shortWalk, longWalk = askTimeout / 2, 10 * askTimeout
)

// A Surveyor is safe for concurrent use, with a link for each call.
type Surveyor struct {
	Verifier *proof.Verifier
	Routes   *quorum.Client
	Secret   proof.Hash // picks the samples, so members must not be able to guess it
	// Unsaved says that the last write by this program has just failed. Members that answer a survey may still be of no use to it.
	Unsaved bool
	// Progress, if set, is told how many questions to peers have ended, and how many there are so far. It is called every few
	// seconds at least, but only by the steps that bound their own time, so a survey that keeps calling it will end.
	Progress func(done, total int)
}

func (s Surveyor) progress(done, total int) {
	if s.Progress != nil {
		s.Progress(done, total)
	}
}

// Coverage says how much of the network a survey has heard.
type Coverage struct {
	Asked      int  `json:"asked"`      // peers
	Unanswered int  `json:"unanswered"` // of those
	Ledger     bool `json:"ledger"`     // so many stewards answered that one of them is honest
	// Unread says that the ledger keeps findings, and that too few stewards listed them.
	Unread bool `json:"ledger_findings_unread,omitempty"`
}

// everyone returns each peer that the ledger counts on, and where they sit. With the ledger out
// of reach it returns the cohorts that peers show the way to within walk, and those known already.
// It takes the rest from the directory, which a full survey also prefers to older routes that it only remembers.
// A glance takes it only if it has met a cohort that nobody shows, and gives up on a long one.
func (s Surveyor) everyone(link rpc.Link, l *ledger, walk time.Duration) roll {
	if l != nil {
		if r := l.roster(link); len(r.peers) > 0 {
			return r
		}
	}
	routes, remembered, broken := s.charters(link, walk)
	seeds := s.Verifier.Genesis().Seeds
	r := roll{peers: members(routes, seeds), seats: sample(routes).seating(), remembered: remembered}
	if r.seats.coversAll() && (walk < longWalk || len(remembered) == 0) || walk < longWalk && !broken {
		return r
	} else if walk < longWalk {
		link = s.within(link, walk)
	}
	if replica := s.directory(link, members(routes[:min(len(routes), sourceCohorts)], seeds)); replica != nil {
		r = listedIn(replica, routes)
		r.peers = members(nil, append(r.peers, seeds...))
	}
	return r
}

// charters returns the newest signed charter that it can find of each cohort, in order of prefix. It asks even about those
// that are known, since their members may have moved. One that has expired counts only if nobody shows a newer.
// Remembered has those that it had no time to ask about, or heard too little of. Broken says that it stopped at a cohort that nobody showed.
func (s Surveyor) charters(link rpc.Link, walk time.Duration) (found, remembered []*quorum.Route, broken bool) {
	began, until := link.Now(), link.Now().Add(walk)
	var walked []proof.Prefix
	for at, more := (proof.BlockID{}), true; more && link.Now().Before(until); {
		route, err := s.Routes.Refresh(s.within(link, walk), at, nil)
		if broken = err != nil; broken {
			break
		}
		walked = append(walked, route.Charter.Prefix)
		at, more = route.Charter.Prefix.Next()
	}
	taken, above := make(map[proof.Prefix]bool), make(map[proof.Prefix]bool)
	for _, route := range s.knownRoutes() {
		prefix := route.Charter.Prefix
		replaced := above[prefix]
		for length := range prefix.Len + 1 {
			replaced = replaced || taken[prefix.Truncate(length)]
		}
		if replaced || route.Charter.Expires <= s.Verifier.Now(proof.At(link.Now())) && !slices.Contains(walked, prefix) {
			continue
		}
		found, taken[prefix] = append(found, route), true
		if !slices.Contains(walked, prefix) || !route.CheckedSince(began) {
			remembered = append(remembered, route)
		}
		for length := range prefix.Len {
			above[prefix.Truncate(length)] = true
		}
	}
	slices.SortFunc(found, func(a, b *quorum.Route) int { return a.Charter.Prefix.Compare(b.Charter.Prefix) })
	return found, remembered, broken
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
	routes := s.Routes.Routes(maxCohorts)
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
