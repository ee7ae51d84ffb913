package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[AskLeaps](142, Control, small)
	define[Leaps](143, Control, 16*small)
}

// AskLeaps asks a steward where the ledger's date has leapt. The reply is Leaps.
// It is answered at any level, and sent only to a steward that is known to support level 8.
type AskLeaps struct{}

func (*AskLeaps) Code(*codec.Coder) {}

// Leaps is one steward's word. Below level 8 it has only the last long leap, which is all that the ledger remembers.
type Leaps struct {
	Level record.Level // in force
	Leaps record.Leaps
	Date  proof.Time // of its last block
}

func (m *Leaps) Code(c *codec.Coder) {
	codec.Uint(c, &m.Level)
	m.Leaps.Code(c)
	codec.Uint(c, &m.Date)
}

// InStall is folded into a lease's editions, from level 8, by a steward that has long seen no block.
// Its date has then run on over time that the next blocks will make a leap of. Editions are digests, so none differs from another by this.
const InStall uint64 = 1 << 63
