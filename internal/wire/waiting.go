package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[AskWaiting](174, Read, small)
	define[Waiting](175, Read, 8*small)
}

// AskWaiting asks a steward what keeps it from voting. Anyone may ask, even one that has not caught up. The reply is Waiting.
type AskWaiting struct{}

func (*AskWaiting) Code(*codec.Coder) {}

// A Wait is why a steward that has just started does not vote yet.
type Wait uint8

const (
	NoWait                 Wait = iota
	WaitToBeLetIn               // it is not in the council
	WaitForQuorum               // too few stewards answer to agree on anything
	WaitForAll                  // too few of those who answer are voting, and all of them may have come back from backups
	WaitForgetful               // it has forgotten its votes, and has not heard a quorum of the others
	WaitForLedger               // nobody who answers has the ledger, or has it as far as a signed epoch shows it to go
	WaitForRoom                 // its disk is full, so it cannot open its ledger
	WaitForked                  // its ledger has gone on without a block or a change of council that a quorum has signed
	WaitContradicted            // the checkpoint that the others offer contradicts its ledger
	WaitToBeLetInForgetful      // as WaitToBeLetIn, and nothing shows that it has never voted
	WaitForPeers                // most stewards have just started, and under half of the peers have shown them their newest epochs
)

// Waiting is a steward's word on its own part in consensus. It is for operators, and nothing is decided by it.
type Waiting struct {
	Wait      Wait
	Missing   Stewards // those whose answers it waits for
	Unreached Stewards // those who answer, but to whose address for stewards it cannot connect
	Runs      Program  // by which a nomination knows a newcomer that is too old
}

func (m *Waiting) Code(c *codec.Coder) {
	codec.Uint(c, &m.Wait)
	m.Missing.Code(c)
	m.Unreached.Code(c)
	m.Runs.Code(c)
}

// Stewards is the ids of some of a council.
type Stewards []proof.Key

func (s *Stewards) Code(c *codec.Coder) { codec.List(c, (*[]proof.Key)(s), proof.MaxSigners) }
