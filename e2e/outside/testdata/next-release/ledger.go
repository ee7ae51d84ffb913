package ledger

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// registerNext has the new rule: no collection is admitted with a quota of under 5 MB.
func (s *State) registerNext(owner proof.Key, b *record.Register) (change, error) {
	if s.Level() >= record.NewestLevel && b.Admission != nil && b.Admission.Invitation.QuotaBytes < 5e6 {
		return nil, fmt.Errorf("%w: the next release wants a larger quota", record.ErrInvitation)
	}
	return s.register(owner, b)
}

// codeNext adds a section to the snapshot.
func (im *image) codeNext(c *codec.Coder) {
	if im.Level() >= record.NewestLevel {
		collections := len(im.registry.byVersion)
		codec.Uint(c, &collections)
		c.Require(collections == len(im.registry.byVersion), "a registry of the wrong size")
	}
}
