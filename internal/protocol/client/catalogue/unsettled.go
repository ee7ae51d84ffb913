package catalogue

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Revocation is one that the ledger has.
type Revocation struct {
	Collection proof.Key
	// Probe is a bid that members forbid once they have heard. It is nil if the leases of those who have not have ended.
	Probe *proof.Bid
	// Stops reports whether a writer is among those that are revoked.
	Stops func(writer proof.Key) bool
}

// Unsettled returns the names of the blocks in a cohort to which a revoked writer may have a write that has its votes and is not saved.
// It calls progress whenever an honest member has surely got further. See journal/revocation.md.
//
// Any t members include an honest one that voted for such a write, and has its proposal or its proof. So each member lists first
// the one kind and then the other, once it has shown that it will vote for no more. That takes as long as to list the collection.
func Unsettled(link rpc.Link, v *proof.Verifier, route *wire.Route, r Revocation, progress func()) (names []string, err error) {
	c := &census{
		Revocation: r, link: link, verifier: v, route: route, progress: progress, movedAt: link.Now(),
		walks: make([]walk, len(route.Addrs)), blocks: make(map[string][]item),
	}
	for seat := range c.walks {
		c.walks[seat].next = &wire.Query{Block: route.Charter.Prefix.First()}
	}
	t, began := v.Genesis().Threshold, link.Now()
	c.gather(func() time.Time { return c.movedAt.Add(longestWait) }, func() bool { return c.listed.Len() >= t })
	if c.listed.Len() < t {
		return nil, fmt.Errorf("%d members of the cohort of %v have listed their unfinished writes, and %d must", c.listed.Len(), route.Charter.Prefix, t)
	}
	// With more lists, more can be ruled out, and that includes whatever liars have made up.
	if names = c.unsettled(); len(names) > 0 {
		until := link.Now().Add(link.Now().Sub(began) + patience)
		c.gather(func() time.Time { return until }, func() bool { return false })
		names = c.unsettled()
	}
	return names, nil
}

// A census is what the members of one cohort have listed so far.
type census struct {
	Revocation
	link     rpc.Link
	verifier *proof.Verifier
	route    *wire.Route
	progress func()
	movedAt  time.Time

	walks  []walk    // by seat
	listed seats.Set // the members that have listed everything
	blocks map[string][]item
}

// A walk is one member's way through its lists.
type walk struct {
	next     wire.Message // nil once it has ended, well or badly
	asked    bool
	dueAt    time.Time
	steps    int
	putOffAt time.Time // when it first put off the present request
}

// An item is a proposal, with the members who have it pending and those whose newest proof it is.
type item struct {
	wire.Held
	pending, proven seats.Set
	revoked         bool // it is pending somewhere, and its writer is stopped or it may cover such a one
}

// gather goes on until enough is known, the time is up, or every walk has ended.
func (c *census) gather(deadline func() time.Time, enough func() bool) {
	for !enough() && c.link.Err() == nil && slices.ContainsFunc(c.walks, func(w walk) bool { return w.next != nil }) {
		now, until := c.link.Now(), deadline()
		if !now.Before(until) {
			return
		}
		for seat := range c.walks {
			switch w := &c.walks[seat]; {
			case w.next == nil || w.asked:
			case !now.Before(w.dueAt):
				w.asked = true
				c.link.Ask(c.route.Contact(seat), w.next, patience)
			case w.dueAt.Before(until):
				until = w.dueAt
			}
		}
		if a, ok := c.link.Next(until); ok {
			if seat := c.route.Charter.Seat(a.From.ID); seat >= 0 && a.Request == c.walks[seat].next {
				c.take(seat, a)
			}
		}
	}
}

var (
	errNotYet  = errors.New("the member is not ready to answer")
	errBadPage = errors.New("no honest member sends such a page")
)

func (c *census) take(seat int, a rpc.Answer) {
	w, now := &c.walks[seat], c.link.Now()
	next, err := c.after(seat, a)
	switch w.asked = false; {
	case err == nil:
		*w = walk{next: next, steps: w.steps + 1}
		if next == nil {
			c.listed.Add(seat)
		}
		if c.isProgress(w.steps) {
			c.movedAt = now
			c.progress()
		}
	case !errors.Is(err, errNotYet) && !errors.Is(err, wire.ErrBusy), !w.putOffAt.IsZero() && now.Sub(w.putOffAt) > patience:
		w.next = nil
	default:
		if w.dueAt = now.Add(pause); w.putOffAt.IsZero() {
			w.putOffAt = now
		}
	}
}

// isProgress reports whether a member's latest step counts. Liars can go on for ever. So an honest
// member must still be on its way, or one that has finished must have had about as far to go.
func (c *census) isProgress(steps int) bool {
	walking, longest := 0, 0
	for seat, w := range c.walks {
		if w.next != nil {
			walking++
		} else if c.listed.Has(seat) {
			longest = max(longest, w.steps)
		}
	}
	return walking > c.verifier.Genesis().Faults() || steps <= 2*longest
}

// after takes in an answer, and returns what to ask that member next, if anything.
func (c *census) after(seat int, a rpc.Answer) (wire.Message, error) {
	ch := &c.route.Charter
	open := wire.Standing{Term: ch.Term, Open: true}
	pending := &wire.ListPending{Prefix: ch.Prefix, Before: ch.Term + 1, Store: ch.Members[seat].Store}
	switch request := a.Request.(type) {
	case *wire.Query: // one that has the term open has taken over what earlier terms left
		head, err := rpc.As[*wire.Head](a)
		switch {
		case err != nil:
			return nil, err
		case head.Standing != open:
			return nil, errNotYet
		case c.Probe == nil:
			return pending, nil
		}
		return wire.MayWriteIn(ch.Prefix, *c.Probe), nil

	case *wire.MayWrite:
		if errors.Is(a.Err, wire.ErrForbidden) {
			return pending, nil
		} else if a.Err == nil || errors.Is(a.Err, wire.ErrQuota) {
			return nil, errNotYet
		}
		return nil, a.Err

	case *wire.ListPending:
		page, err := rpc.As[*wire.Pending](a)
		if err != nil {
			return nil, err
		}
		next := *request
		for i := range page.Proposals {
			if p := &page.Proposals[i]; !next.Pass(p.Ref()) || !ch.Prefix.Contains(next.After) {
				return nil, errBadPage
			} else if p.Collection == c.Collection {
				it := c.item(p.Name, wire.HeldOf(p))
				it.pending.Add(seat)
				// Earlier releases handed over only the highest proposal, so one from an earlier term may be all that shows of a revoked one.
				it.revoked = it.revoked || (c.Stops(p.Writer()) || p.Revision.Term < ch.Term) && c.verifier.CheckProposal(p) == nil
			}
		}
		if page.More && len(page.Proposals) > 0 {
			return &next, nil
		}
		return &wire.ListNames{Cohort: ch.Prefix, Collection: c.Collection, Limit: wire.MaxNames}, nil
	}

	request := a.Request.(*wire.ListNames)
	page, err := rpc.As[*wire.Names](a)
	switch {
	case err != nil:
		return nil, err
	case page.Indexing:
		return new(*request), nil
	case page.Standing != open:
		return nil, errNotYet
	case !isWellFormed(page, request):
		return nil, errBadPage
	}
	next := *request
	for _, b := range page.Blocks {
		c.item(b.Name, wire.Held{Revision: b.Revision, Hash: b.Hash}).proven.Add(seat)
		next.After = b.Name
	}
	if len(page.Blocks) < request.Limit {
		return nil, nil
	}
	return &next, nil
}

func (c *census) item(name string, p wire.Held) *item {
	i := slices.IndexFunc(c.blocks[name], func(it item) bool { return it.Held == p })
	if i < 0 {
		i, c.blocks[name] = len(c.blocks[name]), append(c.blocks[name], item{Held: p})
	}
	return &c.blocks[name][i]
}

// unsettled goes by the members that have listed everything.
func (c *census) unsettled() (names []string) {
	t := c.verifier.Genesis().Threshold
	for name, items := range c.blocks {
		mayComeUp := func(it item) bool {
			var asNew seats.Set // they show readers this revision or a later one
			for _, other := range items {
				if !it.Revision.After(other.Revision) {
					asNew |= other.proven & c.listed
				}
			}
			lacking := c.listed &^ (asNew | it.pending)
			mayBeRevoked := it.revoked || it.proven&c.listed != 0 // a list of names does not say who wrote them
			return mayBeRevoked && asNew.Len() < t && lacking.Len() < t
		}
		if slices.ContainsFunc(items, mayComeUp) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
