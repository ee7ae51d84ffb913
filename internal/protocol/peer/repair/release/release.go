package release

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/certify"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

type state struct {
	after  proof.Ref // the sweep's place; zero between sweeps
	graces graces
	saved  []byte // graces as the store has them; nil until read

	silent map[proof.Key]int // how many surveys in a row each member has let time out in this sweep
}

// Release deals with one page of strays, the copies that lie outside this peer's
// seats. It offers them to today's cohort, however long the peer was away, and
// once the grace period is over it drops those that [handoff.mayGo].
func (r *Releaser) Release(link rpc.Link) (time.Duration, error) {
	state, routes := &r.state, r.Seats.Routes()
	if err := r.loadGraces(); err != nil {
		return 0, err
	}
	state.graces.forgetSeated(slices.Concat(routes, r.takeSeated()))
	block, found, err := r.nextStray(routes, state.after)
	if err != nil {
		return 0, err
	}
	rest := r.Jitter(r.Genesis.Timing.Reconcile.Std() / 2)
	if !found {
		state.after = proof.Ref{}
		clear(state.silent)
		state.graces.endSweep()
		// Wake for the end of a grace, but not for each of many that end close together.
		ripening := state.graces.ripening(r.Now(), r.Genesis.Timing.Release.Std())
		return min(rest, max(ripening, rest/8)), r.saveGraces()
	}
	route, err := r.Locate(link, block)
	if err != nil {
		// The cohort's extent is unknown too. Step past a random part of the id
		// space, so that one cohort that cannot be found holds up no other for long.
		state.after = core.Beyond(block.Prefix(uint8(r.RandomBelow(proof.MaxPrefixBits))))
		state.graces.keepAll()
		return 0, fmt.Errorf("offer %.12s: %w", block, err)
	}
	state.graces.forgetSeated(r.takeSeated()) // the search may have taken long
	return 0, errors.Join(r.releasePage(rpc.Bound(link), route), r.saveGraces())
}

// takeSeated returns the seats that the peer has had since the last round, which may have come and gone while that ran.
func (r *Releaser) takeSeated() []*wire.Route {
	routes := r.Seated.Values(2 * wire.MaxSeats)
	r.undropped.forgetSeated(routes)
	for _, route := range routes {
		r.Seated.Delete(route.Charter.Prefix)
	}
	return routes
}

func (r *Releaser) loadGraces() error {
	if r.state.saved != nil {
		return nil
	}
	note, err := r.Store.Note(gracesNote)
	if err != nil && !core.Gone(err) {
		return err
	}
	if codec.Decode(note, &r.state.graces) != nil {
		r.state.graces = nil // which only makes the grace longer
	}
	for i, g := range r.state.graces {
		r.state.graces[i].since, r.state.graces[i].swept = r.Now().Add(-g.kept), r.Now()
	}
	r.state.saved = codec.Encode(&r.state.graces)
	return nil
}

// saveGraces tries once to write each change of the graces.
func (r *Releaser) saveGraces() error {
	note := codec.Encode(&r.state.graces)
	if bytes.Equal(note, r.state.saved) {
		return nil
	}
	r.state.saved = note
	return errors.Join(r.Store.SetNote(gracesNote, r.state.saved), r.Store.Sync())
}

// releasePage moves the sweep on through the strays that belong to route.
func (r *Releaser) releasePage(link rpc.Link, route *wire.Route) error {
	state, prefix := &r.state, route.Charter.Prefix
	after := state.after
	state.after = core.Beyond(prefix)
	if route.Charter.Seat(r.Self) >= 0 {
		return nil // news that our seats have yet to catch up with
	}
	now, length, pressed := r.Now(), r.Genesis.Timing.Release.Std(), r.Leaving() || r.Store.NeedsRoom()
	g := state.graces.visit(prefix, now, length)
	ripe := g.age >= length
	quiet := !ripe && g.covered == route.Charter.Term // members who lose their copies lose their term too
	if after.IsZero() || !prefix.Contains(after.Block) {
		var rest time.Duration
		if quiet {
			rest = time.Duration(g.pages) * r.Genesis.Timing.Reconcile.Std() / quietPages
		} else if !pressed && g.sweptIn == route.Charter.Term {
			rest = min((g.age-length)/backOff, length)
		}
		if now.Sub(g.swept) < rest {
			return nil
		}
		g.pages = 0
		after, g.covering, g.sweptIn = core.Before(prefix), route.Charter.Term, route.Charter.Term
		g.beginSweep(now, r.leastRest(), length)
	}
	entries, err := r.Store.Scan(prefix, after, wire.MaxHoldings+1) // one more shows whether a full page is the last
	if err != nil {
		return err
	}
	page := entries[:min(fitting(entries, maxChallengeBytes), wire.MaxHoldings)]
	last := len(page) == len(entries)
	if !last {
		state.after = page[len(page)-1].Ref
	}

	h := &handoff{r: r, link: link, route: route, page: page, grace: g, missed: make(map[proof.Ref][]chanceKey),
		ripe: ripe, late: g.age >= r.Genesis.Timing.Handover.Std(), pressed: pressed, silent: state.silent}
	h.asked = r.worthAsking(h)
	if g.pages++; quiet { // so there is nothing to offer, and one honest member can tell what has been pruned
		core.Shuffle(r.Core, h.asked)
		h.asked = h.asked[:r.Genesis.Faults()+1]
		h.survey()
		h.obeyOrders()
		return nil
	}
	if h.survey(); !h.covered() {
		g.covering = 0
	}
	if last {
		g.covered = g.covering
	}
	if h.offer() && ripe {
		h.survey()
	}
	h.obeyOrders()
	safe := slices.Concat(h.challenge(), h.turnedAway(), h.challengeOrders())
	h.fetchAside()
	defer rpc.Sleep(link, h.rest)
	if last {
		unproven, err := h.settleProposals()
		if err != nil {
			return err
		}
		// Proposals are dropped on the strength of the handover that carried them
		// over. An incomplete one may yet come back for them.
		if !route.Charter.Incomplete() {
			safe = append(safe, unproven...)
		}
	}
	safe = append(safe, h.clearUnstored()...)
	h.countChances()
	if err := h.drop(safe); err != nil || !last {
		return err
	}
	return h.adoptAside()
}

// worthAsking leaves out the members that have been silent in this sweep, unless the page cannot do without them.
// So a member that stalls costs a sweep one timeout, however many pages and cohorts there are.
// Where that would cost it a chance, the member must first have been silent for a quarter of a grace.
func (r *Releaser) worthAsking(h *handoff) []proof.Contact {
	timeouts := 1
	if h.ripe && h.pressed {
		timeouts = max(int(r.Genesis.Timing.Release.Std()/4/core.CallTimeout), 1)
	}
	asked := slices.DeleteFunc(r.Others(h.route), func(m proof.Contact) bool { return r.state.silent[m.ID] >= timeouts })
	if len(asked) < r.Genesis.Threshold {
		return r.Others(h.route)
	}
	return asked
}

// leastRest is the shortest that [core.Core.Jitter] makes the rest between sweeps. One that something wakes sooner counts no chances.
func (r *Releaser) leastRest() time.Duration { return r.Genesis.Timing.Reconcile.Std() / 2 * 3 / 4 }

// drop removes copies that route's term has vouched for, unless a newer term is
// known by now. Were receipts to outlive their term, two generations could each
// release to the other.
func (h *handoff) drop(refs []proof.Ref) error {
	if len(refs) == 0 {
		return nil
	}
	r, route, page := h.r, h.route, slices.Concat(h.page, h.orders)
	newest, err := r.Locate(h.link, refs[0].Block)
	if err != nil || newest.Charter.Term != route.Charter.Term {
		return err
	}
	vouched := make(map[proof.Ref]store.Entry, len(page))
	for _, e := range page {
		vouched[e.Ref] = e
	}
	if err = h.remove(refs, vouched); err == nil || !r.leavesUnwritable() {
		return err
	}
	for _, ref := range refs {
		if !route.Charter.Gap.Hides(ref.Revision) || r.Store.SetAsideIfDoubted(ref) == nil {
			r.undropped.add(ref, vouched[ref])
		}
	}
	return nil
}

// remove takes copies out of the store for good, unless they have changed since they were vouched for.
func (h *handoff) remove(refs []proof.Ref, vouched map[proof.Ref]store.Entry) error {
	r, route := h.r, h.route
	r.Store.MakeRoomToRemove()
	if err := r.NoteRelease(route.Charter.Prefix, route.Charter.Term); err != nil {
		return err
	}
	if slices.ContainsFunc(refs, r.isShownInHandovers) {
		if err := r.Store.NoteDropped(route.Charter.Prefix, route.Charter.Term); err != nil {
			return err
		}
	}
	for _, ref := range refs {
		unseated := func() bool {
			_, seated := r.Seats.Standing(ref.Block)
			return !seated
		}
		err := r.Custody.Drop(unseated, func() error {
			if same, err := core.IsAsVouched(r.Store, ref, vouched[ref]); !same {
				return err
			}
			if route.Charter.Gap.Hides(ref.Revision) { // so the members would lack its proof even if it had been saved
				if err := r.Store.SetAsideIfDoubted(ref); err != nil {
					return err
				}
			}
			for _, key := range h.missed[ref] {
				delete(h.grace.chances, key)
			}
			return cmp.Or(r.Store.SetNote(certify.LateNote(ref), nil), r.Store.Remove(ref))
		})
		if err != nil && !core.Gone(err) {
			return fmt.Errorf("release %v: %w", ref, err)
		}
	}
	return r.Store.Sync()
}

// isShownInHandovers reports whether ref may be a proposal that a handover would copy, or go by the lack of.
func (r *Releaser) isShownInHandovers(ref proof.Ref) bool {
	top, err := r.Store.Top(ref.Block)
	return err != nil || ref.Revision.After(top.Newest.Revision)
}

// fitting returns how many of entries make up about limit bytes: never more, unless it is one.
func fitting(entries []store.Entry, limit int) int {
	for i, e := range entries {
		limit -= int(e.Size)
		if limit < 0 {
			return cmp.Or(i, 1)
		}
	}
	return len(entries)
}
