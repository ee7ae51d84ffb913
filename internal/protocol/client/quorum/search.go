package quorum

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// searchWidth is how many peers are asked the way at once. In a storm a fifth of all peers are
	// dead or lying, and all of five are so for one search in 3,000, which is beyond even p99.9.
	searchWidth = 5
	// guideWaves are enough for a search that peers are answering: the first, and two of twice the width.
	// The stewards are asked only after those, unless there is nobody else to ask.
	guideWaves = 3
	// longestLull bounds the wait between two waves, and mostWaves their number, so that a search gets through everybody within ten seconds.
	// So many waves of the usual width take in all that a client remembers. A genesis can name more, and then they are wider.
	longestLull, mostWaves = time.Second, 11
)

// A search finds the route to one block. It asks several guides at once, each of which has the whole
// directory, and asks every member that any of them names for the charter. It believes only that.
// If they do not show the way in time it asks twice as many, and then as many again.
//
// Guides that are late look like guides that have gone, and whatever makes them late does so for all readers at once.
// So a search that hears too few asks ever more seldom, and one that has heard enough does not go on to all that it knows.
//
// It does no waiting of its own, so that a read can run beside it and share its round trips.
type search struct {
	*Client
	link    rpc.Link
	block   proof.BlockID
	request *wire.Locate

	known  *Route // at the start, or noRoute
	best   *Route
	seated []*Route          // all that have been best
	leads  [][]proof.Contact // who each guide says the members are, for the caller to take
	tips   []tip             // and what each advises

	queue     []proof.Contact // the guides that have yet to be asked
	silent    []proof.Contact // and those that have been passed over
	waves     int
	exhausted bool      // the last wave found nobody to ask
	askedAt   time.Time // of the latest request
	waiting   int
	places    []*place
	voters    []proof.Key

	disputeLimit time.Duration // if set, the longest wait for a member that is said to be in two places

	vouched  int  // how many have shown best who would know of a successor
	borneOut bool // more than f have named its members as it does
}

// A place is one peer at one set of addresses.
type place struct {
	proof.Contact
	votes    int // how many have said that it is there
	guide    bool
	askedAt  time.Time
	waiting  bool // for its answer
	answered bool
	promised proof.Term      // the term whose charter it is being asked for, if any
	named    []proof.Contact // whom it has said the members are
}

func (c *Client) newSearch(link rpc.Link, block proof.BlockID, known *Route) *search {
	s := &search{Client: c, link: link, block: block, known: known, best: known, seated: []*Route{known}}
	s.request = &wire.Locate{Block: block, Successions: len(c.verifier.Successions())}
	for _, member := range known.Contacts() {
		s.place(member).votes++
	}
	return s
}

func (s *search) place(peer proof.Contact) *place {
	for _, p := range s.places {
		if same(p.Contact, peer) {
			return p
		}
	}
	s.places = append(s.places, &place{Contact: peer})
	return s.places[len(s.places)-1]
}

// guides returns the near peers that the client has met, the best first. The known route's members are not among them.
func (s *search) guides() []proof.Contact {
	return slices.DeleteFunc(s.routes.guides.nearest(s.peers), func(g proof.Contact) bool { return s.known.Charter.Seat(g.ID) >= 0 })
}

// lineUp sets the order in which to ask. Members go first, as many as must vouch for the known route.
func (s *search) lineUp(members []proof.Contact) {
	if s.hints != nil {
		s.queue = s.hints(s.block)
	}
	near := s.guides()
	m, n := min(len(members), s.genesis.Faults()+1), min(len(near), searchWidth)
	s.queue = slices.Concat(s.queue, members[:m], near[:n], members[m:], rotate(s.genesis.Seeds, s.block), near[n:])
}

// wave asks more guides, and reports whether there were any left. The stewards and
// those who have been silent come last, so that they are off the path of any call that others can serve.
func (s *search) wave() bool {
	before, width := s.waiting, searchWidth<<min(s.waves, 1)
	if left := max(mostWaves-s.waves, 1); s.waves >= guideWaves {
		width = max(width, (len(s.queue)+left-1)/left)
		if s.heardEnough() {
			width = 0
		}
	}
	for ; len(s.queue) > 0 && s.waiting < before+width; s.queue = s.queue[1:] {
		if s.peers.Get(s.queue[0].ID).Silent {
			s.silent = append(s.silent, s.queue[0])
		} else {
			s.askGuide(s.queue[0])
		}
	}
	if s.waves++; s.waves > guideWaves || s.waiting == before {
		for _, steward := range s.verifier.Council() {
			s.askGuide(steward.Contact)
		}
		for _, peer := range s.silent {
			s.askGuide(peer)
		}
	}
	return s.waiting > before
}

func (s *search) askGuide(peer proof.Contact) {
	p := s.place(peer)
	if p.guide = true; p.askedAt.IsZero() {
		s.routes.guides.asked(p.ID)
		s.ask(p)
	}
}

func (s *search) ask(p *place) {
	s.waiting, p.waiting = s.waiting+1, true
	s.askedAt, p.askedAt = s.link.Now(), s.link.Now()
	s.link.Ask(p.Contact, s.request, callTimeout)
}

// heardEnough reports whether there is a route, and more have named its members than a cohort can have liars.
func (s *search) heardEnough() bool { return s.best != noRoute && len(s.voters) > s.genesis.Faults() }

// overdue returns when those who have been asked have had long enough.
func (s *search) overdue() time.Time {
	patience := s.peers.Patience(flow.Peer{})
	if s.waves > 1 && len(s.queue) > 0 && !s.heardEnough() {
		patience = max(patience, min(patience<<min(s.waves-1, 8), longestLull))
	}
	return s.askedAt.Add(patience)
}

// widen sends another wave if that is due. It returns when to call it again, or zero if
// everybody has been asked and nobody is worth waiting for. With no route at all, anybody is.
func (s *search) widen() (wake time.Time) {
	now := s.link.Now()
	if s.waiting > 0 && now.Before(s.overdue()) {
		return s.overdue()
	}
	// It may be the client's own line that is slow, so to ask more while some are still to answer is a retry like any other.
	if s.waiting > 0 && !s.exhausted {
		if wait := s.peers.Spend(now, flow.NoGuide, 1); wait > 0 {
			return now.Add(wait)
		}
	}
	if s.exhausted = !s.wave(); !s.exhausted {
		return s.overdue()
	}
	if s.waiting > 0 && s.best == noRoute {
		return now.Add(callTimeout) // the requests time out by themselves
	}
	return time.Time{}
}

// pursue is widen for a call that has work of its own, and says whether that has yet to hear from any honest member.
// Once a route is borne out it asks nobody new, and waits only for those who are said to have a newer charter.
func (s *search) pursue(unheard bool) (wake time.Time) {
	if s == nil {
		return wake
	}
	if s.best == noRoute || unheard && s.waves > 0 && !s.borneOut {
		return s.widen()
	}
	for _, p := range s.places {
		if until := p.askedAt.Add(s.peers.Patience(flow.Peer{})); p.promised > s.best.Charter.Term && until.After(s.link.Now()) {
			wake = gather.Sooner(wake, until)
		}
	}
	return wake
}

// settled reports whether the search has a route that has not expired, and that is vouched for by so many that
// one of them is honest. That one has given the members' true addresses, whatever the first to show the charter gave.
func (s *search) settled() bool { return s.vouched > s.genesis.Faults() && !s.expired(s.link, s.best) }

// disputedUntil returns how long to wait for the members that are said to be in two places and have answered at neither, or zero.
func (s *search) disputedUntil() (until time.Time) {
	for _, p := range s.places {
		elsewhere := func(o *place) bool { return o != p && o.ID == p.ID }
		patience := s.peers.Patience(s.peers.Get(p.ID))
		end := p.askedAt.Add(min(patience, cmp.Or(s.disputeLimit, patience)))
		if p.waiting && end.After(s.link.Now()) && s.best.Charter.Seat(p.ID) >= 0 && slices.ContainsFunc(s.places, elsewhere) && !s.hasFound(p.ID) {
			until = gather.Sooner(until, end)
		}
	}
	return until
}

// hasFound reports whether a peer has answered anywhere.
func (s *search) hasFound(id proof.Key) bool {
	return slices.ContainsFunc(s.places, func(p *place) bool { return p.ID == id && p.answered })
}

// run waits until the search is settled, or has nobody left to ask. Other answers only show it where members are.
func (s *search) run() (*Route, error) {
	for linedUp := s.known.Charter.Term; s.link.Err() == nil; {
		if s.best.Charter.Term > linedUp { // its members are the ones to vouch for it
			linedUp, s.queue = s.best.Charter.Term, append(s.best.Contacts(), s.queue...)
		}
		wake := s.disputedUntil()
		if !s.settled() {
			wake = gather.Sooner(wake, s.widen())
		}
		if wake.IsZero() {
			break
		}
		if a, ok := s.link.Next(wake); ok && !s.take(a) && a.Err == nil {
			s.reach(a.From)
		}
	}
	if s.best == noRoute {
		return nil, s.failure()
	}
	return s.best, nil
}

func (s *search) failure() error {
	return fmt.Errorf("%w: none of %d nodes showed the way to the block's cohort", ErrRefused, len(s.places))
}

// take reports whether an answer is for the search, and learns what it can from it.
func (s *search) take(a rpc.Answer) bool {
	if s == nil || a.Request != s.request {
		return false
	}
	from := s.place(a.From)
	s.waiting, from.waiting, from.promised = s.waiting-1, false, 0
	located, err := rpc.As[*wire.Located](a)
	if err != nil || s.verifier.Follow(located.Successions) != nil {
		return true
	}
	if !from.answered {
		s.peers.Answered(from.ID, from.askedAt, s.link.Now())
	}
	from.answered = true

	members, term := located.Hints, located.Term
	if shown := located.Route; shown != nil && s.believe(shown) {
		if term <= shown.Charter.Term { // or else it says that there is a newer
			members, term = shown.Contacts(), shown.Charter.Term
		}
		if term == s.best.Charter.Term && !slices.Contains(s.voters, from.ID) && s.wouldKnow(from.ID) {
			s.vouched++
		}
	}
	// Identities are free, so only those that we chose or the stewards seated have a voice, and each has one.
	if (from.guide || s.wouldKnow(from.ID)) && !slices.Contains(s.voters, from.ID) && len(members) > 0 {
		s.voters, from.named = append(s.voters, from.ID), members[:min(len(members), s.genesis.CohortSize)]
		s.follow(from.named, term)
		if located.Advice.Size > 0 || len(located.Advice.Holders) > 0 {
			s.tips = append(s.tips, tip{from.ID, located.Advice})
		}
	}
	if s.best != noRoute {
		s.weighAddresses()
		s.rateGuides()
		if term == s.best.Charter.Term && (s.borneOut || s.vouched > s.genesis.Faults()) {
			s.best.checkedAt.Store(int64(proof.At(s.link.Now())))
		}
	}
	return true
}

// believe reports whether a route is for the block and as new as any seen, and takes it if it is newer and genuine.
func (s *search) believe(shown *wire.Route) bool {
	ch := &shown.Charter
	if ch.Term < s.best.Charter.Term || !ch.Prefix.Contains(s.block) {
		return false
	}
	if ch.Term == s.best.Charter.Term && s.best.changes == len(s.verifier.Successions()) {
		return ch.Hash() == s.best.hash
	}
	r, err := s.Learn(shown)
	if err != nil {
		return false
	}
	if r.Charter.Term > s.best.Charter.Term {
		s.vouched, s.voters = 0, nil
	}
	s.best, s.seated = r, append(s.seated, r)
	return true
}

// wouldKnow reports whether a node would know if the best route had a successor.
// A former member would not: it goes on showing the charter that unseated it.
func (s *search) wouldKnow(id proof.Key) bool {
	return s.best.Charter.Seat(id) >= 0 || s.verifier.Council().Seat(id) >= 0
}

// follow takes somebody's word on who the members are in a term. It asks
// those who could show a newer charter than we have, or be at a better address.
func (s *search) follow(members []proof.Contact, term proof.Term) {
	var leads []proof.Contact
	for i, member := range members {
		if slices.ContainsFunc(members[:i], func(o proof.Contact) bool { return o.ID == member.ID }) {
			continue // one voice is one vote
		}
		p := s.place(member)
		if p.votes++; term > s.best.Charter.Term {
			leads = append(leads, member)
			if p.askedAt.IsZero() {
				p.promised = term
			}
			s.askOnce(p)
		} else if s.best.Charter.Seat(member.ID) >= 0 {
			leads = append(leads, member)
		}
		// A member that is said to be in two places settles the matter by answering at one.
		for _, other := range s.places {
			if other != p && other.ID == p.ID {
				s.askOnce(other)
				s.askOnce(p)
			}
		}
	}
	s.leads = append(s.leads, leads)
}

func (s *search) askOnce(p *place) {
	if p.askedAt.IsZero() {
		s.ask(p)
	}
}

// rateGuides gives credit to those whose word would have led to t members, and takes it from the others.
func (s *search) rateGuides() {
	agreed := 0
	for _, p := range s.places {
		right := 0
		for i := range s.best.Addrs {
			if member := s.best.Contact(i); slices.ContainsFunc(p.named, func(c proof.Contact) bool { return same(c, member) }) {
				right++
			}
		}
		if p.named != nil {
			s.routes.guides.rate(p.ID, right >= s.genesis.Threshold)
			if right >= s.genesis.Threshold {
				agreed++
			}
		}
	}
	s.borneOut = agreed > s.genesis.Faults()
}

func same(a, b proof.Contact) bool { return a.ID == b.ID && slices.Equal(a.Addrs, b.Addrs) }

// reach takes note that a peer has answered some other request than the search's, which shows where it is just as well.
func (s *search) reach(peer proof.Contact) {
	if s == nil {
		return
	}
	known := slices.ContainsFunc(s.places, func(p *place) bool { return same(p.Contact, peer) })
	if (known || s.best.Charter.Seat(peer.ID) >= 0) && !s.place(peer).answered {
		s.place(peer).answered = true
		s.weighAddresses()
	}
}

// weighAddresses gives the best route the likeliest addresses, and notes which of those have been shown to be right.
func (s *search) weighAddresses() {
	if s.best == noRoute {
		return
	}
	s.best = s.readdress(s.best, s.likeliest())
	for _, p := range s.places {
		if p.answered || s.known.hasReached(p.Contact) {
			s.best.reach(p.Contact)
		}
	}
}

// correctsAddressIn reports whether a member that has not answered where r has it has been found elsewhere.
func (s *search) correctsAddressIn(r *Route) bool {
	return s.best.hash == r.hash && slices.ContainsFunc(s.places, func(p *place) bool {
		return p.answered && s.best.seatAt(p.Contact) >= 0 && r.seatAt(p.Contact) < 0
	})
}

// likeliest returns the addresses of the best route's members. Nobody's word proves an address, so for each it takes those at which the member
// has just answered, or else those at which it has answered before, or else those that most have given, or else the first given.
func (s *search) likeliest() wire.MemberAddrs {
	weight := func(p *place) int {
		switch {
		case p.answered:
			return math.MaxInt
		case s.known.hasReached(p.Contact) || s.best.hasReached(p.Contact):
			return math.MaxInt - 1
		}
		return p.votes
	}
	addrs := slices.Clone(s.best.Addrs)
	for i, member := range s.best.Charter.Members {
		most := 0
		for _, p := range s.places {
			if p.ID == member.ID && weight(p) > most {
				addrs[i], most = p.Addrs, weight(p)
			}
		}
	}
	return addrs
}

// rotate starts a list at a point that depends on the block, which spreads searches over it.
func rotate(contacts []proof.Contact, block proof.BlockID) []proof.Contact {
	at := int(block[31]) % max(len(contacts), 1)
	return slices.Concat(contacts[at:], contacts[:at])
}
