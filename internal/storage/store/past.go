package store

import (
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// pastRevisions is how many of a block's revisions Past looks at.
const pastRevisions = 8

// Past reports whether a block may have orders that wait, and whether it may have content in any revision but its newest. In any doubt, it may.
// It reads the log only for empty revisions.
func (s *Store) Past(block proof.BlockID) (orders, content bool) {
	revisions, err := s.Revisions(block, proof.Revision{}, pastRevisions)
	if err != nil || len(revisions) == 0 || len(revisions) == pastRevisions {
		return true, true
	}
	content = slices.ContainsFunc(revisions[1:], func(e Entry) bool { return e.Size > 0 })
	erased, err := view(s, func() (proof.Revision, error) { return s.head(block).keepFrom, nil })
	if err != nil || erased.Term == 0 {
		erased = proof.Revision{Seq: 1} // a sweep's fence hides what is below this, which is nothing
	}
	hidden, deleted, err := s.ordered(block)
	return err != nil || !deleted.IsZero() || hidden.After(erased), content
}
