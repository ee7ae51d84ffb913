package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[AskUnheard](144, Control, small)
	define[Unheard](145, Control, 16*small)
}

// AskUnheard asks a steward for which peers it waits after a cold start. The reply is Unheard.
// It is answered at any level, and sent only by a program to the stewards that it has started itself.
type AskUnheard struct{}

func (*AskUnheard) Code(*codec.Coder) {}

// MaxUnheard is more peers than one machine runs.
const MaxUnheard = 500

// Unheard is the peers that a steward's ledger relies on, and that have not shown it their epochs since it started.
type Unheard struct {
	Peers []proof.Key
	More  bool
}

func (m *Unheard) Code(c *codec.Coder) {
	codec.List(c, &m.Peers, MaxUnheard)
	c.Bool(&m.More)
}
