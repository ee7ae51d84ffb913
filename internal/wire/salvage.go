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
}

func (m *Salvaged) Code(c *codec.Coder) {
	codec.List(c, &m.Proofs, MaxProofs)
	m.Next.Code(c)
}
