// Package stamp keeps proofs anchored. It has them dated before their terms are
// closed, lets those terms close, and gets bridges when stewards have retired.
package stamp

import (
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/reports"
)

// A Stamper does that for one peer.
type Stamper struct {
	*core.Core
	reporter *reports.Reporter

	state     state
	takeovers takeovers
}

// New returns a Stamper.
func New(c *core.Core, reporter *reports.Reporter) *Stamper {
	return &Stamper{Core: c, reporter: reporter}
}
