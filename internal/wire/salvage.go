package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Salvage](240, Repair, small)
	define[Salvaged](241, Repair, large)
}

// Salvage asks a peer for the proofs that it has of one collection, whether or not it is seated for them.
// It is for moving a collection out of a network that has lost its stewards. The reply is Salvaged.
type Salvage struct {
	Collection proof.Key
	After      proof.Ref
}

func (m *Salvage) Code(c *codec.Coder) {
	m.Collection.Code(c)
	m.After.Code(c)
}

// Salvaged is a page of proofs. A peer looks through only so much of its store at once, so the page may be empty.
type Salvaged struct {
	Proofs []proof.Proof
	Next   proof.Ref // the After of the next page; zero if this is the last

	Store proof.StoreID // from which the page was read
	Seats []SeatKept    // the cohorts for which the peer knows of no later term, and has lost nothing

	Freeze *Freeze // of the collection, if the peer had one on disk before it read the rest
}

// MaxSeatsKept is far more seats than the ledger gives one peer.
const MaxSeatsKept = 1 << 14

// A SeatKept is a peer's word that it still has all that it was given in a term.
type SeatKept struct {
	Prefix proof.Prefix
	Term   proof.Term
	Ready  bool // it finished the handover, so it has what was saved before that term too
}

func (s *SeatKept) Code(c *codec.Coder) {
	s.Prefix.Code(c)
	codec.Uint(c, &s.Term)
	c.Bool(&s.Ready)
}

func (m *Salvaged) Code(c *codec.Coder) {
	codec.List(c, &m.Proofs, MaxProofs)
	m.Next.Code(c)
	m.Store.Code(c)
	codec.List(c, &m.Seats, MaxSeatsKept)
	codec.Optional(c, &m.Freeze)
}
