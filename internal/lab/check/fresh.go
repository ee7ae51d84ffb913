package check

import (
	"time"

	"lanternpost.org/lanternpost/internal/lab/history"
)

// checkCommits checks each revision that any client saw against every other
// sighting of it, and against the write that sent its bytes.
func (c *checker) checkCommits(b *block) {
	seen := timeline{skew: c.history.Skew}
	rivals := make(map[history.Revision]*call)
	shown := make(map[history.Digest]*call)
	for _, x := range b.calls {
		if x.proven() || x.namesWinner() {
			seen.add(x.Revision, x)
		}
		if !x.proven() {
			continue
		}
		shown[x.Content] = x
		if i, _ := b.find(x.Revision); x.Proposal != b.commits[i].Proposal || x.Content != b.commits[i].Content {
			rivals[x.Revision] = x
		}
	}
	for _, x := range b.commits {
		if rival := rivals[x.Revision]; rival == nil {
			c.kept(OneProposal)
		} else {
			c.violatedWithinF(OneProposal, rival, "%v and %v returned different proposals", x, rival)
		}
		if w := b.source(x); w == nil {
			c.undecided(Ordered)
		} else if top := seen.before(w); top.revision.Before(x.Revision) {
			c.kept(Ordered)
		} else {
			c.violatedWithinF(Ordered, x, "%v began after %v, yet was committed at %v", w, top.by, x.Revision)
		}
	}
	for _, w := range b.calls {
		if !w.Op.Sends() || (w.Outcome != history.Refused && w.Outcome != history.Conflict) {
			continue
		}
		if x := shown[w.Content]; x == nil {
			c.kept(NoEffect)
		} else if b.source(x) == nil {
			c.undecided(NoEffect)
		} else {
			c.violatedWithinF(NoEffect, x, "%v said it had no effect, but %v returned its bytes", w, x)
		}
	}
}

// checkFreshness finds the misses, and checks the reads that claimed to be fresh.
func (c *checker) checkFreshness(b *block) {
	skew := c.history.Skew
	saved, settled := timeline{skew: skew}, timeline{skew: skew}
	savedBy := make(map[history.Revision]*call)
	for _, x := range b.calls {
		switch {
		case x.saved():
			saved.add(x.Revision, x)
			settled.add(x.Revision, x)
			savedBy[x.Revision] = x
		case x.namesWinner():
			settled.add(x.Revision, x)
		case x.Op != history.Prune && x.Outcome == history.Conflict && b.expectedExisted(x, skew):
			// A conflict is reported only once something newer is saved.
			settled.add(history.Revision{Term: x.Want.Term, Seq: x.Want.Seq + 1}, x)
		}

		c.Missed[x.index] = !answered(x) && x.Outcome != history.Conflict
		switch {
		case x.Op == history.Get && answered(x):
			shown := b.shown(x, skew)
			c.Missed[x.index] = shown.Before(saved.before(x).revision)
			c.checkGap(x, saved.before(x).by)
			top := settled.before(x)
			c.checkClaim(x, shown.Before(top.revision), top.by)
		case x.Op == history.GetRevision && x.Outcome == history.Absent:
			w := savedBy[x.Want]
			c.Missed[x.index] = w != nil && precedes(w, x, skew) && !b.mayBeGone(w)
			c.checkGap(x, w)
			c.checkClaim(x, c.Missed[x.index], w)
		}
	}
}

// checkClaim judges a read that may have overlooked an earlier call.
func (c *checker) checkClaim(read *call, stale bool, overlooked *call) {
	switch {
	case !read.Fresh && read.Outcome != history.Absent:
		// It said that it was unconfirmed: at worst a miss.
	case stale:
		c.violatedWithinF(Fresh, read, "%v claimed to be fresh, but came after %v", read, overlooked)
	default:
		c.kept(Fresh)
	}
}

// checkGap judges the reads that checkClaim excuses because members were lost.
// Such a read may miss a saved write, but not without saying so.
func (c *checker) checkGap(read, saved *call) {
	within := func(flaws flaw) bool { return read.End+c.history.Skew < c.cohorts.breach(read.Block, flaws).at }
	switch {
	case read.Gap && read.Fresh:
		c.violated(Gap, read.Block, "%v claimed to be fresh in spite of a gap", read)
	case !c.Missed[read.index] || within(bad):
	case read.Gap || !read.Fresh && read.Outcome != history.Absent:
		c.kept(Gap)
	case within(deceiving):
		c.violated(Gap, read.Block, "%v came after %v, and said nothing of a gap", read, saved)
	default:
		c.excused(Gap)
	}
}

// expectedExisted reports whether the state that a conditional write expected
// had certainly been reached when it began, so that only something newer can
// make it conflict.
func (b *block) expectedExisted(x *call, skew time.Duration) bool {
	i, found := b.find(x.Want)
	return x.Want.IsZero() || (found && precedes(b.commits[i], x, skew))
}
