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
	define[Guess](215, Read, small)
}

const (
	// PieceBytes is the length of every piece of a block but the last.
	// One flight of datagrams carries it.
	PieceBytes = 64 << 10
	MaxPieces  = proof.MaxBlockBytes / PieceBytes
)

// FetchPiece asks a holder or a cache for part of a revision. The reply is a Piece.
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
	Uplink   Uplink // the sender's, as the piece left; nothing proves it
}

func (m *Piece) Code(c *codec.Coder) {
	m.Proposal.Code(c)
	codec.List(c, &m.Hashes, MaxPieces)
	c.Bytes(&m.Bytes, PieceBytes)
	m.Uplink.Code(c)
}

func codeIndex(c *codec.Coder, index *int) {
	codec.Uint(c, index)
	c.Require(*index >= 0 && *index < MaxPieces, "no such piece")
}

// Recruit asks a peer to cache one piece of a hot block, or to go on doing so.
// The sender must be a member of the block's cohort. The reply is Recruited.
type Recruit struct {
	Ref     proof.Ref
	Index   int
	Current bool // the sender's heads name this revision, so it is the one for guesses
	Wanted  bool // readers have asked the sender for the block's bytes, and not only for heads
	Narrow  bool // the sender's uplink is so slow that each piece should leave the cohort only once
	Idle    bool // the revision has no such piece to cache, so that of an older one is of no use to readers
	Follows bool // a good holder comes before the receiver in its line, and should be asked before the cohort
}

func (m *Recruit) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codeIndex(c, &m.Index)
	c.Bool(&m.Current)
	c.Bool(&m.Wanted)
	c.Bool(&m.Narrow)
	c.Bool(&m.Idle)
	c.Bool(&m.Follows)
}

// Recruited says how a cache is doing.
type Recruited struct {
	Uplink Uplink
	Filled bool // the last time that it fetched this piece, of whatever revision, it got it
	Loaded bool // the blocks of its own cohorts steadily take much of its uplink
}

func (m *Recruited) Code(c *codec.Coder) {
	m.Uplink.Code(c)
	c.Bool(&m.Filled)
	c.Bool(&m.Loaded)
}
