package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/internal/protocol/catalogue"
	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// DefaultListLimit is the length of a page of [Client.List], unless its options give another.
const DefaultListLimit = 1000

const (
	// cohortsAtOnce keeps a listing's requests well within what one peer queues for strangers.
	cohortsAtOnce = 32
	// routeTries is how many routes to one cohort a listing follows.
	routeTries = 3
)

// ListOptions says which blocks to list. The zero value asks for the first page of all.
type ListOptions struct {
	Prefix string // only names that begin with this
	After  string // only names that come after this, which need not be a name itself
	Limit  int    // the most entries to return; zero means DefaultListLimit
}

// A Listing is one page of a collection's blocks.
type Listing struct {
	Entries []Entry // in the order of their names' bytes
	Next    string  // the After of the next page, or empty if this is the last

	// Deleted has the blocks that are left out for a tombstone which is forked or unanchored, in the same order.
	Deleted []Entry
	// Written says that a block with the prefix was found after the start of the page, even if only a deleted one.
	Written bool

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
}

// List returns a page of the collection's blocks. If the error is a [Caveat], the page is returned too. Without one, the page
// reflects every write to its names that was saved before the call began, whoever made it. Later writes may or may not show.
//
// An entry has been proven either to this client or to more members of its cohort than can be lying. [Client.Get] gives the proof.
// A listing neither heeds nor raises floors. It asks every cohort, and has the blocks in which folders are kept like any others.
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
		s := &sweep{client: c, ctx: ctx, prefix: o.Prefix, after: listing.Next, wanted: wanted, turns: make(chan struct{}, cohortsAtOnce)}
		if err := s.run(); err != nil {
			return nil, err
		}
		listing.Entries, listing.Next = append(listing.Entries, s.entries...), s.through
		listing.Deleted, listing.Caveat = append(listing.Deleted, s.deleted...), listing.Caveat.And(s.caveat)
		listing.Written = listing.Written || s.written
		if len(listing.Entries) > limit {
			listing.Entries, listing.Next = listing.Entries[:limit], listing.Entries[limit-1].Name
			break
		} else if s.through == "" {
			break
		}
	}
	listing.Deleted = upTo(listing.Next, listing.Deleted)
	for _, e := range slices.Concat(listing.Entries, listing.Deleted) {
		listing.Caveat = listing.Caveat.And(Caveat{Forked: e.Forked, Unanchored: e.Unanchored})
	}
	return listing, c.Heed(listing.Caveat)
}

// A sweep asks every cohort for one page, and merges them as far as the shortest reaches.
type sweep struct {
	client        *Client
	ctx           context.Context
	prefix, after string
	wanted        float64 // names, from all cohorts together
	turns         chan struct{}
	running       sync.WaitGroup

	mu      sync.Mutex
	entries []Entry
	deleted []Entry // as in a [Listing]
	through string  // as in a [catalogue.Page]
	caveat  Caveat
	heard   bool
	written bool // as in a [Listing]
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

// cover starts to list the blocks in a span of ids. It takes the span's first cohort itself, and hands on the rest.
// So the cohorts are found in parallel, and each id is covered once even if they split or merge meanwhile.
func (s *sweep) cover(span proof.Prefix) {
	s.running.Go(func() {
		s.turns <- struct{}{}
		defer func() { <-s.turns }()
		var page catalogue.Page
		var route *wire.Route
		for try := 0; try < routeTries && !page.Confirmed && s.ctx.Err() == nil; try++ {
			next := s.route(span.First(), try > 0)
			if next == nil || route != nil && next.Charter.Term == route.Charter.Term && next.Addrs.Digest() == route.Addrs.Digest() {
				break
			}
			route, span = next, s.narrow(span, next.Charter.Prefix.Len)
			page = s.ask(route)
		}
		if route == nil {
			s.narrow(span, s.usualBits())
		}
		s.take(span, route, page)
	})
}

// narrow returns the first part of a span that has a prefix of at least so many bits, and has the other parts covered.
func (s *sweep) narrow(span proof.Prefix, bits uint8) proof.Prefix {
	for span.Len < bits {
		low, high := span.Halves()
		span = low
		s.cover(high)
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

func (s *sweep) ask(route *wire.Route) catalogue.Page {
	// Names fall among cohorts by chance. With four standard deviations to spare, one sweep nearly always fills the page.
	share := s.wanted * route.Charter.Prefix.Share()
	request := wire.ListNames{Collection: s.client.collection, Prefix: s.prefix, After: s.after, Limit: int(min(share+4*math.Sqrt(share)+4, wire.MaxNames))}
	call := s.client.network.newCall(s.ctx)
	defer call.end(0, nil)
	return catalogue.Ask(call.link, s.client.network.verifier.Genesis(), route, request, s.read, call.renew)
}

// read is a [catalogue.Reader].
func (s *sweep) read(name string) wire.Named {
	link, end := s.client.network.link(s.ctx)
	defer end()
	r, err := s.client.network.quorum.Read(link, quorum.Read{Block: proof.NewBlockID(s.client.collection, name), NoBytes: true, ForList: true})
	if err != nil {
		return wire.Named{}
	}
	b := newBlock(r.Verified)
	return wire.Named{Name: name, Revision: b.Revision, Hash: r.Ref().Hash, Size: uint32(b.Size), Deleted: b.Deleted, Forked: r.Forked, Unanchored: b.Unanchored()}
}

// take keeps the part of a cohort's page that is in a span. The route is nil if none was found.
func (s *sweep) take(span proof.Prefix, route *wire.Route, page catalogue.Page) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heard, s.written = s.heard || page.Heard > 0, s.written || len(page.Blocks) > 0
	s.caveat = s.caveat.And(Caveat{Unconfirmed: !page.Confirmed, Gap: route != nil && route.Charter.Gap.Hides(proof.Revision{})})
	if page.Through != "" {
		s.through = min(cmp.Or(s.through, page.Through), page.Through)
	}
	for _, b := range page.Blocks {
		switch e := (Entry{b.Name, b.Revision, int(b.Size), b.Forked, b.Unanchored}); {
		case !span.Contains(proof.NewBlockID(s.client.collection, b.Name)):
		case !b.Deleted:
			s.entries = append(s.entries, e)
		case b.Forked || b.Unanchored:
			s.deleted = append(s.deleted, e)
		}
	}
}
