// Package certify gets and keeps certificates, which show that a revision was saved and not only proven.
package certify

import (
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/proof"
)

// A Certifier is one peer's part in that.
type Certifier struct {
	*core.Core

	state   state
	handIns *recent.Map[handIn, *proof.Certificate] // nil where the proof has come, and awaits its certificate
}

// New returns a Certifier.
func New(c *core.Core) *Certifier {
	return &Certifier{Core: c, handIns: recent.New[handIn, *proof.Certificate](maxHandIns)}
}
