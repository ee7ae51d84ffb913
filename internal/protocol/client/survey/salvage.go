package survey

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Salvage is every revision of one collection that the peers can prove, but for those that have been pruned. It needs no stewards.
// Nothing that was saved is left out of it, unless it lists a cohort as unsure or as having a gap, or the network is writable.
type Salvage struct {
	// Blocks has the revisions of each block, oldest first, so that the last is the one that a read would return.
	Blocks [][]*Remnant
	// Unsure lists the cohorts that could not show that they have listed all that they saved.
	Unsure []Doubt
	// Gaps lists the cohorts that have lost terms, in which any block of theirs may have been written.
	Gaps []Doubt
	// Writable says why the network may have saved more during the listing, or may yet. It is nil only if the collection was frozen before that.
	Writable error

	freeze freezeState
}

// A Doubt says why a cohort may have saved more than was found.
type Doubt struct {
	Cohort proof.Prefix
	Reason error
	// Handover says that t members have listed all that they were given, and cannot show that their last handover ended.
	Handover bool
	// Restarts says that t members have listed all that they have, but too few of them are known to have been neither restored
	// nor replaced while they were off. If Handover or Restarts is set, there is no doubt but those that they name.
	Restarts bool
}

// A Remnant is a proven revision, and the peers that have shown it.
// It is undated only if too few members could say whether its term had been closed.
type Remnant struct {
	proof.Verified
	Gap bool // its cohort has lost terms, which may have held a later write or an order to prune
	// Unsaved says that t members vouch that they never had it, so its write was cut short. A liar can show such a proof for ever.
	Unsaved bool
	// Unsure is the entry in [Salvage.Unsure] for its cohort, or nil. With one, a later write or an order to prune may be missing.
	Unsure *Doubt

	holders []proof.Contact
	cohort  *quorum.Route // nil if it was not found
}

// Salvage asks the members of every cohort for all that they have of a collection.
// It takes as long as they have more to show, so the link should have no deadline.
func (s Surveyor) Salvage(link rpc.Link, collection proof.Key) (*Salvage, error) {
	salvage, inv, err := s.takeInventory(link, collection)
	if err == nil && s.followLists(link, inv) {
		salvage, inv, err = s.takeInventory(link, collection)
	}
	if err != nil {
		return nil, err
	}
	routes := inv.routes
	still := callRoll(link, routes) // a member may have restarted during its list
	if link.Err() != nil {
		return nil, link.Err()
	}
	maps.DeleteFunc(inv.judged, func(peer proof.Key, _ bool) bool { return !still[peer] })
	salvage.freeze, salvage.Writable = inv.frozen(salvage.Unsure)
	for _, route := range routes {
		ch := &route.Charter.Charter
		if doubt := inv.doubt(ch); doubt != nil {
			salvage.Unsure = append(salvage.Unsure, *doubt)
		}
		if ch.Gap != (proof.Gap{}) {
			salvage.Gaps = append(salvage.Gaps, Doubt{Cohort: ch.Prefix, Reason: quorum.GapError(ch)})
		}
	}
	salvage.Blocks = histories(inv.found, routes)
	if s.date(link, salvage.Blocks); link.Err() != nil {
		return nil, link.Err()
	}
	for _, history := range salvage.Blocks {
		unsure, _ := salvage.Doubts(history[0].Ref().Block)
		for _, r := range history {
			r.Unsaved, r.Unsure = inv.neverSaved(r), unsure
		}
	}
	return salvage, nil
}

// takeInventory finds the cohorts, and has their members list a collection. The salvage has only the cohorts that were not found.
func (s Surveyor) takeInventory(link rpc.Link, collection proof.Key) (*Salvage, *inventory, error) {
	salvage := new(Salvage)
	routes, err := s.everyCohort(link, salvage)
	if err == nil && s.findSuccessors(link, routes) {
		salvage = new(Salvage)
		routes, err = s.everyCohort(link, salvage)
	}
	if err != nil {
		return nil, nil, err
	}
	inv := newInventory(s.Verifier, link, collection, routes, callRoll(link, routes))
	inv.run()
	return salvage, inv, nil
}

// everyCohort returns the routes to all cohorts, in order. It notes in salvage where it has found none.
func (s Surveyor) everyCohort(link rpc.Link, salvage *Salvage) (routes []*quorum.Route, err error) {
	// Any one route shows that the network is there, and about how many blocks to pass over where there is none.
	last, err := s.Routes.Route(link, proof.BlockID{})
	if err != nil {
		if last, _ = s.Routes.Route(link, proof.BlockID(slices.Repeat([]byte{0xff}, len(proof.BlockID{})))); last == nil {
			return nil, err
		}
	}
	for at, more := (proof.BlockID{}), true; more && link.Err() == nil; {
		prefix := at.Prefix(last.Charter.Prefix.Len)
		if _, err := s.Routes.Refresh(link, at, nil); err != nil {
			salvage.Unsure = append(salvage.Unsure, Doubt{Cohort: prefix, Reason: err})
		} else {
			last = s.Routes.Known(at)
			routes, prefix = append(routes, last), last.Charter.Prefix
		}
		at, more = prefix.Next()
	}
	return routes, link.Err()
}

// findSuccessors reports whether it has learned of a later term than one of routes. Members who were away when their term
// was given up as lost know nothing of that, and with no stewards nobody tells them. A search would stop at their word.
// So this hears out every member of each cohort, and those of the next one or the seeds, whose directories may be newer.
func (s Surveyor) findSuccessors(link rpc.Link, routes []*quorum.Route) (found bool) {
	p := poller{link: link}
	for i, route := range routes {
		_, high := route.Charter.Prefix.Halves() // they may have heard of only one half of a split
		guides := members(routes[i:min(i+2, len(routes))], nil)
		if i == len(routes)-1 {
			guides = members([]*quorum.Route{route, routes[0]}, s.Verifier.Genesis().Seeds)
		}
		for _, block := range []proof.BlockID{route.Charter.Prefix.First(), high.First()} {
			request := &wire.Locate{Block: block, Successions: len(s.Verifier.Successions())}
			t := &trail{Surveyor: s, poller: &p, request: request, term: route.Charter.Term, found: &found}
			for _, guide := range guides {
				t.ask(guide, true)
			}
		}
	}
	p.run(p.idle)
	return found
}

// followLists reports whether it has learned of a later term than one of an inventory's, from a peer whose list had a seat or a
// proof of it. That peer may have been found in any cohort, whereas findSuccessors asks only those next door.
func (s Surveyor) followLists(link rpc.Link, inv *inventory) (found bool) {
	type lead struct {
		peer  proof.Key
		route *quorum.Route
	}
	p, followed := poller{link: link}, make(map[lead]bool)
	follow := func(peer proof.Contact, block proof.BlockID, term proof.Term) {
		route := routeTo(block, inv.routes)
		if key := (lead{peer.ID, route}); route != nil && term > route.Charter.Term && !followed[key] {
			followed[key] = true
			request := &wire.Locate{Block: block, Successions: len(s.Verifier.Successions())}
			(&trail{Surveyor: s, poller: &p, request: request, term: route.Charter.Term, found: &found}).ask(peer, false)
		}
	}
	for _, l := range inv.all {
		for _, seat := range l.seats {
			follow(l.Contact, seat.Prefix.First(), seat.Term)
		}
	}
	for _, r := range slices.SortedFunc(maps.Values(inv.found), inOrderOfRank) {
		for _, holder := range r.holders {
			follow(holder, r.Ref().Block, r.Revision().Term)
		}
	}
	p.run(p.idle)
	return found
}

// A trail is the search for a block's terms after a known one.
type trail struct {
	Surveyor
	poller  *poller
	request *wire.Locate
	term    proof.Term
	asked   []proof.Contact
	found   *bool
}

// ask follows a charter to its members. It follows hints, which prove nothing, only one step from those.
func (t *trail) ask(peer proof.Contact, heedHints bool) {
	if slices.ContainsFunc(t.asked, func(c proof.Contact) bool { return c.ID == peer.ID && slices.Equal(c.Addrs, peer.Addrs) }) {
		return
	}
	t.asked = append(t.asked, peer)
	t.poller.ask(peer, t.request, shortLimit, func(a rpc.Answer) {
		located, err := rpc.As[*wire.Located](a)
		if err != nil || t.Verifier.Follow(located.Successions) != nil {
			return
		}
		if r := located.Route; r != nil && r.Charter.Term > t.term && r.Charter.Prefix.Contains(t.request.Block) {
			if _, err := t.Routes.Learn(r); err == nil {
				t.term, *t.found = r.Charter.Term, true
				for _, member := range r.Contacts() {
					t.ask(member, true)
				}
			}
		}
		if heedHints && located.Term > t.term {
			for _, member := range located.Hints[:min(len(located.Hints), t.Verifier.Genesis().CohortSize)] {
				t.ask(member, false)
			}
		}
	})
}

// histories sorts remnants into blocks, and leaves out what has been erased. What an order only hides stays, since that may yet be cancelled.
func histories(found map[proof.Ref]*Remnant, routes []*quorum.Route) (blocks [][]*Remnant) {
	for _, r := range slices.SortedFunc(maps.Values(found), inOrderOfRank) {
		if n := len(blocks); n == 0 || blocks[n-1][0].Ref().Block != r.Ref().Block {
			blocks = append(blocks, nil)
		}
		if r.cohort = cmp.Or(r.cohort, routeTo(r.Ref().Block, routes)); r.cohort != nil {
			r.Gap = r.cohort.Charter.Gap != proof.Gap{}
		}
		last, keepFrom := &blocks[len(blocks)-1], r.Proof().Proposal.KeepFrom
		if !keepFrom.IsZero() {
			*last = slices.DeleteFunc(*last, func(old *Remnant) bool { return keepFrom.After(old.Revision()) })
		}
		*last = append(*last, r)
	}
	return blocks
}

// routeTo returns the one of routes that leads to a block, or nil. They are in the order in which their prefixes end.
func routeTo(block proof.BlockID, routes []*quorum.Route) *quorum.Route {
	i, _ := slices.BinarySearchFunc(routes, block, func(r *quorum.Route, block proof.BlockID) int {
		if end, more := r.Charter.Prefix.Next(); more && end.Compare(block) <= 0 {
			return -1
		}
		return 1
	})
	if i == len(routes) || !routes[i].Charter.Prefix.Contains(block) {
		return nil
	}
	return routes[i]
}

func inOrderOfRank(a, b *Remnant) int {
	rank := -1
	if a.Outranks(b.Verified) {
		rank = 1
	}
	return cmp.Or(a.Ref().Block.Compare(b.Ref().Block), rank)
}

// Bytes fetches a remnant's content from those who have shown it, or else from the other members of its cohort.
func (r *Remnant) Bytes(link rpc.Link, peers *flow.Peers) ([]byte, error) {
	if r.Proof().Proposal.Size == 0 {
		return nil, nil
	}
	job := &download{Verified: r.Verified}
	f := gather.New(link, peers, job, 0)
	add := func(sources []proof.Contact, role gather.Role) {
		for _, source := range sources {
			peer := peers.Get(source.ID)
			s := gather.Source{Contact: source, Role: role, Trip: peers.Reach(peer)}
			if link.Now().Before(peer.ShunnedUntil) {
				s.Role = max(role, gather.Doubtful)
			}
			f.Add(s)
		}
	}
	if add(r.holders, gather.Preferred); r.cohort != nil {
		add(r.cohort.Contacts(), gather.Reserve)
	}
	if !f.Run(link.Now().Add(flow.LongestExcuse)) {
		if f.Waiting() {
			return nil, fmt.Errorf("%w: the call ended while revision %v was still being fetched", quorum.ErrRefused, r.Revision())
		}
		return nil, fmt.Errorf("%w: revision %v is proven, but nobody serves its bytes", quorum.ErrRefused, r.Revision())
	}
	return job.bytes, nil
}

// A download is the [gather.Job] of getting one revision's bytes whole.
type download struct {
	proof.Verified
	bytes []byte
}

func (d *download) Request(int) (wire.Message, int) {
	return &wire.FetchBytes{Ref: d.Ref()}, int(d.Proof().Proposal.Size)
}

func (d *download) Accept(_ int, a rpc.Answer) error {
	reply, err := rpc.As[*wire.Bytes](a)
	if err != nil {
		return err
	}
	d.bytes = reply.Bytes
	return d.Proof().Proposal.CheckContent(d.bytes)
}

// Same reports whether a proof, of any network, is for the same content as r.
func (r *Remnant) Same(p *proof.Proof) bool {
	own := &r.Proof().Proposal
	return own.Content == p.Proposal.Content && own.Deleted == p.Proposal.Deleted
}
