package ledger

import (
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Only people can know that a missing disk has burned, or that a loss has been seen to. Both of their
// motions name an epoch that has passed, so that they cover nothing which the voters could not have seen.

func (s *State) checkPassed(epoch proof.Term) error {
	if epoch > s.history.epochs {
		return fmt.Errorf("%w: epoch %d has yet to come; the ledger is at %d", ErrEvidence, epoch, s.history.epochs)
	}
	return nil
}

// abandon ends the search in the cohorts under a prefix whose gaps had opened by an epoch.
func (s *State) abandon(prefix proof.Prefix, through proof.Term) (change, error) {
	if err := s.checkPassed(through); err != nil {
		return nil, err
	}
	searching := func(c *cohort) bool {
		return prefix.Covers(c.prefix()) && !c.abandoned && c.charter.Gap.To <= through && c.charter.Incomplete()
	}
	for _, c := range s.incomplete {
		if searching(c) {
			return func() {
				for c := range s.within(prefix) {
					if searching(c) {
						c.abandoned = true
						s.wake(c)
					}
				}
			}, nil
		}
	}
	return nil, fmt.Errorf("%w: no cohort of %v is still looking for terms from before epoch %d", ErrStale, prefix, through)
}

// acknowledge takes the write-offs and the confirmed losses up to an epoch out of the verdict.
// They are still listed, and charters keep their gaps.
func (s *State) acknowledge(through proof.Term) (change, error) {
	if err := s.checkPassed(through); err != nil {
		return nil, err
	}
	losses, writeOffs := s.cases.confirmed[findings.Loss], s.reports.kept[record.WrittenOff]
	covered := func(g *filing) bool { return g.confirmedAt <= through && !g.Resolved && !g.Acknowledged }
	spillCovered := func(sp *spill) bool { return sp.confirmedAt <= through && !sp.acknowledged }
	accepted := s.reports.accepted
	for i, r := range writeOffs { // the last of all that there have been
		if r.Term <= through {
			accepted = max(accepted, s.reports.counts[record.WrittenOff]-uint64(len(writeOffs)-1-i))
		}
	}
	if accepted == s.reports.accepted && !slices.ContainsFunc(losses, covered) && !slices.ContainsFunc(s.spills, spillCovered) {
		return nil, fmt.Errorf("%w: no loss up to epoch %d is waiting to be acknowledged", ErrStale, through)
	}
	return func() {
		s.reports.acknowledged, s.reports.accepted = max(s.reports.acknowledged, through), accepted
		for _, g := range losses {
			g.Acknowledged = g.Acknowledged || covered(g)
		}
		for _, sp := range s.spills {
			sp.acknowledged = sp.acknowledged || spillCovered(sp)
		}
	}, nil
}
