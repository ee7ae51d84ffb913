package reclaim

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/given"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

// An ask is an order as a user gave it. A finisher may since have signed it, or a cancel restated it.
type ask struct {
	retention.Order
	by      given.KeyStart
	void    bool
	carrier retention.Order // from whose stamp the members count its wait
	signers []proof.Key     // of the cancels that have restated it
}

// restsOn reports whether the order is void for as long as some key lacks the right to give it.
func (a ask) restsOn(is func(proof.Key) bool) bool {
	return is(a.Writer) || slices.ContainsFunc(a.signers, is)
}

// A deed is who has written a revision, and when.
type deed struct {
	retention.Order
	by     given.KeyStart
	undone bool // a cancel has taken it back, or it only repeats what was done beneath it
}

func hiddenBy(asks []ask) proof.Revision {
	return reachOf(asks, func(a ask) bool { return a.Hides })
}

func reachOf(asks []ask, counts func(ask) bool) (below proof.Revision) {
	for _, a := range asks {
		if counts(a) {
			below = later(below, a.Below)
		}
	}
	return below
}

func every(ask) bool { return true }

// trace returns a log's standing orders as they were given, and a deed for each of its revisions. All are newest first.
func (s *Sweep) trace(b *block, log []proof.Verified) (asks []ask, deeds []deed) {
	deeds, keys := make([]deed, len(log)), s.knownKeys(log)
	for i, v := range slices.Backward(log) {
		p, own := &v.Proof().Proposal, retention.Standing(log[i:i+1])
		d := deed{Order: retention.Order{Revision: p.Revision, Writer: p.Writer(), Stamped: stampOf(v)}, by: given.StartOf(p.Writer())}
		if retention.IsDisowned(p.ID) {
			d.by = given.By(p.ID)
			if key, known := keys[d.by]; known {
				d.Writer = key
			}
		}
		buries := p.Deleted && i+1 < len(log) && !b.revisions[i+1].deleted
		if !p.Deleted {
			asks = slices.DeleteFunc(asks, func(a ask) bool { return !a.Hides })
		}
		switch {
		case p.Cancels:
			if asks, d.undone = s.restated(b, i, &p.Change, own, asks, deeds); d.undone {
				own = nil
			}
			d.undone = d.undone || p.Deleted && len(own) == 0 // it had no room for the content
		case p.Deleted && !buries && p.HideBelow.Term == 0 && (p.IsOrder() || retention.IsDisowned(p.ID)): // a fence or an erasure
			own, d.undone = nil, true
		case buries && !p.OrdersDelete() && !p.HideBelow.After(b.revisions[i+1].Revision): // a delete that passes for one
			own = append(own, retention.Order{Revision: p.Revision, Below: p.Revision.Next(), Stamped: d.Stamped, Disowned: true})
		}
		for _, o := range slices.Backward(own) {
			a := ask{Order: o, by: d.by, void: s.Rules.Void(b.name, o), carrier: o}
			a.Writer = d.Writer
			asks = append(asks, a)
		}
		deeds[i] = d
	}
	slices.Reverse(asks)
	return asks, deeds
}

func stampOf(v proof.Verified) proof.Time {
	if !v.Stamped() {
		return 0
	}
	return v.Proof().Stamp.Anchor.Epoch.Time
}

// knownKeys returns the keys that a disowned order may name.
func (s *Sweep) knownKeys(log []proof.Verified) map[given.KeyStart]proof.Key {
	if !slices.ContainsFunc(log, func(v proof.Verified) bool { return retention.IsDisowned(v.Proof().Proposal.ID) }) {
		return nil
	}
	keys := map[given.KeyStart]proof.Key{}
	for _, v := range log {
		keys[given.StartOf(v.Proof().Proposal.Writer())] = v.Proof().Proposal.Writer()
	}
	for _, key := range slices.Concat(s.Rules.Entry.Writers, []proof.Key{s.Rules.Entry.Owner, s.Rules.Entry.Holder()}, s.Keys) {
		keys[given.StartOf(key)] = key
	}
	return keys
}

// restated returns those of the orders beneath the cancel at some place in a log that it leaves, and notes which deeds it undoes.
// It reports whether the cancel's own orders only restate them. If not, none is left, so that a thief can hide no new order there.
func (s *Sweep) restated(b *block, at int, cancel *proof.Change, own []retention.Order, beneath []ask, deeds []deed) (left []ask, only bool) {
	pick, only := given.PickIn(*cancel)
	left = slices.DeleteFunc(beneath, func(a ask) bool { return pick.Has(b.placeOf(a.Revision)-at, a.by) })
	floor := later(b.keepFrom, fence)
	only = only && later(hiddenBy(left), floor) == later(cancel.HideBelow, floor)
	if deletes := cancel.OrdersDelete(); only && deletes {
		only = !b.hasContent(reachOf(left, every), b.revisions[at].Revision)
	} else if only {
		only = !slices.ContainsFunc(left, func(a ask) bool { return !a.Hides })
	}
	for i := at + 1; i < len(deeds); i++ {
		deeds[i].undone = deeds[i].undone || !only || pick.Has(i-at, deeds[i].by)
	}
	if !only || len(own) == 0 {
		return nil, only
	}
	for i, a := range left {
		left[i].carrier = own[0]
		if a.Hides {
			left[i].carrier = own[len(own)-1]
		}
		left[i].signers = append(a.signers, left[i].carrier.Writer)
		left[i].void = a.void || s.Rules.Void(b.name, left[i].carrier)
	}
	return left, true
}

// inForce returns the orders that members would go by. One that only restates others is void here once those are.
func inForce(b *block, standing []retention.Order) []retention.Order {
	for i, o := range standing {
		restates := func(a ask) bool { return a.carrier.Revision == o.Revision && a.Revision != o.Revision }
		if slices.ContainsFunc(b.asks, restates) {
			live := reachOf(b.asks, func(a ask) bool { return restates(a) && !a.void })
			standing[i].Disowned = o.Disowned || b.hasContent(live, o.Below)
		}
	}
	return standing
}
