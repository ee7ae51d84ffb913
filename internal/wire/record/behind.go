package record

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// KindBehind is for peers.
const KindBehind Kind = 90

// Behind lists the seats whose bytes a peer is still copying, in place of its last list.
// The ledger cannot see how large a seat is, so this is how it moves seats no faster than their bytes can follow.
type Behind struct {
	Enrolment proof.Hash // the peer's current one; a new enrolment empties the list
	Number    uint64     // higher than that of the last list under this enrolment
	Seats     []proof.Prefix
}

func (*Behind) Kind() Kind { return KindBehind }

func (b *Behind) Code(c *codec.Coder) {
	b.Enrolment.Code(c)
	codec.Uint(c, &b.Number)
	codec.List(c, &b.Seats, MaxReady)
}
