package repair

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

type releaser struct {
	after  proof.Ref // the sweep's place; zero between sweeps
	graces graces
	saved  []byte // graces as the store has them; nil until read

	silent map[proof.Key]int // how many surveys in a row each member has let time out in this sweep
}

// Release deals with one page of strays, the copies that lie outside this peer's
// seats. It offers them to today's cohort, however long the peer was away, and
// once the grace period is over it drops those that [handoff.mayGo].
func (r *Repairer) Release(link rpc.Link) (time.Duration, error) {
	state, routes := &r.releaser, r.cfg.Seats.Routes()
	if err := r.loadGraces(); err != nil {
		return 0, err
	}
	state.graces.forgetSeated(slices.Concat(routes, r.takeSeated()))
	block, found, err := r.nextStray(routes, state.after)
	if err != nil {
		return 0, err
	}
	rest := r.jitter(r.genesis.Timing.Reconcile.Std() / 2)
	if !found {
		state.after = proof.Ref{}
		clear(state.silent)
		state.graces.endSweep()
		// Wake for the end of a grace, but not for each of many that end close together.
		ripening := state.graces.ripening(r.cfg.Now(), r.genesis.Timing.Release.Std())
		return min(rest, max(ripening, rest/8)), r.saveGraces()
	}
	route, err := r.cfg.Locate(link, block)
	if err != nil {
		// The cohort's extent is unknown too. Step past a random part of the id
		// space, so that one cohort that cannot be found holds up no other for long.
		state.after = beyond(block.Prefix(uint8(r.randomBelow(proof.MaxPrefixBits))))
		state.graces.keepAll()
		return 0, fmt.Errorf("offer %.12s: %w", block, err)
	}
	state.graces.forgetSeated(r.takeSeated()) // the search may have taken long
	return 0, errors.Join(r.releasePage(rpc.Bound(link), route), r.saveGraces())
}

// noteSeats has the grace begin again for the peer's present seats, however soon it loses them.
// A seat is noted when copies may start to come there, which is before its handover has ended.
func (r *Repairer) noteSeats() {
	for _, route := range r.cfg.Seats.Routes() {
		r.seated.Put(route.Charter.Prefix, route)
	}
}

// takeSeated returns the seats that the peer has had since the last round, which may have come and gone while that ran.
func (r *Repairer) takeSeated() []*wire.Route {
	routes := r.seated.Values(2 * wire.MaxSeats)
	for _, route := range routes {
		r.seated.Delete(route.Charter.Prefix)
	}
	return routes
}

func (r *Repairer) loadGraces() error {
	if r.releaser.saved != nil {
		return nil
	}
	note, err := r.cfg.Store.Note(gracesNote)
	if err != nil && !gone(err) {
		return err
	}
	if codec.Decode(note, &r.releaser.graces) != nil {
		r.releaser.graces = nil // which only makes the grace longer
	}
	for i, g := range r.releaser.graces {
		r.releaser.graces[i].since, r.releaser.graces[i].swept = r.cfg.Now().Add(-g.kept), r.cfg.Now()
	}
	r.releaser.saved = codec.Encode(&r.releaser.graces)
	return nil
}

// saveGraces tries once to write each change of the graces.
func (r *Repairer) saveGraces() error {
	note := codec.Encode(&r.releaser.graces)
	if bytes.Equal(note, r.releaser.saved) {
		return nil
	}
	r.releaser.saved = note
	return errors.Join(r.cfg.Store.SetNote(gracesNote, r.releaser.saved), r.cfg.Store.Sync())
}

// releasePage moves the sweep on through the strays that belong to route.
func (r *Repairer) releasePage(link rpc.Link, route *wire.Route) error {
	state, prefix := &r.releaser, route.Charter.Prefix
	after := state.after
	state.after = beyond(prefix)
	if route.Charter.Seat(r.cfg.Self) >= 0 {
		return nil // news that our seats have yet to catch up with
	}
	now, length, pressed := r.cfg.Now(), r.genesis.Timing.Release.Std(), r.cfg.Leaving() || r.cfg.Store.NeedsRoom()
	g := state.graces.visit(prefix, now, length)
	ripe := g.age >= length
	quiet := !ripe && g.covered == route.Charter.Term // members who lose their copies lose their term too
	if after.IsZero() || !prefix.Contains(after.Block) {
		var rest time.Duration
		if quiet {
			rest = time.Duration(g.pages) * r.genesis.Timing.Reconcile.Std() / quietPages
		} else if !pressed && g.sweptIn == route.Charter.Term {
			rest = min((g.age-length)/backOff, length)
		}
		if now.Sub(g.swept) < rest {
			return nil
		}
		g.pages = 0
		after, g.covering, g.sweptIn = before(prefix), route.Charter.Term, route.Charter.Term
		g.beginSweep(now, r.leastRest(), length)
	}
	entries, err := r.cfg.Store.Scan(prefix, after, wire.MaxHoldings+1) // one more shows whether a full page is the last
	if err != nil {
		return err
	}
	page := entries[:min(fitting(entries, maxChallengeBytes), wire.MaxHoldings)]
	last := len(page) == len(entries)
	if !last {
		state.after = page[len(page)-1].Ref
	}

	h := &handoff{r: r, link: link, route: route, page: page, grace: g, missed: make(map[proof.Ref][]chanceKey),
		ripe: ripe, late: g.age >= r.genesis.Timing.Handover.Std(), pressed: pressed, silent: state.silent}
	h.asked = r.worthAsking(h)
	if g.pages++; quiet { // so there is nothing to offer, and one honest member can tell what has been pruned
		shuffle(r, h.asked)
		h.asked = h.asked[:r.genesis.Faults()+1]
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
	h.countChances()
	if err := h.drop(safe); err != nil || !last {
		return err
	}
	return h.adoptAside()
}

// worthAsking leaves out the members that have been silent in this sweep, unless the page cannot do without them.
// So a member that stalls costs a sweep one timeout, however many pages and cohorts there are.
// Where that would cost it a chance, the member must first have been silent for a quarter of a grace.
func (r *Repairer) worthAsking(h *handoff) []proof.Contact {
	timeouts := 1
	if h.ripe && h.pressed {
		timeouts = max(int(r.genesis.Timing.Release.Std()/4/callTimeout), 1)
	}
	asked := slices.DeleteFunc(r.others(h.route), func(m proof.Contact) bool { return r.releaser.silent[m.ID] >= timeouts })
	if len(asked) < r.genesis.Threshold {
		return r.others(h.route)
	}
	return asked
}

// leastRest is the shortest that [Repairer.jitter] makes the rest between sweeps. One that something wakes sooner counts no chances.
func (r *Repairer) leastRest() time.Duration { return r.genesis.Timing.Reconcile.Std() / 2 * 3 / 4 }

// drop removes copies that route's term has vouched for, unless a newer term is
// known by now. Were receipts to outlive their term, two generations could each
// release to the other.
func (h *handoff) drop(refs []proof.Ref) error {
	if len(refs) == 0 {
		return nil
	}
	r, route, page := h.r, h.route, slices.Concat(h.page, h.orders)
	newest, err := r.cfg.Locate(h.link, refs[0].Block)
	if err != nil || newest.Charter.Term != route.Charter.Term {
		return err
	}
	r.cfg.Store.MakeRoomToRemove()
	if err := r.noteRelease(route.Charter.Prefix, route.Charter.Term); err != nil {
		return err
	}
	if slices.ContainsFunc(refs, r.isShownInHandovers) {
		if err := r.cfg.Store.NoteDropped(route.Charter.Prefix, route.Charter.Term); err != nil {
			return err
		}
	}
	vouched := make(map[proof.Ref]store.Entry, len(page))
	for _, e := range page {
		vouched[e.Ref] = e
	}
	for _, ref := range refs {
		unseated := func() bool {
			_, seated := r.cfg.Seats.Standing(ref.Block)
			return !seated
		}
		err := r.custody.drop(unseated, func() error {
			if same, err := isAsVouched(r.cfg.Store, ref, vouched[ref]); !same {
				return err
			}
			if route.Charter.Gap.Hides(ref.Revision) { // so the members would lack its proof even if it had been saved
				if err := r.cfg.Store.SetAsideIfDoubted(ref); err != nil {
					return err
				}
			}
			for _, key := range h.missed[ref] {
				delete(h.grace.chances, key)
			}
			return cmp.Or(r.cfg.Store.SetNote(lateNote(ref), nil), r.cfg.Store.Remove(ref))
		})
		if err != nil && !gone(err) {
			return fmt.Errorf("release %v: %w", ref, err)
		}
	}
	return r.cfg.Store.Sync()
}

// A copyViewer is what a release looks at before it drops a copy. Upkeep may run between any two looks.
type copyViewer interface {
	HasBytesAside(proof.Ref) (bool, error)
	Entry(proof.Ref) (store.Entry, error)
}

// isAsVouched reports whether a store has no more of a copy than the members have vouched for. That entry is zero for a proposal with no proof.
func isAsVouched(s copyViewer, ref proof.Ref, vouched store.Entry) (bool, error) {
	proven := vouched != store.Entry{}
	if aside, err := s.HasBytesAside(ref); err != nil || aside && proven && !vouched.Held {
		return false, err // no receipt has covered them
	}
	// A proof, bytes or a stamp may have come since the members were asked. This is looked at last, since upkeep may take back what was aside.
	e, err := s.Entry(ref)
	if err != nil && !gone(err) {
		return false, err
	}
	return e == vouched, nil
}

// isShownInHandovers reports whether ref may be a proposal that a handover would copy, or go by the lack of.
func (r *Repairer) isShownInHandovers(ref proof.Ref) bool {
	top, err := r.cfg.Store.Top(ref.Block)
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
