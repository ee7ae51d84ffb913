package quorum

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/proof"
)

// ErrGap is wrapped, beside ErrAbsent, ErrRefused or ErrConflict, by the failure of any call that lost terms may bear on.
var ErrGap = tally.ErrGap

// GapError returns ErrGap, with what a charter says of its gap.
func GapError(ch *proof.Charter) error {
	if ch.Incomplete() {
		return fmt.Errorf("%w: it took over without terms %d to %d, and what they saved is missing until they are found",
			ErrGap, ch.Gap.From, ch.Gap.To-1)
	}
	return fmt.Errorf("%w: terms before %d were written off, and what they saved may be lost", ErrGap, ch.Gap.To)
}

// withGap adds to err, if it is set, that the cohort's gap bears on it, if that is so.
func (c *call) withGap(err error, gap bool) error { return c.route.withGap(err, gap) }

func (r *Route) withGap(err error, gap bool) error {
	if err == nil || !gap {
		return err
	}
	return fmt.Errorf("%w; %w", err, GapError(&r.Charter.Charter))
}

// Qualify adds g's caveat to an error that the caller draws from it, such as "deleted". It may be called while Repair runs.
func (g Reading) Qualify(err error) error { return g.Caveat().Qualify(g.route.withGap(err, g.Gap)) }
