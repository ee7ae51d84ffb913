package wire

import (
	"iter"
	"math/bits"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Draft](225, Write, 2*small)
	define[Supply](226, Write, PieceBytes+oneProof)
	define[Gather](227, Read, 2*small)
	define[Staged](228, Write, small)
	define[FetchStaged](229, Write, small)
	define[Deliver](230, Write, large)
}

// A Draft tells a member that the bytes of a large write are about to come in pieces.
// It is no proposal, so nobody can make a write of it. The reply is Staged, or a refusal as for MayWrite.
type Draft struct {
	Bid       proof.Bid // without a revision
	Change    proof.Change
	Signature proof.Signature // by the writer, on Digest
	Turn      TurnRequest
}

func (m *Draft) Code(c *codec.Coder) {
	m.Bid.Code(c)
	m.Change.Code(c)
	m.Signature.Code(c)
	m.Turn.Code(c)
}

// Digest returns what the writer signs. It names the member, who therefore cannot replay the draft to others.
func (m *Draft) Digest(member proof.Key) proof.Hash {
	return proof.Digest("lanternpost/draft", &m.Bid, &m.Change, &member)
}

// Blank returns the proposal that the pieces of a write prove themselves against until it is voted on.
// It names only the block and the bytes, so it is the same for every attempt. It has no revision and no signature.
func Blank(bid *proof.Bid, change *proof.Change) *proof.Proposal {
	return &proof.Proposal{
		Bid:    proof.Bid{Collection: bid.Collection, Name: bid.Name},
		Change: proof.Change{Size: change.Size, Content: change.Content},
	}
}

// Deliver gives a member all the bytes of a draft. It repeats the draft, so it need not wait for the answer to that.
// The reply is Staged, or the draft's refusal.
type Deliver struct {
	Draft Draft
	Bytes []byte
}

func (m *Deliver) Code(c *codec.Coder) {
	m.Draft.Code(c)
	c.Bytes(&m.Bytes, proof.MaxBlockBytes)
}

// Supply gives a member one piece of a draft. The reply is Staged.
type Supply struct {
	Index int
	Piece Piece
}

func (m *Supply) Code(c *codec.Coder) {
	codec.Uint(c, &m.Index)
	c.Require(m.Index >= 0 && m.Index < MaxPieces, "no such piece")
	m.Piece.Code(c)
}

// Gather tells a member to fetch pieces of a draft from its fellow members. The reply is Staged,
// and is sent when they have come or the member has given up on them. With no stripes it is sent at once.
type Gather struct {
	Ref     proof.Ref // of the blank proposal
	Stripes []Stripe
	Turn    TurnRequest // heeded only with no stripes
}

func (m *Gather) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codec.List(c, &m.Stripes, proof.MaxSigners)
	m.Turn.Code(c)
}

// A Need says how much a write depends on one member.
type Need uint8

const (
	NoNeed Need = iota // the writer asks for no turn
	Spare              // the write may do without the member
	Needed
)

// A TurnRequest asks a member when to send it all that it lacks of a draft.
type TurnRequest struct {
	Need Need
	Trip time.Duration // the least round trip between the two; zero if the writer does not know
}

func (r *TurnRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.Need)
	codec.Uint(c, &r.Trip)
	c.Require(r.Need <= Needed && r.Trip >= 0, "no such request for a turn")
}

const (
	// LongestWait for a turn leaves a write most of the 10 s for which a client waits.
	LongestWait = 4 * time.Second
	// LongestPace is the time of a piece on the slowest line, 1 Mbit/s.
	LongestPace = 600 * time.Millisecond
)

// A Turn answers a TurnRequest.
type Turn struct {
	Full bool          // the member gives none, since others are in line for as long as Wait
	Wait time.Duration // from when the writer gets this until it sends the first piece
	Pace time.Duration // between pieces; zero if they may all go at once
}

func (t *Turn) Code(c *codec.Coder) {
	c.Bool(&t.Full)
	codec.Uint(c, &t.Wait)
	codec.Uint(c, &t.Pace)
	c.Require(t.Wait >= 0 && t.Wait <= LongestWait && t.Pace >= 0 && t.Pace <= LongestPace, "no turn is that slow")
}

// A Stripe is some pieces, and the member that has them.
type Stripe struct {
	Member proof.Key
	Pieces PieceSet
}

func (s *Stripe) Code(c *codec.Coder) {
	s.Member.Code(c)
	codec.Uint(c, &s.Pieces)
}

// FetchStaged asks a fellow member for a piece of a draft. The reply is a Piece.
type FetchStaged struct {
	Ref   proof.Ref // of the blank proposal
	Index int
}

func (m *FetchStaged) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codec.Uint(c, &m.Index)
	c.Require(m.Index >= 0 && m.Index < MaxPieces, "no such piece")
}

// Staged says which pieces of a draft a member has in memory.
type Staged struct {
	Pieces  PieceSet
	Refused PieceSet // in reply to a Gather: those whose sources said that they were busy

	Backlog uint32 // how many pieces it is waiting for, of all writes
	Turn    Turn   // if one was asked for

	// The rest is set only in reply to a Draft.
	Standing
	Pace  time.Duration // how long its uplink takes to send one piece; zero if it does not know
	Queue time.Duration // how long a reply must now wait for that uplink
}

func (m *Staged) Code(c *codec.Coder) {
	codec.Uint(c, &m.Pieces)
	codec.Uint(c, &m.Refused)
	m.Standing.Code(c)
	codec.Uint(c, &m.Pace)
	codec.Uint(c, &m.Queue)
	codec.Uint(c, &m.Backlog)
	m.Turn.Code(c)
	c.Require(m.Pace >= 0 && m.Pace <= time.Hour && m.Queue >= 0 && m.Queue <= time.Hour, "no uplink is that slow")
}

// A PieceSet has bit i set for a block's i'th piece.
type PieceSet uint64

// FirstPieces returns the set of all the pieces of a block that has so many.
func FirstPieces(count int) PieceSet { return 1<<count - 1 }

func (s PieceSet) Has(index int) bool { return s>>index&1 != 0 }
func (s PieceSet) Len() int           { return bits.OnesCount64(uint64(s)) }

// All yields the indexes in s, lowest first.
func (s PieceSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0 && yield(bits.TrailingZeros64(uint64(s))); s &= s - 1 {
		}
	}
}
