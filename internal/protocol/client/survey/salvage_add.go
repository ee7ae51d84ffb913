package survey

import (
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// Add puts in remnants from another source, unless s has those revisions already. An order to prune, from either, applies to both.
func (s *Salvage) Add(more []*Remnant) {
	found := make(map[proof.Ref]*Remnant)
	for _, r := range more {
		r.Unsure, r.Gap = s.Doubts(r.Ref().Block)
		found[r.Ref()] = r
	}
	for _, r := range slices.Concat(s.Blocks...) {
		found[r.Ref()] = r
	}
	s.Blocks = histories(found, nil)
}

// Doubts returns the entry in Unsure for a block's cohort, or nil, and whether that cohort has a gap.
func (s *Salvage) Doubts(block proof.BlockID) (unsure *Doubt, gap bool) {
	bears := func(d Doubt) bool { return d.Cohort.Contains(block) }
	if i := slices.IndexFunc(s.Unsure, bears); i >= 0 {
		unsure = &s.Unsure[i]
	}
	return unsure, slices.ContainsFunc(s.Gaps, bears)
}
