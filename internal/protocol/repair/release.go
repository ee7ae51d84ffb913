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

// A member that does not take a copy may be slow, busy, full or away, and the only honest one. It may also be a liar who never will.
// So it holds up a release for maxTries sweeps after the grace, or after it was seated. With the public timers, those outlast the stewards' wait for a silent
// member, and fill one whose line has an eighth of 1 Mbit/s to spare. A peer that restarts too often to finish them stops waiting after maxPatience graces.
const maxTries, maxPatience = 8, 4

type releaser struct {
	after  proof.Ref // the sweep's place; zero between sweeps
	graces graces
	saved  []byte // graces as the store has them; nil until read

	worked time.Time // when the last round ended that could read the store

	silent map[proof.Key]bool // the members that have let their last survey in this sweep time out
}

// Release deals with one page of strays, the copies that lie outside this peer's
// seats. It offers them to today's cohort, however long the peer was away, and
// once the grace period is over it drops those that t members prove they hold.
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
	defer r.discountStandstill()()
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
		state.graces.keepAll(r.cfg.Now(), r.genesis.Timing.Release.Std())
		return 0, fmt.Errorf("offer %.12s: %w", block, err)
	}
	state.graces.forgetSeated(r.takeSeated()) // the search may have taken long
	return 0, errors.Join(r.releasePage(rpc.Bound(link), route), r.saveGraces())
}

// discountStandstill keeps a long time without a round from counting as a wait for any member. The process
// may have been paused, or its store out of use. The round that is beginning must call the result when it ends.
func (r *Repairer) discountStandstill() (ended func()) {
	state, began, length := &r.releaser, r.cfg.Now(), r.genesis.Timing.Release.Std()
	if began.Sub(state.worked) > length+r.genesis.Timing.Reconcile.Std() {
		state.graces.keepAll(began, length)
	}
	return func() {
		if state.worked = r.cfg.Now(); state.worked.Sub(began) > max(length, longestRound) {
			state.worked = began
		}
	}
}

// longestRound is far more than a page takes on a slow line. A round that takes longer has stood still.
const longestRound = time.Hour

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
	r.undropped.forgetSeated(routes)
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
		r.releaser.graces[i].since, r.releaser.graces[i].tried = r.cfg.Now().Add(-g.kept), r.cfg.Now()
	}
	r.releaser.saved, r.releaser.worked = codec.Encode(&r.releaser.graces), r.cfg.Now()
	return nil
}

// saveGraces tries once to write each change of the graces.
func (r *Repairer) saveGraces() error {
	if bytes.Equal(codec.Encode(&r.releaser.graces), r.releaser.saved) {
		return nil
	}
	return r.writeGraces()
}

func (r *Repairer) writeGraces() error {
	r.releaser.saved = codec.Encode(&r.releaser.graces)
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
	g := state.graces.visit(prefix, r.cfg.Now(), r.genesis.Timing.Release.Std())
	ripe := g.age >= r.genesis.Timing.Release.Std()
	if !ripe && g.covered == route.Charter.Term {
		return nil // members who lose their copies lose their term too
	}
	if after.IsZero() || !prefix.Contains(after.Block) {
		after, g.covering, g.unawaited = before(prefix), route.Charter.Term, true
	}
	entries, err := r.cfg.Store.Scan(prefix, after, wire.MaxHoldings+1) // one more shows whether a full page is the last
	if err != nil {
		g.discount(r.cfg.Now(), r.genesis.Timing.Release.Std()) // the rest of its copies are not offered in this sweep
		return err
	}
	page := entries[:min(fitting(entries, maxChallengeBytes), wire.MaxHoldings)]
	last := len(page) == len(entries)
	if !last {
		state.after = page[len(page)-1].Ref
	}
	unread := r.waitForRecovered(g, page)

	h := &handoff{r: r, link: link, route: route, page: page, ripe: ripe, late: g.age >= r.genesis.Timing.Handover.Std()}
	r.surveyPatiently(h, g, last)
	if !h.covered() {
		g.covering = 0
	}
	if g.unawaited = g.unawaited && len(h.awaited) == 0; last {
		g.covered, g.renewed = g.covering, g.renewed && !g.unawaited
	}
	if h.offer() && h.ripe {
		h.survey()
	}
	safe := append(h.challenge(), h.turnedAway()...)
	safe = append(safe, h.challengeOrders()...)
	safe = h.withoutUnread(safe, append(unread, h.noteUnread(g)...))
	h.fetchAside()
	defer rpc.Sleep(link, h.rest)
	if last {
		unproven, adopted, err := h.settleProposals()
		waited := h.proposalsHaveWaited(g, err != nil || h.unstored)
		if err != nil {
			return err
		} else if adopted {
			g.covered = 0
		}
		// Proposals are dropped on the strength of the handover that carried them
		// over. An incomplete one may yet come back for them.
		if h.ripe && waited && !route.Charter.Incomplete() {
			safe = append(safe, unproven...)
		}
	}
	safe = append(safe, h.clearUnstored()...)
	g.going = g.going || !h.patient && len(safe) > 0
	if regained, err := r.waitForRegained(); regained || err != nil {
		return err
	}
	if err := r.drop(link, route, safe, slices.Concat(page, h.orders)); err != nil || !last {
		return err
	}
	return h.adoptAside(g)
}

// surveyPatiently settles whom a page must wait for, surveys it, and counts that towards the waits.
func (r *Repairer) surveyPatiently(h *handoff, g *grace, last bool) {
	ch, length := &h.route.Charter, r.genesis.Timing.Release.Std()
	h.patient = g.patient(ch.Term, length)
	g.waits.seat(ch.Members, r.cfg.Now(), g.age, length)
	for _, m := range ch.Members {
		if h.patient || !g.waits.isOver(m.ID, length) {
			h.awaited = append(h.awaited, m.ID)
		}
	}
	h.asked = r.worthAsking(h)
	h.survey()
	if len(h.members) <= r.genesis.Faults() { // it may be this peer that is cut off
		g.discount(r.cfg.Now(), length)
	} else if last && h.ripe && r.cfg.Now().Sub(g.tried) >= r.leastRest() {
		g.tries, g.tried = g.tries+1, r.cfg.Now()
		g.waits.tried()
	}
}

// worthAsking leaves out the members that have been silent in this sweep, unless the page is using up their wait or cannot do without them.
// So outside its wait, a member that stalls costs a sweep one timeout, however many pages and cohorts there are.
func (r *Repairer) worthAsking(h *handoff) []proof.Contact {
	asked := slices.DeleteFunc(r.others(h.route), func(m proof.Contact) bool {
		return r.releaser.silent[m.ID] && !(h.ripe && slices.Contains(h.awaited, m.ID))
	})
	if len(asked) < r.genesis.Threshold {
		return r.others(h.route)
	}
	return asked
}

// leastRest is the shortest that [Repairer.jitter] makes the rest between sweeps. One that something wakes sooner does not count as a try.
func (r *Repairer) leastRest() time.Duration { return r.genesis.Timing.Reconcile.Std() / 2 * 3 / 4 }

// drop removes copies that route's term has vouched for, unless a newer term is
// known by now. Were receipts to outlive their term, two generations could each
// release to the other.
func (r *Repairer) drop(link rpc.Link, route *wire.Route, refs []proof.Ref, page []store.Entry) error {
	if len(refs) == 0 {
		return nil
	}
	newest, err := r.cfg.Locate(link, refs[0].Block)
	if err != nil || newest.Charter.Term != route.Charter.Term {
		return err
	}
	vouched := make(map[proof.Ref]store.Entry, len(page))
	for _, e := range page {
		vouched[e.Ref] = e
	}
	if err = r.remove(route, refs, vouched); err == nil || !r.leavesUnwritable() {
		return err
	}
	for _, ref := range refs {
		if !route.Charter.Gap.Hides(ref.Revision) || r.cfg.Store.SetAsideIfDoubted(ref) == nil {
			r.undropped.add(ref, vouched[ref])
		}
	}
	return nil
}

// remove takes copies out of the store for good, unless they have changed since they were vouched for.
func (r *Repairer) remove(route *wire.Route, refs []proof.Ref, vouched map[proof.Ref]store.Entry) error {
	r.cfg.Store.MakeRoomToRemove()
	if err := r.noteRelease(route.Charter.Prefix, route.Charter.Term); err != nil {
		return err
	}
	if slices.ContainsFunc(refs, r.isShownInHandovers) {
		if err := r.cfg.Store.NoteDropped(route.Charter.Prefix, route.Charter.Term); err != nil {
			return err
		}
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
			return cmp.Or(r.cfg.Store.SetNote(lateNote(ref), nil), r.cfg.Store.SetNote(unreadNote(ref), nil), r.cfg.Store.Remove(ref))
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
