package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Survey](70, Repair, 64*small)
	define[CopyPiece](232, Repair, small)
	define[Surveyed](71, Repair, 2*small)
	define[FetchBlocks](72, Repair, 8*small)
	define[Blocks](73, Repair, large)
	define[Offer](74, Repair, large)
	define[Challenge](75, Repair, 64*small)
	define[Receipts](76, Repair, 32*small)
	define[FetchOrders](77, Repair, 4*small)
}

// Limits on the revisions in one message.
const (
	MaxHoldings = 512 // named in a survey or challenge
	MaxBlocks   = 64  // carried with their bytes, which together fit one block's limit
)

// A Holding asks whether a peer has a revision's proof, and what else with it.
type Holding struct {
	Ref   proof.Ref
	Bytes bool
	Stamp bool
}

func (h *Holding) Code(c *codec.Coder) {
	h.Ref.Code(c)
	c.Bool(&h.Bytes)
	c.Bool(&h.Stamp)
}

// A Custody is a peer's word on a Holding.
type Custody uint8

const (
	Lacks   Custody = iota // and would like to be offered it
	Expects                // it has the proof, and is getting the rest by itself
	Has
	Pruned // by its owner's order
	custodies
)

// Survey asks what a peer has. The reply is Surveyed.
type Survey struct {
	Block    proof.BlockID // names the cohort
	Holdings []Holding
}

func (m *Survey) Code(c *codec.Coder) {
	m.Block.Code(c)
	codec.List(c, &m.Holdings, MaxHoldings)
}

// Surveyed answers for each holding, in order.
type Surveyed struct {
	Standing // zero if the peer has no seat there
	Custody  []Custody
}

func (m *Surveyed) Code(c *codec.Coder) {
	m.Standing.Code(c)
	codec.ListFunc(c, &m.Custody, MaxHoldings, func(k *Custody) {
		codec.Uint(c, k)
		c.Require(*k < custodies, "unknown custody")
	})
}

// FetchBlocks asks for the bytes of several small revisions. The reply is Blocks.
type FetchBlocks struct {
	Refs []proof.Ref
}

func (m *FetchBlocks) Code(c *codec.Coder) { codec.List(c, &m.Refs, MaxBlocks) }

// CopyPiece asks for one piece of a large revision, behind all readers. The reply is a Piece.
type CopyPiece struct {
	Ref   proof.Ref
	Index int
}

func (m *CopyPiece) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codec.Uint(c, &m.Index)
	c.Require(m.Index >= 0 && m.Index < MaxPieces, "no such piece")
}

// Blocks has the bytes of each revision in order, and none for one that the peer lacks.
type Blocks struct {
	Blocks []Bytes
}

func (m *Blocks) Code(c *codec.Coder) { codec.List(c, &m.Blocks, MaxBlocks) }

// Offer hands copies to a member that lacks them. The reply is Done, which
// promises nothing: only a receipt does.
type Offer struct {
	Copies       []Copy
	Certificates []proof.Certificate // of those that the sender has one for
}

func (m *Offer) Code(c *codec.Coder) {
	codec.List(c, &m.Copies, MaxBlocks)
	codec.List(c, &m.Certificates, MaxBlocks)
}

// FetchOrders asks a peer that has said Pruned to show it. The reply is Proofs,
// with the order to prune for each of the blocks that has one.
type FetchOrders struct {
	Blocks []proof.BlockID
}

func (m *FetchOrders) Code(c *codec.Coder) { codec.List(c, &m.Blocks, MaxProofs) }

// Challenge asks a member to prove what it holds. The reply is Receipts.
type Challenge struct {
	Nonce    proof.Hash
	Holdings []Holding // of one cohort
}

func (m *Challenge) Code(c *codec.Coder) {
	m.Nonce.Code(c)
	codec.List(c, &m.Holdings, MaxHoldings)
}

// Receipts has a receipt for each holding in order, and a zero one for any that
// the member has not got on its disk. They count only if its term is open.
type Receipts struct {
	Standing
	Receipts []proof.Hash
}

func (m *Receipts) Code(c *codec.Coder) {
	m.Standing.Code(c)
	codec.List(c, &m.Receipts, MaxHoldings)
}
