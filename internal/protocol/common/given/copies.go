package given

import (
	"bytes"
	"encoding/binary"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

// IsCopy reports whether c is a write's own change, or what another has made of that in finishing it. That one may have left out its order, or made it void.
func IsCopy(c, own *proof.Change) bool {
	return c.Content == own.Content &&
		(c.ID == own.ID || Drops(own) && retention.IsDisowned(c.ID) && bytes.Equal(c.ID[markBytes:], own.ID[markBytes:]))
}

// A Mark is the same for all copies of a write. Different writes seldom share one.
type Mark struct {
	id      [len(proof.WriteID{}) - markBytes]byte
	content proof.Hash
}

// MarkOf returns the mark of the write that makes a change.
func MarkOf(c *proof.Change) (m Mark) {
	copy(m.id[:], c.ID[markBytes:])
	m.content = c.Content
	return m
}

// Short folds a mark into one number.
func (m Mark) Short() uint64 {
	return binary.BigEndian.Uint64(m.id[:]) ^ binary.BigEndian.Uint64(m.content[:])
}
