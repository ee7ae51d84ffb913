// Package scrub rereads a peer's own disk, so that damage is found while other copies exist.
package scrub

import (
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
)

// A Scrubber does that for one peer.
type Scrubber struct {
	*core.Core

	state state
}

// New returns a Scrubber.
func New(c *core.Core) *Scrubber { return &Scrubber{Core: c} }
