package ledger

import (
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
)

// The gang has ten identities at a time. It keeps those that are candidates of its target, and replaces the others in every block.
func TestNewIdentitiesDoNotCaptureAChosenCohort(t *testing.T) {
	if knownbug.Limit(t, "stewards-701", "the gang has captured its target") {
		return
	}
	s := newSiege(t, 1, strategy{act: func(*siege, *peer, *cohort) {}})
	g := s.gangs[0]
	for range 500 {
		s.step(func() {
			for i, p := range g.peers {
				if p.hasLot() && !slices.Contains(s.candidates(s.cohortOf(g.target).prefix()), p) {
					s.depart(p)
					g.peers[i] = s.newcomer(hugeDisk)
				}
			}
		})
	}
	if s.last(3); g.most > s.g.Faults() {
		t.Errorf("the gang has captured its target, with %d seats", g.most)
	}
}
