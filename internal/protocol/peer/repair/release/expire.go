package release

import (
	"errors"
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// supersededFor is how long a pending proposal outlives the proof of a later revision. Its own proof may still
	// be on the way, and will want the bytes. A write that has lost a race goes by who lacks it for half as long.
	supersededFor = 10 * time.Minute
	// maxExpiring bounds the proposals that are looked at in that time.
	maxExpiring = 64 << 10
)

type expirer struct {
	superseded []proof.Ref // the pending proposals that were found to be
	due        time.Time   // when they have been for long enough
	after      proof.Ref   // where the next search goes on
}

// Expire drops the proposals in the peer's seats that came to nothing. Such a one has long been superseded by a proven revision, and
// every member says that it has no proof of it. So it was never saved. journal/expiry.md has the argument.
// A proposal outside the seats is left to Release.
func (r *Releaser) Expire(link rpc.Link) (_ time.Duration, err error) {
	state, routes := &r.expirer, r.Seats.Routes()
	for _, route := range routes {
		r.fetcher.NoteDeparted(route) // since each new term wakes this job
	}
	if wait := state.due.Sub(r.Now()); wait > 0 {
		return min(wait, r.Genesis.Timing.Reconcile.Std()), nil
	}
	if len(state.superseded) == 0 {
		err = r.findSuperseded()
		state.due = r.Now().Add(supersededFor)
		return 0, err
	}
	page := state.superseded[:min(len(state.superseded), wire.MaxHoldings)]
	state.superseded = state.superseded[len(page):]
	for _, route := range routes {
		err = errors.Join(err, r.expireIn(rpc.Bound(link), route, page))
	}
	return r.Pacer.Sent(r.Genesis.CohortSize * len(page) * core.ItemBytes), err
}

func (r *Releaser) findSuperseded() error {
	state := &r.expirer
	if state.superseded = nil; r.Store.Usage().Pendings == 0 { // to find none, the index steps over every one that there has been
		return nil
	}
	refs, err := r.Store.PendingAfter(proof.Prefix{}, state.after, math.MaxUint64, wire.MaxHoldings)
	for seen := 0; len(refs) > 0 && seen < maxExpiring; {
		for _, state.after = range refs {
			if top, _ := r.Store.Top(state.after.Block); top.Newest.Revision.After(state.after.Revision) {
				state.superseded = append(state.superseded, state.after)
			}
		}
		seen += len(refs)
		refs, err = r.Store.PendingAfter(proof.Prefix{}, state.after, math.MaxUint64, wire.MaxHoldings)
	}
	if len(refs) == 0 {
		state.after = proof.Ref{}
	}
	return err
}

// expireIn deals with those of some superseded proposals that lie in one seat. If a member has the proof of one, that is adopted.
func (r *Releaser) expireIn(link rpc.Link, route *wire.Route, refs []proof.Ref) error {
	ch := &route.Charter
	m := &wire.Survey{Block: ch.Prefix.First()}
	for _, ref := range refs {
		if ch.Prefix.Contains(ref.Block) && !ch.Gap.Hides(ref.Revision) { // in a gap, the members would lack its proof even if it had been saved
			m.Holdings = append(m.Holdings, wire.Holding{Ref: ref})
		}
	}
	if len(m.Holdings) == 0 || !r.IsOpen(route) {
		return nil
	}
	h := &handoff{r: r, link: link, route: route, asked: r.Others(route), silent: make(map[proof.Key]int)}
	members := h.askAndAdopt(m)
	for i, asked := range m.Holdings {
		open := 1 + core.Count(members, i, wire.Lacks) + core.Count(members, i, wire.Pruned)
		mayHaveIt := func(c proof.Contact) bool { return !says(members, c.ID, i, wire.Lacks, wire.Pruned) }
		if open < r.Genesis.Threshold || slices.ContainsFunc(h.asked, mayHaveIt) {
			continue
		}
		if err := r.Store.Expire(asked.Ref); err != nil {
			return err
		}
	}
	return nil
}
