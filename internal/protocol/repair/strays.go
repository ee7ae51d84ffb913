package repair

import (
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// nextStray returns the first block after a place that the store has something
// for and no seat covers. It skips each seat in one step, so with no strays it
// costs a few seeks however large the store is.
func (r *Repairer) nextStray(routes []*wire.Route, after proof.Ref) (block proof.BlockID, found bool, err error) {
	for {
		block, found, err = r.nextBlock(after)
		if !found {
			return block, false, err
		}
		i := slices.IndexFunc(routes, func(route *wire.Route) bool { return route.Charter.Prefix.Contains(block) })
		if i < 0 {
			return block, true, nil
		}
		after = beyond(routes[i].Charter.Prefix)
	}
}

// nextBlock returns the first block after a place with a proof, a pending proposal, or bytes that are set aside.
func (r *Repairer) nextBlock(after proof.Ref) (block proof.BlockID, found bool, err error) {
	if block, found, err = r.nextListedBlock(after); err != nil {
		return block, false, err
	}
	aside, err := r.cfg.Store.OnlyAside(proof.Prefix{}, after, 1)
	if len(aside) > 0 && (!found || aside[0].Block.Compare(block) < 0) {
		return aside[0].Block, true, nil
	}
	return block, found && err == nil, err
}

// nextListedBlock returns the first block after a place with a proof or a pending proposal.
func (r *Repairer) nextListedBlock(after proof.Ref) (block proof.BlockID, found bool, err error) {
	entries, err := r.cfg.Store.Scan(proof.Prefix{}, after, 1)
	if err != nil {
		return block, false, err
	}
	var pendings []proof.Ref // from the index alone, so that one that cannot be read holds up no other stray

	if r.cfg.Store.Usage().Pendings > 0 { // to find none, the index steps over every one that there has been
		past := proof.Ref{Block: after.Block, Revision: proof.Revision{Term: math.MaxUint64, Seq: math.MaxUint64}}
		pendings, err = r.cfg.Store.PendingAfter(proof.Prefix{}, past, math.MaxUint64, 1)
	}
	switch {
	case len(pendings) > 0 && (len(entries) == 0 || pendings[0].Block.Compare(entries[0].Block) < 0):
		return pendings[0].Block, true, nil
	case len(entries) > 0 && err == nil:
		return entries[0].Block, true, nil
	}
	return block, false, err
}

// beyond returns a place just past every revision under prefix.
func beyond(prefix proof.Prefix) proof.Ref {
	last := proof.Ref{
		Block:    proof.Prefix{Bits: prefix.Bits | ^uint64(0)>>prefix.Len, Len: 64}.First(),
		Revision: proof.Revision{Term: math.MaxUint64, Seq: math.MaxUint64},
	}
	for i := 8; i < len(last.Block); i++ {
		last.Block[i] = 0xff
	}
	return last
}

const (
	gracesNote = "repair/grace-ages"
	maxGraces  = 1024
)

// graces says how long a peer has had strays in each cohort, counting only the
// time for which it has run, since the wall clock may step. It is kept in the
// store, or a peer that restarts every day would never release anything.
type graces []grace

type grace struct {
	prefix proof.Prefix
	since  time.Time
	kept   time.Duration // its age, rounded down so that it seldom needs saving
	seen   bool          // in this sweep
	age    time.Duration // when last seen
	tries  int           // sweeps since it ended, in which the cohort has answered
	tried  time.Time     // when the last of those was counted, or the peer started
	spent  proof.Term    // the term in which the holder has stopped waiting for the last members, if it has
	waits  waits         // for each member, which may outlast the one for the cohort
	going  bool          // copies have gone since the wait ended

	renewed   bool // the wait has begun again for a copy that could not be read, and no whole sweep has come after it
	unawaited bool // no page of this sweep has waited for a member
	unsettled bool // the disk has kept stray proposals from being settled, and they have had no new wait since

	// The term in which t members had every stray: in the last sweep, and in this one so far.
	covered, covering proof.Term
}

func (g *graces) Code(c *codec.Coder) {
	codec.ListFunc(c, (*[]grace)(g), maxGraces, func(e *grace) {
		e.prefix.Code(c)
		codec.Uint(c, &e.kept)
	})
	for i := range *g { // last, so that an older note without them is not misread
		codec.Uint(c, &(*g)[i].spent)
	}
	for i := range *g {
		(*g)[i].waits.Code(c)
	}
	for i := range *g {
		c.Bool(&(*g)[i].unsettled)
	}
}

// visit returns the grace of the strays under prefix, which begins now if they are news.
func (g *graces) visit(prefix proof.Prefix, now time.Time, length time.Duration) *grace {
	if i := slices.IndexFunc(*g, func(e grace) bool { return e.prefix == prefix }); i >= 0 {
		e := &(*g)[i]
		e.seen, e.age = true, now.Sub(e.since)
		e.kept = min(e.age.Truncate(length/8), maxPatience*length)
		return e
	}
	if len(*g) == maxGraces {
		return new(grace)
	}
	*g = append(*g, grace{prefix: prefix, since: now, seen: true})
	return &(*g)[len(*g)-1]
}

// patient reports whether the holder still waits for every member of a term.
// If all its strays have outlasted the waiting, the members of a later term are waited for afresh.
// Once they have begun to go, only newcomers are, or a liar could get a new wait for every few pages by restarting.
func (e *grace) patient(term proof.Term, length time.Duration) bool {
	if e.spent != 0 && term > e.spent && !e.going {
		e.rewind(e.since.Add(e.age), length)
		e.tries = 0
	}
	if e.spent = 0; e.tries >= maxTries || e.age >= maxPatience*length {
		e.spent = term
	}
	return e.spent == 0
}

// waitAfresh begins the wait for every member again.
func (e *grace) waitAfresh(now time.Time, length time.Duration) {
	e.rewind(now, length)
	e.tries, e.spent, e.waits, e.going = 0, 0, waits{}, false
}

// mayRenew reports whether the wait may begin again for what the disk has held up.
func (e *grace) mayRenew() bool { return !e.renewed || e.tries == 0 }

// rewind gives back the time since the grace ended, so that it does not count as waiting for the last members.
func (e *grace) rewind(now time.Time, length time.Duration) {
	if now.Sub(e.since) > length {
		e.since, e.age, e.kept = now.Add(-length), length, length
	}
}

// discount keeps a time in which copies could not be offered from counting as a wait, for the cohort or for any member.
func (e *grace) discount(now time.Time, length time.Duration) {
	e.rewind(now, length)
	e.waits.interrupt()
}

// ripening returns how long it is until the next grace ends, of those that had not when last seen.
func (g graces) ripening(now time.Time, length time.Duration) time.Duration {
	soonest := length
	for _, e := range g {
		if e.age < length {
			soonest = min(soonest, length-now.Sub(e.since))
		}
	}
	return soonest
}

// endSweep forgets the cohorts where the sweep met no strays.
func (g *graces) endSweep() {
	*g = slices.DeleteFunc(*g, func(e grace) bool { return !e.seen })
	for i := range *g {
		(*g)[i].seen = false
	}
}

// forgetSeated forgets the cohorts where the peer has a seat again.
func (g *graces) forgetSeated(routes []*wire.Route) {
	*g = slices.DeleteFunc(*g, func(e grace) bool {
		return slices.ContainsFunc(routes, func(route *wire.Route) bool { return route.Charter.Prefix.Overlaps(e.prefix) })
	})
}

// keepAll carries every cohort over a sweep that has missed some, perhaps because this peer is cut off.
func (g graces) keepAll(now time.Time, length time.Duration) {
	for i := range g {
		g[i].seen = true
		g[i].discount(now, length)
	}
}
