package client

import (
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A memory keeps the blocks that were read most lately. What it holds is only
// ever a head start: the cohort is still asked. The zero memory keeps nothing.
type memory struct {
	copies *recent.Cache[proof.BlockID, *remembered]
	// stampEvery is how often members have their proofs stamped. A copy without a stamp
	// is used for no longer than that, or its readers would never learn when it was saved.
	stampEvery time.Duration
}

type remembered struct {
	wire.Copy
	since time.Time
}

func newMemory(bytes int, stampEvery time.Duration) memory {
	if bytes == 0 {
		return memory{}
	}
	return memory{recent.NewCache[proof.BlockID, *remembered](bytes), stampEvery}
}

// recall returns a copy that must not be changed, or nil.
func (m memory) recall(block proof.BlockID) *wire.Copy {
	if m.copies == nil {
		return nil
	}
	c, ok := m.copies.Get(block)
	if !ok || c.Proof.Stamp == nil && time.Since(c.since) > m.stampEvery {
		return nil
	}
	return &c.Copy
}

// keep remembers a block that has been read and checked.
func (m memory) keep(block proof.BlockID, b *Block) {
	const proofBytes = 3 << 10 // with room to spare
	if m.copies != nil {
		m.copies.Put(block, &remembered{wire.Copy{Proof: *b.Proof, Bytes: b.Data}, time.Now()}, len(b.Data)+proofBytes)
	}
}
