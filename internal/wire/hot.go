package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[FetchPiece](20, Read, small)
	define[Piece](21, Read, PieceBytes+oneProof)
	define[Recruit](22, Read, small)
	define[Recruited](23, Read, small)
	define[Cache](24, Read, 4*small)
	define[Guess](215, Read, small)
}

const (
	// PieceBytes is the length of every piece of a block but the last.
	// One flight of datagrams carries it.
	PieceBytes = 64 << 10
	MaxPieces  = proof.MaxBlockBytes / PieceBytes
	// MaxCaches is the most caches that one head names.
	MaxCaches = MaxPieces / 2
)

// FetchPiece asks a holder or a cache for part of a revision. The reply is a Piece, or from a busy member a Cache.
type FetchPiece struct {
	Ref      proof.Ref
	Index    int
	ForCache bool // the sender has readers of its own waiting, so the reply should pass those to other readers
}

func (m *FetchPiece) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codeIndex(c, &m.Index)
	c.Bool(&m.ForCache)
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
	codeIndex(c, &m.Index)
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

func codeIndex(c *codec.Coder, index *int) {
	codec.Uint(c, index)
	c.Require(*index >= 0 && *index < MaxPieces, "no such piece")
}

// A Cache is a peer that has one piece of a hot block, or will fetch it when asked.
type Cache struct {
	proof.Contact
	Index int
}

func (m *Cache) Code(c *codec.Coder) {
	m.Contact.Code(c)
	codeIndex(c, &m.Index)
}

// Recruit asks a peer to cache one piece of a hot block, or to go on doing so.
// The sender must be a member of the block's cohort. The reply is Recruited.
type Recruit struct {
	Ref   proof.Ref
	Index int
}

func (m *Recruit) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codeIndex(c, &m.Index)
}

// Recruited says how a cache is doing.
type Recruited struct {
	Uplink Uplink
}

func (m *Recruited) Code(c *codec.Coder) { m.Uplink.Code(c) }
