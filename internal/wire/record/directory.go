package record

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

const (
	// MaxCells bounds the directory: a cell for each cohort that there can be, and as many for peers.
	MaxCells = 2 << proof.MaxPrefixBits
	// maxCellBytes has room for a peer with the most and the longest addresses.
	maxCellBytes = 64 + proof.MaxAddrs*(proof.MaxAddrBytes+2)
)

// A Cell is one entry of the directory, which is an array. Package directory gives its value a meaning.
type Cell struct {
	Index int
	Term  proof.Term // the epoch that last wrote it
	Value []byte
}

func (cl *Cell) Code(c *codec.Coder) {
	codec.Uint(c, &cl.Index)
	c.Require(cl.Index < MaxCells, "a cell beyond the directory")
	codec.Uint(c, &cl.Term)
	c.Bytes(&cl.Value, maxCellBytes)
}

// An Edition names the directory as one epoch left it.
type Edition struct {
	Term  proof.Term
	Cells int // no cell has so high an index
	Bytes int
	Root  proof.Hash
}

func (e *Edition) Code(c *codec.Coder) {
	codec.Uint(c, &e.Term)
	codec.Uint(c, &e.Cells)
	codec.Uint(c, &e.Bytes)
	e.Root.Code(c)
}

// Hash is e's leaf in the epoch numbered Term.
func (e *Edition) Hash() proof.Hash { return proof.Digest("lanternpost/directory", e) }

// A SignedEdition is an edition with the evidence that the stewards issued it.
type SignedEdition struct {
	Edition
	Anchor proof.Anchor
}

func (s *SignedEdition) Code(c *codec.Coder) {
	s.Edition.Code(c)
	s.Anchor.Code(c)
}

// An Address is a peer's own word that it is no longer where the directory lists it.
// It corrects one writing of one cell, and so lapses when the stewards next write that.
type Address struct {
	proof.Contact
	Cell      int
	Term      proof.Term // of the cell
	Serial    uint64     // the highest wins
	Signature proof.Signature
}

func (a *Address) Code(c *codec.Coder) {
	a.Contact.Code(c)
	codec.Uint(c, &a.Cell)
	codec.Uint(c, &a.Term)
	codec.Uint(c, &a.Serial)
	a.Signature.Code(c)
}

// Digest is what the peer signs.
func (a Address) Digest(network proof.Hash) proof.Hash {
	a.Signature = proof.Signature{}
	return proof.Digest("lanternpost/address", &network, &a)
}
