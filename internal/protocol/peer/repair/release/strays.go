package release

import (
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// nextStray returns the first block after a place that the store has something
// for and no seat covers. It skips each seat in one step, so with no strays it
// costs a few seeks however large the store is.
func (r *Releaser) nextStray(routes []*wire.Route, after proof.Ref) (block proof.BlockID, found bool, err error) {
	for {
		block, found, err = r.nextBlock(after)
		if !found {
			return block, false, err
		}
		i := slices.IndexFunc(routes, func(route *wire.Route) bool { return route.Charter.Prefix.Contains(block) })
		if i < 0 {
			return block, true, nil
		}
		after = core.Beyond(routes[i].Charter.Prefix)
	}
}

// nextBlock returns the first block after a place with a proof, a pending proposal, or bytes that are set aside.
func (r *Releaser) nextBlock(after proof.Ref) (block proof.BlockID, found bool, err error) {
	if block, found, err = r.nextListedBlock(after); err != nil {
		return block, false, err
	}
	aside, err := r.Store.OnlyAside(proof.Prefix{}, after, 1)
	if len(aside) > 0 && (!found || aside[0].Block.Compare(block) < 0) {
		return aside[0].Block, true, nil
	}
	return block, found && err == nil, err
}

// nextListedBlock returns the first block after a place with a proof or a pending proposal.
func (r *Releaser) nextListedBlock(after proof.Ref) (block proof.BlockID, found bool, err error) {
	entries, err := r.Store.Scan(proof.Prefix{}, after, 1)
	if err != nil {
		return block, false, err
	}
	var pendings []proof.Ref // from the index alone, so that one that cannot be read holds up no other stray

	if r.Store.Usage().Pendings > 0 { // to find none, the index steps over every one that there has been
		past := proof.Ref{Block: after.Block, Revision: proof.Revision{Term: math.MaxUint64, Seq: math.MaxUint64}}
		pendings, err = r.Store.PendingAfter(proof.Prefix{}, past, math.MaxUint64, 1)
	}
	switch {
	case len(pendings) > 0 && (len(entries) == 0 || pendings[0].Block.Compare(entries[0].Block) < 0):
		return pendings[0].Block, true, nil
	case len(entries) > 0 && err == nil:
		return entries[0].Block, true, nil
	}
	return block, false, err
}

const (
	gracesNote = "repair/grace-ages"
	maxGraces  = 1024
	// One member can keep strays from going for as long as it sits, and ask for their bytes each time. So within a
	// term, a holder that is not pressed rests for one part in backOff of the time that they are overdue, up to a grace.
	backOff = 16
	// Within the grace, a cohort that has all the strays is asked only what has been pruned since, and about at most quietPages pages in each period of reconciling.
	quietPages = 10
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

	swept   time.Time     // when the last sweep began that came after a whole rest
	sweptIn proof.Term    // the term of the last sweep
	pages   int           // that the last sweep has gone through
	gap     time.Duration // between the last two such sweeps
	worth   uint8         // the chances that this sweep counts for

	chances chances
	saved   []savedCount // those of them that outlast a restart

	// The term in which t members had every stray: in the last sweep, and in this one so far.
	covered, covering proof.Term
}

func (g *graces) Code(c *codec.Coder) {
	codec.ListFunc(c, (*[]grace)(g), maxGraces, func(e *grace) {
		e.prefix.Code(c)
		codec.Uint(c, &e.kept)
		codec.List(c, &e.saved, maxSavedChances)
	})
}

// visit returns the grace of the strays under prefix, which begins now if they are news.
func (g *graces) visit(prefix proof.Prefix, now time.Time, length time.Duration) *grace {
	e := &grace{prefix: prefix, since: now}
	if i := slices.IndexFunc(*g, func(e grace) bool { return e.prefix == prefix }); i >= 0 {
		e = &(*g)[i]
	} else if len(*g) < maxGraces {
		*g = append(*g, *e)
		e = &(*g)[len(*g)-1]
	}
	if e.chances == nil {
		e.chances = make(chances)
		for _, m := range e.saved {
			e.chances[m.key] = m.count
		}
	}
	e.seen, e.age = true, now.Sub(e.since)
	e.kept = min(e.age.Truncate(length/8), backOff*length)
	return e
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

// endSweep forgets the cohorts where the sweep met no strays, and chooses the chances to save.
func (g *graces) endSweep() {
	*g = slices.DeleteFunc(*g, func(e grace) bool { return !e.seen })
	room := maxSavedChances
	for i := range *g {
		e := &(*g)[i]
		e.seen, e.saved = false, e.chances.first(room)
		room -= len(e.saved)
	}
}

// forgetSeated forgets the cohorts where the peer has a seat again.
func (g *graces) forgetSeated(routes []*wire.Route) {
	*g = slices.DeleteFunc(*g, func(e grace) bool {
		return slices.ContainsFunc(routes, func(route *wire.Route) bool { return route.Charter.Prefix.Overlaps(e.prefix) })
	})
}

// keepAll carries every cohort over a sweep that has missed some, perhaps because this peer is cut off.
func (g graces) keepAll() {
	for i := range g {
		g[i].seen = true
	}
}
