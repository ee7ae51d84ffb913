package quorum

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/proof"
)

// Like ErrGap, these are wrapped by a failure that was drawn from a revision with such a mark, as "absent" is from a tombstone.
var (
	ErrUnanchored = errors.New("that rests on an unanchored revision, of which nothing shows when it was made")
	ErrForked     = errors.New("that rests on a forked revision, for which its cohort also signed something else")
)

// WithMarks adds to err, if it is set, the marks of the revision from which it was drawn.
func WithMarks(err error, forked, unanchored bool) error {
	if err != nil && forked && !errors.Is(err, ErrForked) {
		err = fmt.Errorf("%w; %w", err, ErrForked)
	}
	if err != nil && unanchored && !errors.Is(err, ErrUnanchored) {
		err = fmt.Errorf("%w; %w", err, ErrUnanchored)
	}
	return err
}

// Qualify adds g's marks and its gap to an error that the caller draws from it, such as "deleted". It may be called while Repair runs.
func (g Reading) Qualify(err error) error {
	return g.route.withGap(WithMarks(err, g.Forked, g.Verdict() == proof.Unanchored), g.Gap)
}
