package repair

import (
	"cmp"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// maxReconcileAnswers bounds a round. What it pulled is kept, and the next goes on from there.
const maxReconcileAnswers = 64

type reconciler struct {
	turns map[proof.Prefix]*turn
}

// A turn says when a seat is next compared, and with whom.
type turn struct {
	due    time.Time
	next   int  // index of the neighbour
	hinted bool // a neighbour has already jumped the queue since the last turn
}

// Reconcile compares each seat that is due with one neighbour, taking them in
// turn, and pulls the proofs that we lack.
func (r *Repairer) Reconcile(link rpc.Link) (time.Duration, error) {
	link = rpc.Bound(link)
	period := r.genesis.Timing.Reconcile.Std()
	turns := make(map[proof.Prefix]*turn)
	var pulls []*Pull
	damaged := r.damaged.Values(wire.MaxSeats)
	for _, block := range damaged {
		r.damaged.Delete(block)
	}
	for _, route := range r.cfg.Seats.Routes() {
		prefix, now := route.Charter.Prefix, r.cfg.Now()
		t := r.reconciler.turns[prefix]
		if t == nil {
			t = &turn{due: now.Add(r.jitter(min(period, time.Minute) / 4)), next: r.randomBelow(proof.MaxSigners)}
		}
		turns[prefix] = t
		var partners []proof.Contact
		if slices.ContainsFunc(damaged, prefix.Contains) {
			partners = r.others(route) // any of which may have lost the same
		} else if member, ok := r.partner(route, t, now); ok && !r.isTakingOver(prefix) {
			partners = append(partners, member)
		}
		for _, member := range partners {
			pull := r.newPull(link, prefix)
			pull.Add(member)
			pulls = append(pulls, pull)
		}
	}
	r.reconciler.turns = turns

	drive(link, pulls...)
	return r.endReconcile(pulls)
}

// isTakingOver reports whether a relaxed handover is filling a seat. To reconcile it
// meanwhile, either way, would list all that the handover has yet to bring.
func (r *Repairer) isTakingOver(prefix proof.Prefix) bool {
	last, ok := r.takingOver.Get(prefix)
	return ok && r.cfg.Now().Sub(last) < callTimeout
}

// drive passes answers to pulls until they end, or have had a round's worth.
func drive(link rpc.Link, pulls ...*Pull) {
	for left := maxReconcileAnswers + len(pulls); left > 0 && link.Err() == nil; {
		wait, running := rpc.Forever, false
		for _, p := range pulls {
			rest := p.Resume()
			if done, _ := p.Done(p.sources[0].ID); !done {
				wait, running = min(wait, cmp.Or(rest, wait)), true
			}
		}
		if !running {
			return
		}
		if a, ok := link.Next(link.Now().Add(wait)); ok {
			left--
			for _, p := range pulls {
				p.Handle(a)
			}
		}
	}
}

// partner returns the neighbour to compare a seat with now, if any.
func (r *Repairer) partner(route *wire.Route, t *turn, now time.Time) (proof.Contact, bool) {
	others := r.others(route)
	if id, ok := r.ahead.Get(route.Charter.Prefix); ok && !t.hinted && t.due.After(now) {
		r.ahead.Delete(route.Charter.Prefix)
		if i := route.Charter.Seat(id); i >= 0 {
			t.hinted = true
			return route.Contact(i), true
		}
	}
	// Seats that are nearly due go together, so that an idle peer wakes seldom.
	period := r.genesis.Timing.Reconcile.Std()
	if t.due.Sub(now) > period/8 {
		return proof.Contact{}, false
	}
	t.due, t.next, t.hinted = now.Add(r.jitter(period)), t.next+1, false
	if len(others) == 0 {
		return proof.Contact{}, false
	}
	return others[t.next%len(others)], true
}

// endReconcile syncs what was pulled, and returns the time to the next turn.
func (r *Repairer) endReconcile(pulls []*Pull) (time.Duration, error) {
	wait, gained := r.genesis.Timing.Reconcile.Std(), false
	for _, p := range pulls {
		s := p.sources[0]
		gained = gained || s.gained
		if done, err := p.Done(s.ID); err != nil {
			r.cfg.Log.Debug("reconcile failed", "err", err)
		} else if !done && s.gained {
			r.ahead.Put(p.prefix, s.ID)
			r.reconciler.turns[p.prefix].hinted, wait = false, 0
		}
	}
	for _, t := range r.reconciler.turns {
		wait = min(wait, max(t.due.Sub(r.cfg.Now()), 0))
	}
	if !gained {
		return wait, nil
	}
	return wait, r.cfg.Store.Sync()
}
