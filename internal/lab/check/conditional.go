package check

import (
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"lanternpost.org/lanternpost/internal/lab/history"
)

// Porcupine's cost grows much faster than its input, and a hot block has
// thousands of writes. But revisions give the order of the commits, so a
// block's history can be cut at any commit and checked a window at a time.
const (
	windowCommits = 32
	windowTimeout = time.Second
)

// A register is the state of the model: a block's newest commit.
type register struct {
	revision history.Revision
	content  history.Digest
}

// A step is one operation on the register: a commit, or a reported conflict.
type step struct {
	write   *call // the call that made it
	witness *call // the call that showed it
	// A commit takes the register from one value to the next. A conflict has neither.
	from, to register
}

func (s *step) isConflict() bool { return s.to == register{} }

func (s *step) apply(r register) (bool, register) {
	switch {
	case s.isConflict():
		return s.write.Want.Before(r.revision), r
	case r != s.from:
		return false, r
	case s.write.Op == history.Put:
		return true, s.to
	}
	// A retry or an adoption may commit a write again, but only on top of itself.
	again := !r.revision.IsZero() && r.content == s.to.content
	return r.revision == s.write.Want || again, s.to
}

// checkConditionals checks that a block's commits and conflicts are those of a
// register with compare-and-set.
func (c *checker) checkConditionals(b *block) {
	if !slices.ContainsFunc(b.calls, func(x *call) bool { return x.Op == history.PutIf }) {
		return
	}
	if c.history.Whole() && len(b.orders) > 0 {
		c.checkAmongOrders(b)
		return
	}
	if !c.history.Whole() || slices.ContainsFunc(b.commits, func(x *call) bool { return b.source(x) == nil }) {
		c.undecided(Conditional)
		return
	}
	rounds := b.rounds(c.history.Skew)
	for len(rounds) > 0 {
		n := min(windowCommits, len(rounds))
		switch linearize(rounds[:n]) {
		case porcupine.Ok:
			c.Promises[Conditional].Kept += n
		case porcupine.Unknown:
			c.Promises[Conditional].Undecided += n
		case porcupine.Illegal:
			// Narrow it to the round at fault, and go on after that one.
			n = 1 + sort.Search(n-1, func(i int) bool { return linearize(rounds[:i+1]) == porcupine.Illegal })
			c.Promises[Conditional].Kept += n - 1
			c.blame(rounds[n-1])
		}
		rounds = rounds[n:]
	}
}

// checkWinners judges each conflict by the revision that it names. A write of unknown outcome excuses nothing here.
func (c *checker) checkWinners(b *block) {
	missing := make(map[history.Revision]*call)
	for _, x := range b.calls {
		if x.Op == history.Final && x.Outcome == history.Absent && len(b.orders) == 0 && c.history.Whole() {
			missing[x.Want] = x
		}
	}
	for _, w := range b.calls {
		if !w.namesWinner() {
			continue
		}
		switch i, seen := b.find(w.Revision); {
		case w.Revision == w.Want, w.Revision.Before(w.Want) && b.expectedExisted(w, c.history.Skew):
			c.violatedWithinF(Conditional, w, "%v: that is not newer than what it expected", w)
		case seen && w.Want.IsZero() && b.commits[i].Op == history.Delete:
			c.violatedWithinF(Conditional, w, "%v: that is a tombstone", w)
		case seen && !b.sentInTime(b.commits[i], w, c.history.Skew):
			c.violatedWithinF(Conditional, w, "%v: that had yet to be written", w)
		case seen:
			c.kept(Conditional)
		case missing[w.Revision] != nil:
			c.violatedWithinF(Conditional, missing[w.Revision], "%v: %v did not find that revision", w, missing[w.Revision])
		default:
			c.undecided(Conditional)
		}
	}
}

// sentInTime reports whether the write behind a commit may have begun before w returned.
func (b *block) sentInTime(commit, w *call, skew time.Duration) bool {
	source := b.source(commit)
	return source == nil || !precedes(w, source, skew)
}

// checkAmongOrders judges the conditional writes of a block that also has deletes or prunes. Those have
// no bytes of their own, so a commit cannot always be traced to its call, and each write is judged by itself.
func (c *checker) checkAmongOrders(b *block) {
	for i, x := range b.commits {
		// A write whose outcome was unknown, or that a rival has committed again, shows only in reads.
		w := b.source(x)
		if w == nil || w.Op != history.PutIf {
			continue
		}
		if under := b.overwritten(w, i, c.history.Skew); under != nil {
			c.violatedWithinF(Conditional, x, "%v cannot have been committed at %v, on top of %v", w, x.Revision, under.Revision)
		} else {
			c.kept(Conditional)
		}
	}
	for _, w := range b.calls {
		switch {
		case w.Op != history.PutIf || w.Outcome != history.Conflict || !b.expectedExisted(w, c.history.Skew):
		case b.mayBeReplaced(w, c.history.Skew):
			c.kept(Conditional)
		default:
			c.violatedWithinF(Conditional, w, "%v: nothing can have replaced that revision by then", w)
		}
	}
}

// overwritten returns a commit that a conditional write has passed over in becoming the i'th, if there is one.
func (b *block) overwritten(w *call, i int, skew time.Duration) *call {
	at := b.commits[i]
	// A prune has the bytes of the write under it, so a read cannot tell it from a commit of that write.
	surely := w.saved() && w.Revision == at.Revision
	again := func(x *call) bool {
		return x.Op != history.Delete && !(surely && x.Op == history.Prune) && x.Content == w.Content
	}
	for i > 0 && again(b.commits[i-1]) {
		i--
	}
	if i == 0 || !w.Want.Before(b.commits[i-1].Revision) {
		return nil
	}
	// A tombstone counts as no revision, and one may have been committed where nobody saw it. A prune leaves it a tombstone.
	last := i - 1
	for last > 0 && b.commits[last].Op == history.Prune {
		last--
	}
	deleted := func(x *call) bool {
		return x.Op == history.Delete && !precedes(w, x, skew) &&
			(x.Outcome == history.Unknown || !x.Revision.Before(b.commits[last].Revision) && x.Revision.Before(at.Revision))
	}
	if w.Want.IsZero() && slices.ContainsFunc(b.orders, deleted) {
		return nil
	}
	return b.commits[i-1]
}

// mayBeReplaced reports whether something can explain why w met a conflict.
func (b *block) mayBeReplaced(w *call, skew time.Duration) bool {
	seen := func(x *call) bool { return w.Want.Before(x.Revision) && b.sentInTime(x, w, skew) }
	// A write of unknown outcome can take effect at any later time, but only on what it expected itself.
	unseen := func(x *call) bool {
		outdated := x.Op == history.PutIf && !x.Want.IsZero() && x.Want.Before(w.Want)
		return x.Op.IsWrite() && x.Outcome == history.Unknown && !precedes(w, x, skew) && !outdated
	}
	return slices.ContainsFunc(b.commits, seen) || slices.ContainsFunc(b.calls, unseen) || b.mayBeCommittedAgain(w, skew)
}

// mayBeCommittedAgain reports whether a conditional write can have found pending what w expected, and
// finished it at a new revision. That can happen to each such copy in turn, until the revision is saved.
func (b *block) mayBeCommittedAgain(w *call, skew time.Duration) bool {
	i := slices.IndexFunc(b.calls, func(x *call) bool { return x.saved() && x.Revision == w.Want })
	if i < 0 {
		return !w.Want.IsZero() && w.namesWinner() // which is then judged by itself
	}
	return slices.ContainsFunc(b.calls, func(y *call) bool {
		x := b.calls[i]
		return y.Op != history.Put && y.Op.IsWrite() && y != x && !precedes(x, y, skew) && !precedes(y, x, skew)
	})
}

// blame reports the round that made a window illegal.
func (c *checker) blame(r round) {
	if s := r.commit; s != nil {
		if ok, _ := s.apply(r.from); !ok || r.conflict == nil {
			c.violatedWithinF(Conditional, s.witness, "%v cannot have been committed at %v, on top of %v",
				s.write, s.to.revision, r.from.revision)
			return
		}
	}
	c.violatedWithinF(Conditional, r.conflict.witness, "%v: nothing can have replaced that revision by then", r.conflict.write)
}

// A round is what happened to one value of the register: the commit that
// replaced it, and the earliest conflict that said it had been replaced.
// Either may be nil.
type round struct {
	from             register
	commit, conflict *step
	operations       []porcupine.Operation
}

func (r *round) add(s *step, from, until time.Duration) *step {
	r.operations = append(r.operations, porcupine.Operation{Input: s, Call: int64(from), Return: int64(until)})
	return s
}

func linearize(rounds []round) porcupine.CheckResult {
	var operations []porcupine.Operation
	for _, r := range rounds {
		operations = append(operations, r.operations...)
	}
	model := porcupine.Model{
		Init: func() any { return rounds[0].from },
		Step: func(state, input, _ any) (bool, any) { return input.(*step).apply(state.(register)) },
	}
	return porcupine.CheckOperationsTimeout(model, operations, windowTimeout)
}

// rounds turns a block's calls into operations on the register. A commit
// happens after its write began and before anybody saw it, which may be long
// after that write returned.
func (b *block) rounds(skew time.Duration) []round {
	rounds := make([]round, len(b.commits)+1)
	began := always
	for i, x := range b.commits {
		w, to := b.source(x), register{x.Revision, x.Content}
		// A commit out of order in time breaks Ordered, and is not counted again here.
		began = max(began, w.Start)
		rounds[i].commit = rounds[i].add(&step{w, x, rounds[i].from, to}, w.Start, max(began, x.End+skew))
		rounds[i+1].from = to
	}
	hidden := b.hiddenCommits(skew)
	for _, x := range b.calls {
		if x.Outcome != history.Conflict || !b.expectedExisted(x, skew) {
			continue
		}
		i := b.roundOf(x.Want)
		r := &rounds[i]
		if r.conflict != nil {
			continue // whatever explains the earliest conflict explains the rest
		}
		// A conditional commit on the same revision shows that nothing was hidden.
		noneHidden := r.commit != nil && r.commit.write.Op == history.PutIf && r.commit.write.Want == x.Want
		if noneHidden || hidden[i] > x.End+skew {
			r.conflict = r.add(&step{write: x, witness: x}, x.Start, x.End+skew)
		}
	}
	return rounds
}

// roundOf returns the round in which the register is at a revision.
func (b *block) roundOf(r history.Revision) int {
	i, found := b.find(r)
	if found {
		i++
	}
	return i
}

// hiddenCommits returns, for each round, the earliest time at which a commit
// that no client saw could have replaced its value.
func (b *block) hiddenCommits(skew time.Duration) []time.Duration {
	earliest := never
	savedAt := make(map[history.Revision]time.Duration)
	var failed []*call // conditional writes that may have committed another's proposal
	for _, x := range b.calls {
		switch {
		case x.saved():
			savedAt[x.Revision] = x.End
		case x.Op != history.PutIf && x.Op.IsWrite() && x.Outcome == history.Unknown:
			earliest = min(earliest, x.Start)
		case x.Op == history.PutIf:
			failed = append(failed, x)
		}
	}
	// firstStart[j] is the earliest start among failed[j:], which is sorted by End.
	firstStart := make([]time.Duration, len(failed)+1)
	firstStart[len(failed)] = never
	for j, x := range slices.Backward(failed) {
		firstStart[j] = min(x.Start, firstStart[j+1])
	}

	hidden := make([]time.Duration, len(b.commits)+1)
	for i, x := range slices.Backward(b.commits) {
		w := b.source(x)
		hidden[i+1] = earliest
		// Until a commit is saved, a conditional write may take it for pending
		// and commit it again.
		j := sort.Search(len(failed), func(j int) bool { return failed[j].End+skew >= w.Start })
		if at, saved := savedAt[x.Revision]; !saved || firstStart[j] <= at+skew {
			hidden[i+1] = min(earliest, firstStart[j])
		}
		// For the rounds before it, any earlier attempt of this write is one too.
		earliest = min(earliest, w.Start)
	}
	hidden[0] = earliest
	// A conditional write of unknown outcome can have replaced only what it expected.
	for _, x := range failed {
		if x.Outcome == history.Unknown {
			i := b.roundOf(x.Want)
			hidden[i] = min(hidden[i], x.Start)
		}
	}
	return hidden
}
