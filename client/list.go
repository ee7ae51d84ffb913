package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/internal/protocol/client/catalogue"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// DefaultListLimit is the length of a page of [Client.List], unless its options give another.
const DefaultListLimit = 1000

// routeTries is how many routes to one cohort a listing follows.
const routeTries = 3

// ListOptions says which blocks to list. The zero value asks for the first page of all.
type ListOptions struct {
	Prefix string // only names that begin with this
	After  string // only names that come after this, which need not be a name itself
	Limit  int    // the most entries to return; zero means DefaultListLimit
	// Deleted lists the blocks that are deleted, too. It gains no speed. It is off because they read as absent. Set it to find what has ever been written.
	// See journal/catalogue.md.
	Deleted bool
	// Within, unless it is empty, leaves out the blocks whose ids lie in none of these spans. Only the cohorts of the spans are then asked.
	Within []proof.Prefix

	pasts bool
}

// A Listing is one page of a collection's blocks.
type Listing struct {
	Entries []Entry // in the order of their names' bytes
	Next    string  // the After of the next page, or empty if this is the last

	// Deleted has the blocks that are left out for a tombstone which is forked or unanchored, in the same order.
	Deleted []Entry
	// Written says that a block with the prefix was found after the start of the page, even if only a deleted one.
	Written bool
	// Searching says that the page has a gap which has not been written off, and so may yet heal.
	Searching bool

	// Caveat is what is not known about the page. With Unconfirmed or Gap it may lack
	// blocks, or show old revisions or deleted blocks. Forked and Unanchored hold if they do for any of Entries or Deleted.
	Caveat Caveat
}

// An Entry is a block at its newest revision.
type Entry struct {
	Name       string
	Revision   proof.Revision
	Size       int
	Forked     bool // as in a [Block]
	Unanchored bool
	Deleted    bool // only with [ListOptions.Deleted], or from [Client.Watch]

	past wire.Past // only for a sweep
}

// Doubts returns the marks on e's revision. Those on its page are in [Listing.Caveat].
func (e Entry) Doubts() Caveat { return Caveat{Forked: e.Forked, Unanchored: e.Unanchored} }

// List returns a page of the collection's blocks. If the error is a [Caveat], the page is returned too. Without one, the page
// reflects every write to its names that was saved before the call began, whoever made it. Later writes may or may not show.
//
// An entry has been proven either to this client or to more members of its cohort than can be lying. [Client.Get] gives the proof.
// A listing neither heeds nor raises floors. It asks every cohort, unless [ListOptions.Within] spares some, and has the blocks in which folders are kept like any others.
func (c *Client) List(ctx context.Context, o ListOptions) (_ *Listing, err error) {
	defer annotate(&err, "list", o.Prefix)
	if len(o.Prefix) > proof.MaxNameBytes || len(o.After) > wire.MaxAfterBytes {
		return nil, fmt.Errorf("%w: a name has at most %d bytes", ErrBadInput, proof.MaxNameBytes)
	} else if o.Limit < 0 {
		return nil, fmt.Errorf("%w: the limit is negative", ErrBadInput)
	}
	defer c.network.diagnose(ctx, nil)(&err)
	listing, limit := &Listing{Next: o.After}, cmp.Or(o.Limit, DefaultListLimit)
	// It looks for one entry more than it returns, to know whether there is another page. Tombstones can make that take several sweeps.
	for wanted := float64(limit); ; wanted *= 2 {
		s := c.newListing(ctx, o)
		s.after, s.wanted = listing.Next, wanted
		if err := s.run(); err != nil {
			return nil, err
		}
		listing.Entries, listing.Next = append(listing.Entries, s.entries...), s.through
		listing.Deleted, listing.Caveat = append(listing.Deleted, s.deleted...), listing.Caveat.And(s.doubts())
		listing.Written, listing.Searching = listing.Written || s.written, listing.Searching || s.caveat.Gap
		if len(listing.Entries) > limit {
			listing.Entries, listing.Next = listing.Entries[:limit], listing.Entries[limit-1].Name
			break
		} else if s.through == "" {
			break
		}
	}
	listing.Deleted = upTo(listing.Next, listing.Deleted)
	for _, e := range slices.Concat(listing.Entries, listing.Deleted) {
		listing.Caveat = listing.Caveat.And(e.Doubts())
	}
	return listing, c.Heed(listing.Caveat)
}

// LongPage returns a [ListOptions.Limit] for a caller that means to go through all pages. Each page asks every cohort, so it grows with the network,
// from ten thousand entries to a million.
func (c *Client) LongPage(ctx context.Context) int {
	const namesPerCohort = 64
	return min(max(namesPerCohort<<c.newListing(ctx, ListOptions{}).usualBits(), 10_000), 1_000_000)
}

// A sweep asks every cohort for one page, and merges them as far as the shortest reaches.
type sweep struct {
	client        *Client
	ctx           context.Context
	prefix, after string
	wanted        float64 // names, from all cohorts together
	options       ListOptions
	instead       func(*wire.Route) bool // if set, it takes the place of asking a cohort for a page, and says whether the route was good
	within        []proof.Prefix         // never empty
	turns         *turns
	running       sync.WaitGroup

	mu      sync.Mutex
	entries []Entry
	deleted []Entry // as in a [Listing]
	through string  // as in a [catalogue.Page]
	caveat  Caveat
	heard   bool
	written bool // as in a [Listing]

	writtenOffTo proof.Term // the end of the latest gap; the caveat has only those that may yet heal
}

func (c *Client) newListing(ctx context.Context, o ListOptions) *sweep {
	s := &sweep{client: c, ctx: ctx, prefix: o.Prefix, options: o, within: o.Within, turns: newTurns()}
	if len(s.within) == 0 {
		s.within = []proof.Prefix{{}}
	}
	return s
}

func entryOf(b wire.Named) Entry {
	return Entry{b.Name, b.Revision, int(b.Size), b.Forked, b.Unanchored, b.Deleted, wire.Past{}}
}

func (s *sweep) run() error {
	s.cover(proof.Prefix{})
	s.running.Wait()
	if s.ctx.Err() != nil {
		return fmt.Errorf("%w: %w", ErrRefused, context.Cause(s.ctx))
	} else if !s.heard {
		return fmt.Errorf("%w: no peer listed its blocks", ErrRefused)
	}
	s.entries, s.deleted = upTo(s.through, s.entries), upTo(s.through, s.deleted)
	return nil
}

// upTo sorts entries, and drops those after the last name of a page, unless that is empty.
func upTo(last string, entries []Entry) []Entry {
	entries = slices.DeleteFunc(entries, func(e Entry) bool { return last != "" && e.Name > last })
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries
}

// firstWanted returns the first id of some part of a span that is to be listed, if it has one.
func (s *sweep) firstWanted(span proof.Prefix) (_ proof.BlockID, ok bool) {
	i := slices.IndexFunc(s.within, span.Overlaps)
	if i >= 0 && span.Covers(s.within[i]) {
		span = s.within[i]
	}
	return span.First(), i >= 0
}

// shareOf returns the part of all ids that lie in a span and are to be listed.
func (s *sweep) shareOf(span proof.Prefix) (share float64) {
	for _, w := range s.within {
		if w.Overlaps(span) {
			share += min(w.Share(), span.Share())
		}
	}
	return share
}

// cover starts to list the blocks in a span of ids. It takes one of the span's cohorts itself, and hands on the rest.
// So the cohorts are found in parallel, and each id is covered once even if they split or merge meanwhile.
func (s *sweep) cover(span proof.Prefix) {
	id, ok := s.firstWanted(span)
	if !ok {
		return
	}
	s.running.Go(func() {
		var page catalogue.Page
		end := s.turns.take()
		defer func() { end(page.Confirmed) }()
		var route *wire.Route
		for try := 0; try < routeTries && !page.Confirmed && s.ctx.Err() == nil; try++ {
			next := s.route(id, try > 0)
			if next == nil || route != nil && next.Charter.Term == route.Charter.Term && next.Addrs.Digest() == route.Addrs.Digest() {
				break
			}
			route, span = next, s.narrow(span, id, next.Charter.Prefix.Len)
			page = s.visit(route)
		}
		if route == nil {
			s.narrow(span, id, s.usualBits())
		}
		s.take(span, route, page)
	})
}

// narrow returns the part of a span that has an id, and a prefix of at least so many bits, and has the other parts covered.
func (s *sweep) narrow(span proof.Prefix, id proof.BlockID, bits uint8) proof.Prefix {
	for span.Len < bits {
		span = id.Prefix(span.Len + 1)
		s.cover(span.Sibling())
	}
	return span
}

// usualBits returns how long some cohort's prefix is, which shows about how much to pass over where no route is found.
func (s *sweep) usualBits() uint8 {
	routes := s.client.network.quorum
	if len(routes.Routes(1)) == 0 {
		s.route(proof.Prefix{Bits: math.MaxUint64, Len: 64}.First(), false)
	}
	if known := routes.Routes(1); len(known) > 0 {
		return known[0].Charter.Prefix.Len
	}
	return 0
}

// route returns nil if it finds none. An old one does no harm, since its members cannot confirm a page.
func (s *sweep) route(block proof.BlockID, afresh bool) *wire.Route {
	link, end := s.client.network.link(s.ctx)
	defer end()
	routes := s.client.network.quorum
	if afresh {
		route, _ := routes.Refresh(link, block, nil)
		return route
	} else if route, err := routes.Route(link, block); err == nil {
		return &route.Route
	}
	return nil
}

func (s *sweep) visit(route *wire.Route) catalogue.Page {
	if s.instead != nil {
		return catalogue.Page{Confirmed: s.instead(route)}
	}
	// Names fall among cohorts by chance. With four standard deviations to spare, one sweep nearly always fills the page.
	share := s.wanted * s.shareOf(route.Charter.Prefix) / s.shareOf(proof.Prefix{})
	return s.ask(route, s.after, int(min(share+4*math.Sqrt(share)+4, wire.MaxNames)))
}

func (s *sweep) ask(route *wire.Route, after string, limit int) catalogue.Page {
	request := wire.ListNames{Collection: s.client.collection, Prefix: s.prefix, After: after, Limit: limit, Pasts: s.options.pasts}
	call := s.client.network.newCall(s.ctx)
	defer call.end(0, nil)
	return catalogue.Ask(call.link, s.client.network.verifier.Genesis(), route, request, s.read, call.renew)
}

// read is a [catalogue.Reader].
func (s *sweep) read(name string) wire.Named {
	link, end := s.client.network.link(s.ctx)
	defer end()
	r, err := s.client.network.quorum.Read(link, quorum.Read{Block: proof.NewBlockID(s.client.collection, name), NoBytes: true, ForList: true, OutlastStall: s.client.network.config.OutlastStalls})
	if err != nil {
		return wire.Named{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.caveat.Unconfirmed = s.caveat.Unconfirmed || r.Unsure // an entry has no mark for that
	p := &r.Proof().Proposal
	return wire.Named{Name: name, Revision: p.Revision, Hash: r.Ref().Hash, Size: p.Size, Deleted: p.Deleted, Forked: r.Forked, Unanchored: r.Unanchored}
}

// take keeps the part of a cohort's page that is in a span. The route is nil if none was found.
func (s *sweep) take(span proof.Prefix, route *wire.Route, page catalogue.Page) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heard, s.written = s.heard || page.Heard > 0, s.written || len(page.Blocks) > 0
	s.caveat = s.caveat.And(Caveat{Unconfirmed: !page.Confirmed, Gap: route != nil && route.Charter.Incomplete()})
	if route != nil {
		s.writtenOffTo = max(s.writtenOffTo, route.Charter.Gap.To)
	}
	if page.Through != "" {
		s.through = min(cmp.Or(s.through, page.Through), page.Through)
	}
	for _, b := range page.Blocks {
		id, e := proof.NewBlockID(s.client.collection, b.Name), entryOf(b)
		if s.options.pasts {
			e.past = b.Past
		}
		switch {
		case !span.Contains(id) || !slices.ContainsFunc(s.within, id.Prefix(64).Overlaps):
		case !b.Deleted || s.options.Deleted:
			s.entries = append(s.entries, e)
		case b.Forked || b.Unanchored:
			s.deleted = append(s.deleted, e)
		}
	}
}
