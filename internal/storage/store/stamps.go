package store

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// A boundAnchor is the part of a stamp that the proofs of one cohort in one batch share, if their
// charter Closes. Other stamps have no horizon, and share a [proof.Anchor] alone.
type boundAnchor struct {
	anchor  proof.Anchor
	horizon proof.Horizon
}

func (b *boundAnchor) Code(c *codec.Coder) {
	b.anchor.Code(c)
	b.horizon.Code(c)
}

// internStamp stores the shared part of a stamp on a proof under ch.
func (s *Store) internStamp(ch *proof.Charter, stamp *proof.Stamp, reserve int64) (sharedID, error) {
	if ch.Closes {
		return s.intern(&boundAnchor{stamp.Anchor, stamp.Horizon}, reserve)
	}
	return s.intern(&stamp.Anchor, reserve)
}

// lookupStamp returns what internStamp has stored. The horizon may be nil.
func (s *Store) lookupStamp(ch *proof.Charter, id sharedID) (*proof.Anchor, *proof.Horizon) {
	if ch.Closes {
		b := lookup[boundAnchor](s, id)
		return &b.anchor, &b.horizon
	}
	return lookup[proof.Anchor](s, id), nil
}
