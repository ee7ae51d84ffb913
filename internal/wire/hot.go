package wire

import (
	"lanternpost.org/lanternpost/internal/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[FetchPiece](20, Read, small)
	define[Piece](21, Read, PieceBytes+oneProof)
	define[Recruit](22, Read, 64*small)
	define[Recruited](23, Read, small)
}

const (
	// PieceBytes is the length of every piece of a block but the last.
	// One flight of datagrams carries it.
	PieceBytes = 64 << 10
	MaxPieces  = proof.MaxBlockBytes / PieceBytes
	// MaxCaches is the most caches that one Head names.
	MaxCaches = 2
)

// FetchPiece asks a holder or a cache for part of a revision. The reply is a Piece.
type FetchPiece struct {
	Ref   proof.Ref
	Index int
	Relay bool // the sender is a cache or an auditor, for whom no other source will do
}

func (m *FetchPiece) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codec.Uint(c, &m.Index)
	c.Require(m.Index >= 0 && m.Index < MaxPieces, "no such piece")
	c.Bool(&m.Relay)
}

// A Piece can be checked against a Ref with nothing else at hand: the Ref names
// the proposal, which names the root of the hashes, of which one names the bytes.
type Piece struct {
	Proposal proof.Proposal
	Hashes   []proof.Hash // of every piece; none if there is only one
	Bytes    []byte
}

func (m *Piece) Code(c *codec.Coder) {
	m.Proposal.Code(c)
	codec.List(c, &m.Hashes, MaxPieces)
	c.Bytes(&m.Bytes, PieceBytes)
}

// Recruit asks a peer to cache a revision of a hot block, or to go on doing so.
// The sender must be a member of the block's cohort. The reply is Recruited.
type Recruit struct {
	Ref     proof.Ref
	Size    uint32
	Charter *proof.SignedCharter // which seats the sender; needed the first time
	Parents []proof.Contact      // where to get it
	Reserve []proof.Contact      // where to get it if they fail
}

func (m *Recruit) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codec.Uint(c, &m.Size)
	c.Require(m.Size > 0 && m.Size <= proof.MaxBlockBytes, "no such size")
	codec.Optional(c, &m.Charter)
	codec.List(c, &m.Parents, proof.MaxSigners)
	codec.List(c, &m.Reserve, 1)
}

// Recruited says how a cache is doing.
type Recruited struct {
	Complete bool  // it has every piece
	Load     uint8 // what it has lately been asked for, in percent of its uplink
}

func (m *Recruited) Code(c *codec.Coder) {
	c.Bool(&m.Complete)
	codec.Uint(c, &m.Load)
}
