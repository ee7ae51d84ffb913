package wire

import (
	"cmp"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Close](50, Control, 64*small)
	define[Closed](51, Control, small)
	define[ListPending](52, Control, small)
	define[Pending](53, Control, large)
	define[AskClosed](54, Control, small)
	define[FetchPending](55, Read, 8*small)
	define[FetchPendingPiece](56, Read, small)
}

// Close shows a member of an old term that a new one has begun. The reply is Closed.
type Close struct {
	Old proof.SignedCharter
	New Route
}

func (m *Close) Code(c *codec.Coder) {
	m.Old.Code(c)
	m.New.Code(c)
}

// AskClosed is Close without the charters, for a member that has probably heard
// of the new one. The reply is Closed, or ErrMissing if it has not.
type AskClosed struct {
	Prefix    proof.Prefix // of the new term
	OldPrefix proof.Prefix
	Old, New  proof.Term
	Seat      proof.Member // the receiver's, in the old term
}

func (m *AskClosed) Code(c *codec.Coder) {
	m.Prefix.Code(c)
	m.OldPrefix.Code(c)
	codec.Uint(c, &m.Old)
	codec.Uint(c, &m.New)
	m.Seat.Code(c)
}

// Closed promises that the member will never again vote or acknowledge in the old term.
type Closed struct {
	// Clean says that the member is sure to have all that it ever had in the
	// term: it has run ever since, or its disk records an orderly stop.
	Clean bool
	// Ready says that the member had taken over in the old term, or has in a later one, with no term missing.
	Ready bool
	Store proof.StoreID
	// Revisions is how many the member has under the new term's prefix. It decides only who hurries.
	Revisions uint64
	// Freezes says that the member has some, which [ListFreezes] gets.
	Freezes bool
}

func (m *Closed) Code(c *codec.Coder) {
	c.Bool(&m.Clean)
	c.Bool(&m.Ready)
	m.Store.Code(c)
	codec.Uint(c, &m.Revisions)
	c.Bool(&m.Freezes)
}

// ListPending asks for the unproven proposals above each block's newest proof, in order of
// block id, revision and hash. The reply is Pending.
type ListPending struct {
	Prefix proof.Prefix
	After  proof.BlockID
	Last   Held          // the last of that block's proposals that has been listed
	Before proof.Term    // only proposals of earlier terms
	Store  proof.StoreID // the one that closed the term; any other answers ErrMissing
}

func (m *ListPending) Code(c *codec.Coder) {
	m.Prefix.Code(c)
	m.After.Code(c)
	m.Last.Code(c)
	codec.Uint(c, &m.Before)
	m.Store.Code(c)
}

// Pass moves the request on past a proposal, and reports whether that was still to come.
func (m *ListPending) Pass(ref proof.Ref) bool {
	order := cmp.Or(ref.Block.Compare(m.After), ref.Revision.Compare(m.Last.Revision), ref.Hash.Compare(m.Last.Hash))
	m.After, m.Last = ref.Block, Held{Revision: ref.Revision, Hash: ref.Hash}
	return order > 0
}

// MaxPending is the most proposals in one message.
const MaxPending = 256

// Pending is a page of proposals.
type Pending struct {
	Proposals []proof.Proposal
	Unvouched []proof.Revision // one for each, as in a Stack; any that are left out are zero
	More      bool
}

func (m *Pending) Code(c *codec.Coder) {
	codec.List(c, &m.Proposals, MaxPending)
	codec.List(c, &m.Unvouched, MaxPending)
	c.Bool(&m.More)
}

// FetchPending asks for the bytes of several proposals, which together fit one block's limit. The reply is Blocks.
type FetchPending struct {
	Refs []proof.Ref
}

func (m *FetchPending) Code(c *codec.Coder) { codec.List(c, &m.Refs, MaxBlocks) }

// FetchPendingPiece asks for one piece of a large proposal. The reply is a Piece.
type FetchPendingPiece struct {
	Ref   proof.Ref
	Index int
}

func (m *FetchPendingPiece) Code(c *codec.Coder) { (*CopyPiece)(m).Code(c) }
