package ledger

import (
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// A Course is how a ledger stands to the changes of council that are known from elsewhere.
type Course uint8

const (
	OnCourse  Course = iota // it has made them, or is signing the one that it lacks
	Overtaken               // a quorum has agreed on blocks that it lacks
	Forked                  // it has gone past one without making it, so it is a second history
)

// Course judges the ledger by successions that have been verified, from genesis on.
//
// A ledger that is signing the last of them is not overtaken. Any steward can put that succession
// together from signatures that are still on their way, and the block that completes it needs votes.
func (s *State) Course(known []proof.Succession) Course {
	own := s.Successions()
	// Each succession names the whole history before it, so one comparison does for all.
	if last := min(len(own), len(known)) - 1; last >= 0 && !own[last].SameAs(&known[last]) {
		return Forked
	}
	if len(own) >= len(known) {
		return OnCourse
	}
	switch next, signing := &known[len(own)], s.council.next; {
	case s.nextTerm() > next.From, s.nextTerm() == next.From && s.history.root() != next.History, signing != nil && !signing.SameAs(next):
		return Forked
	case signing == nil, len(known) > len(own)+1:
		return Overtaken
	}
	return OnCourse
}

// Contradicts reports whether a state from a later block cannot have come from s.
// It cannot compare the epochs of a volume that only the later state has filled, unless that still keeps them.
func (s *State) Contradicts(later *State) bool {
	ours, theirs := s.EpochLog(), later.EpochLog()
	if later.history.epochs < s.history.epochs || later.Course(s.Successions()) != OnCourse || s.Course(later.Successions()) == Forked ||
		!slices.Equal(ours.Volumes, theirs.Volumes[:len(ours.Volumes)]) {
		return true
	}
	if len(ours.Volumes) == len(theirs.Volumes) {
		return !slices.Equal(ours.Latest, theirs.Latest[:len(ours.Latest)])
	}
	first := s.nextTerm() - proof.Term(len(ours.Latest))
	return slices.ContainsFunc(later.Epochs(), func(e proof.Epoch) bool {
		return first <= e.Number && e.Number < s.nextTerm() && e.Hash() != ours.Latest[e.Number-first]
	})
}
