package reconcile

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// These bound a round. What it pulled is kept, and the next goes on from there.
	// The time is about what the longest comparison takes on the slowest line.
	maxReconcileAnswers = 64
	maxReconcileTime    = 3 * time.Minute
	// catchUpEvery is how often a seat is compared out of turn, while there is a reason to. An idle seat has none.
	catchUpEvery = 15 * time.Second
)

type state struct {
	turns map[proof.Prefix]*turn
}

// A turn says when a seat is next compared, and with whom.
type turn struct {
	due  time.Time
	next int       // index of the neighbour
	with proof.Key // who has had the last turn

	passed bool // the last turn has failed and passes on, which it does no sooner than it is due

	// Between turns, the seat is compared with neighbours who may be behind or ahead, one after another.
	owed      map[proof.Key]time.Time // since when
	nextOwed  int
	catchUpAt time.Time
	resume    proof.Key // whose last round ended with more to come

	// How the seat stood when it was last looked at.
	summary fingerprint.Summary
	closed  bool
}

// A hint says that a neighbour claims to have more in a seat.
type hint struct {
	prefix proof.Prefix
	member proof.Key
}

// Reconcile compares each seat that is due with one neighbour, taking them in
// turn, and pulls the proofs that we lack.
func (r *Reconciler) Reconcile(link rpc.Link) (time.Duration, error) {
	link = rpc.Bound(link)
	period := r.Genesis.Timing.Reconcile.Std()
	turns := make(map[proof.Prefix]*turn)
	var pulls []*Pull
	damaged := r.damaged.Values(wire.MaxSeats)
	for _, block := range damaged {
		r.damaged.Delete(block)
	}
	for _, route := range r.Seats.Routes() {
		prefix, now := route.Charter.Prefix, r.Now()
		t := r.state.turns[prefix]
		if t == nil {
			t = &turn{due: now.Add(r.Jitter(min(period, time.Minute) / 4)), next: r.RandomBelow(proof.MaxSigners)}
			t.owed, t.nextOwed = make(map[proof.Key]time.Time), t.next
			t.summary, _ = r.Store.Summary(prefix)
		}
		turns[prefix] = t
		r.noteOwed(route, t, now)
		var partners []proof.Contact
		if slices.ContainsFunc(damaged, prefix.Contains) {
			partners = r.Others(route) // any of which may have lost the same
		} else if member, ok := r.partner(route, t, now); ok && !r.isTakingOver(prefix) {
			partners = append(partners, member)
		}
		for _, member := range partners {
			pull := r.newPull(link, prefix)
			pull.Add(member)
			pulls = append(pulls, pull)
		}
	}
	r.state.turns = turns

	drive(link, pulls...)
	return r.endReconcile(pulls)
}

// PullRound pulls for one round the proofs under a prefix that some peers have, whether or not this one has a seat there.
// It reports whether any was news, and whether every source has been heard out. What it has pulled is durable by then.
func (r *Reconciler) PullRound(link rpc.Link, prefix proof.Prefix, sources []proof.Contact) (gained, finished bool, err error) {
	var pulls []*Pull
	for _, source := range sources {
		pull := r.newPull(link, prefix)
		pull.Add(source)
		pulls = append(pulls, pull)
	}
	drive(link, pulls...)
	finished = true
	for _, p := range pulls {
		done, _ := p.Done(p.sources[0].ID) // the other sources may have what one has failed to give
		gained, finished = gained || p.sources[0].gained, finished && done
	}
	if gained {
		err = r.Store.Sync()
	}
	return gained, finished, err
}

// isTakingOver reports whether a relaxed handover is filling a seat. To reconcile it
// meanwhile, either way, would list all that the handover has yet to bring.
func (r *Reconciler) isTakingOver(prefix proof.Prefix) bool {
	last, ok := r.takingOver.Get(prefix)
	return ok && r.Now().Sub(last) < core.CallTimeout
}

// drive passes answers to pulls until they end, or have had a round's worth.
func drive(link rpc.Link, pulls ...*Pull) {
	end := link.Now().Add(maxReconcileTime)
	for left := maxReconcileAnswers + len(pulls); left > 0 && link.Err() == nil && link.Now().Before(end); {
		wait, running := end.Sub(link.Now()), false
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

// noteOwed notes with whom a seat must be compared before their turns. After new revisions that is everybody, since
// any member may have missed them, and learns so from the comparison. So it is too when this peer's term is open again.
func (r *Reconciler) noteOwed(route *wire.Route, t *turn, now time.Time) {
	prefix := route.Charter.Prefix
	summary, _ := r.Store.Summary(prefix) // if the store fails, so will the pull
	standing, _ := r.Seats.Standing(prefix.First())
	changed := summary != t.summary || t.closed && standing.Open
	t.summary, t.closed = summary, !standing.Open
	for _, member := range r.Others(route) {
		if _, hinted := r.ahead.Get(hint{prefix, member.ID}); hinted || changed {
			r.ahead.Delete(hint{prefix, member.ID})
			t.owed[member.ID] = now
		}
	}
	// One that has not answered for a whole period is left to its turn.
	maps.DeleteFunc(t.owed, func(_ proof.Key, since time.Time) bool { return now.Sub(since) > r.Genesis.Timing.Reconcile.Std() })
}

// partner returns the neighbour to compare a seat with now, if any. Nothing puts off a turn that is due.
func (r *Reconciler) partner(route *wire.Route, t *turn, now time.Time) (proof.Contact, bool) {
	others, period := r.Others(route), r.Genesis.Timing.Reconcile.Std()
	// Seats that are nearly due go together, so that an idle peer calls seldom.
	if left := t.due.Sub(now); left <= 0 || left <= period/8 && !t.passed {
		t.passed = false
		if t.due, t.next = now.Add(r.Jitter(period)), t.next+1; len(others) > 0 {
			member := others[t.next%len(others)]
			t.with = member.ID
			return member, true
		}
	}
	if i := route.Charter.Seat(t.resume); i >= 0 {
		t.resume = proof.Key{}
		return route.Contact(i), true
	}
	t.resume = proof.Key{}
	for i := 0; i < len(others) && !now.Before(t.catchUpAt); i++ {
		t.nextOwed++
		if member := others[t.nextOwed%len(others)]; !t.owed[member.ID].IsZero() {
			t.catchUpAt = now.Add(min(catchUpEvery, period))
			return member, true
		}
	}
	return proof.Contact{}, false
}

// endReconcile syncs what was pulled, and returns the time to the next look at the seats.
func (r *Reconciler) endReconcile(pulls []*Pull) (time.Duration, error) {
	wait, gained := min(catchUpEvery, r.Genesis.Timing.Reconcile.Std()), false
	for _, p := range pulls {
		s, t := p.sources[0], r.state.turns[p.prefix]
		gained = gained || s.gained
		done, err := p.Done(s.ID)
		// It may be this peer that is cut off, and by the time that it is back the others may have stopped trying it.
		if soon := r.Now().Add(catchUpEvery); s.ID == t.with && errors.Is(err, rpc.ErrUnreachable) && soon.Before(t.due) {
			t.due, t.passed = soon, true
		}
		if errors.Is(err, rpc.ErrUnreachable) {
			r.OnSilent(p.prefix.First())
		}
		if err != nil {
			r.Log.Debug("reconcile failed", "err", err)
			continue
		}
		delete(t.owed, s.ID)
		if !done && s.gained {
			t.resume = s.ID
		}
	}
	for _, t := range r.state.turns {
		if wait = min(wait, max(t.due.Sub(r.Now()), 0)); t.resume != (proof.Key{}) {
			wait = 0
		}
	}
	if !gained {
		return wait, nil
	}
	return wait, r.Store.Sync()
}

// NoteLost reports a proof or proposal that the store has found damaged, and has its seat reconciled at once.
func (r *Reconciler) NoteLost(ref proof.Ref) {
	r.Report(findings.Finding{Kind: findings.Corruption, Ref: ref, Detail: "its proof or proposal on disk is damaged"})
	r.damaged.Put(ref.Block, ref.Block)
	r.Alarms.Reconcile.Ring()
}
