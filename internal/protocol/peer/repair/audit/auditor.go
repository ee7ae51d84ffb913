// Package audit reads from neighbours as a stranger would, by itself or through a witness, and reports those who withhold.
package audit

import (
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/release"
	"lanternpost.org/lanternpost/proof"
)

// An Auditor is one peer's part in that, as an auditor and as a witness.
type Auditor struct {
	*core.Core
	releaser *release.Releaser

	state    state
	errands  errands
	arrivals *recent.Map[proof.Ref, time.Time] // when the latest proofs came
}

// New returns an Auditor.
func New(c *core.Core, releaser *release.Releaser) *Auditor {
	return &Auditor{
		Core: c, releaser: releaser,
		state:    state{met: recent.New[proof.Key, uint64](maxMet)},
		arrivals: recent.New[proof.Ref, time.Time](maxArrivals),
	}
}
