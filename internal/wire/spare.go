package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[KeepSpare](78, Repair, small)
	define[AskHosts](79, Read, small)
	define[Hosts](80, Read, 256*small)
}

// MaxHosts is how many peers may keep spare copies for one cohort. After a day at 5% of
// departures an hour 29 of them are left on average, and under 12 for one cohort in 74,000.
const MaxHosts = 96

// KeepSpare asks one of a cohort's hosts to see whether a spare copy is needed, and to make one if so.
// The reply is Done if it would, which promises nothing.
type KeepSpare struct {
	Block proof.BlockID // names the cohort
}

func (m *KeepSpare) Code(c *codec.Coder) { m.Block.Code(c) }

// AskHosts asks any peer who may have spare copies of a block. The reply is Hosts.
type AskHosts struct {
	Block proof.BlockID
}

func (m *AskHosts) Code(c *codec.Coder) { m.Block.Code(c) }

// Hosts lists them as the sender's directory does, the likeliest first.
type Hosts struct {
	Peers []proof.Contact
}

func (m *Hosts) Code(c *codec.Coder) { codec.List(c, &m.Peers, MaxHosts) }
