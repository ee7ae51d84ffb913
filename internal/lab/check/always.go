package check

import (
	"slices"

	"lanternpost.org/lanternpost/internal/lab/history"
)

// checkProofs checks that whatever a client returned was proven, and that
// what it read is what it asked for and what some writer sent.
func (c *checker) checkProofs(b *block) {
	for _, x := range b.calls {
		if x.Outcome != history.OK {
			continue
		}
		promise := Proven
		if x.Op.IsWrite() {
			promise = Saved
		}
		sentInTime := func(w *call) bool { return !precedes(x, w, c.history.Skew) }
		switch {
		case !x.Verified || x.Revision.IsZero():
			c.violated(promise, b.id, "%v has no valid proof for its bytes", x)
		case x.Op.IsWrite():
			c.kept(promise)
		case x.Op != history.Get && x.Revision != x.Want:
			c.violated(promise, b.id, "%v returned another revision", x)
		case slices.ContainsFunc(b.writes[x.Content], sentInTime):
			c.kept(promise)
		case !c.history.Whole():
			c.undecided(promise)
		default:
			c.violated(promise, b.id, "%v returned bytes that no writer had sent", x)
		}
	}
}

// checkFloors checks that no client read, or was told "absent", below a
// revision that it had already returned or saved.
func (c *checker) checkFloors(b *block) {
	floors := make(map[uint32]staircase)
	for _, x := range b.calls {
		if x.Op == history.Get && answered(x) {
			if floor := floors[x.Client].before(x.Start); b.shown(x, c.history.Skew).Before(floor.revision) {
				c.violated(Floor, b.id, "%v came after %v", x, floor.by)
			} else {
				c.kept(Floor)
			}
		}
		if x.proven() && x.Op != history.Final {
			floors[x.Client] = floors[x.Client].with(mark{x.Revision, x})
		}
	}
}

// answered reports whether a read said what the block holds.
func answered(x *call) bool { return x.proven() || x.Outcome == history.Absent }

// checkSurvival checks each saved revision against the final reads.
func (c *checker) checkSurvival(b *block) {
	finals := make(map[history.Revision]*call)
	for _, x := range b.calls {
		if best := finals[x.Want]; x.Op == history.Final && (best == nil || !best.proven()) {
			finals[x.Want] = x
		}
	}
	for _, w := range b.calls {
		if !w.saved() || b.mayBeGone(w) {
			continue
		}
		switch final := finals[w.Revision]; {
		case final == nil:
			c.undecided(Survives)
		case final.proven() && final.Revision == w.Revision && (final.Content == w.Content || final.Forked):
			c.kept(Survives)
		case c.cohorts.noHonestHolder(w):
			c.excused(Survives)
		default:
			c.violated(Survives, b.id, "%v was saved, but %v did not return it", w, final)
		}
	}
}
