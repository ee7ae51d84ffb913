package record

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// KindDated is for peers.
const KindDated Kind = 64

// Dated reports the seats in which a member has had stamps put on all that it took over.
type Dated struct {
	Seats []DatedSeat
}

func (*Dated) Kind() Kind            { return KindDated }
func (b *Dated) Code(c *codec.Coder) { codec.List(c, &b.Seats, MaxReady) }

// A DatedSeat is a member's word that it has taken over from all the terms before one, that it has
// given their last writes time to be saved, and that it has since had every proof that it holds stamped.
type DatedSeat struct {
	Prefix proof.Prefix
	Before proof.Term
}

func (d *DatedSeat) Code(c *codec.Coder) {
	d.Prefix.Code(c)
	codec.Uint(c, &d.Before)
}
