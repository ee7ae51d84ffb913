package client

import (
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A memory keeps the blocks that were read most lately. What it holds is only
// ever a head start: the cohort is still asked. The zero memory keeps nothing.
type memory struct {
	copies *recent.Cache[proof.BlockID, *wire.Copy]
}

func newMemory(bytes int) memory {
	if bytes == 0 {
		return memory{}
	}
	return memory{recent.NewCache[proof.BlockID, *wire.Copy](bytes)}
}

// recall returns a copy that must not be changed, or nil.
func (m memory) recall(block proof.BlockID) (c *wire.Copy) {
	if m.copies != nil {
		c, _ = m.copies.Get(block)
	}
	return c
}

// keep remembers a block that has been read and checked.
func (m memory) keep(block proof.BlockID, b *Block) {
	const proofBytes = 3 << 10 // with room to spare
	if m.copies != nil {
		m.copies.Put(block, &wire.Copy{Proof: *b.Proof, Bytes: b.Data}, len(b.Data)+proofBytes)
	}
}
