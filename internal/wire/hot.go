package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[FetchPiece](20, Read, small)
	define[Piece](21, Read, PieceBytes+oneProof)
	define[Recruit](22, Read, 64*small)
	define[Recruited](23, Read, small)
	define[Detour](24, Read, 16*small)
	define[Guess](215, Read, small)
}

const (
	// PieceBytes is the length of every piece of a block but the last.
	// One flight of datagrams carries it.
	PieceBytes = 64 << 10
	MaxPieces  = proof.MaxBlockBytes / PieceBytes
	// MaxCaches is the most caches that one reply names.
	MaxCaches = 2
	// Pieces travel between caches in Stripes: the i'th piece in stripe i mod Stripes.
	Stripes = 4
)

// FetchPiece asks a holder or a cache for part of a revision. The reply is a Piece, or a Detour.
type FetchPiece struct {
	Ref   proof.Ref
	Index int
	Relay bool // the sender is a cache, for whom no other source will do
}

func (m *FetchPiece) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codec.Uint(c, &m.Index)
	c.Require(m.Index >= 0 && m.Index < MaxPieces, "no such piece")
	c.Bool(&m.Relay)
}

// A Guess asks a member for a piece before the sender knows the block's newest revision, or how long it is.
// The reply is as to a FetchPiece for the revision that a Query would name. It is ErrMissing at once if there is
// no such piece, or if the member would rather not send it unasked because its uplink is busy.
type Guess struct {
	Block    proof.BlockID
	Revision proof.Revision // as in a Query
	Index    int
	Above    uint32 // send nothing unless the block is longer than this
}

func (m *Guess) Code(c *codec.Coder) {
	m.Block.Code(c)
	m.Revision.Code(c)
	codec.Uint(c, &m.Index)
	c.Require(m.Index >= 0 && m.Index < MaxPieces, "no such piece")
	codec.Uint(c, &m.Above)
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

// A Detour is a member's reply when its uplink has no room for the bytes. They are
// to be fetched in pieces, from caches if it names any.
type Detour struct {
	Caches []proof.Contact
}

func (m *Detour) Code(c *codec.Coder) { codec.List(c, &m.Caches, MaxCaches) }

// Recruit asks a peer to cache a revision of a hot block, or to go on doing so.
// The sender must be a member of the block's cohort. The reply is Recruited.
type Recruit struct {
	Ref     proof.Ref
	Size    uint32
	Charter *proof.SignedCharter // which seats the sender; needed the first time
	Parents []proof.Contact      // where to get each stripe's pieces; none if the cache is thought to have them
	Reserve []proof.Contact      // where to get them if that fails, in order
	Stripe  int                  // the one that other caches will want from this one
}

func (m *Recruit) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codec.Uint(c, &m.Size)
	c.Require(m.Size > 0 && m.Size <= proof.MaxBlockBytes, "no such size")
	codec.Optional(c, &m.Charter)
	codec.List(c, &m.Parents, Stripes)
	codec.List(c, &m.Reserve, 2)
	codec.Uint(c, &m.Stripe)
	c.Require(m.Stripe >= 0 && m.Stripe < Stripes, "no such stripe")
}

// Recruited says how a cache is doing.
type Recruited struct {
	Complete bool   // it has every piece
	Spare    uint32 // the bytes a second of its uplink that it has lately left unused
}

func (m *Recruited) Code(c *codec.Coder) {
	c.Bool(&m.Complete)
	codec.Uint(c, &m.Spare)
}
