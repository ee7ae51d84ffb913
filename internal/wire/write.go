package wire

import (
	"strconv"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Reserve](30, Write, 2*small)
	define[Promise](31, Write, large)
	define[Propose](32, Write, large)
	define[Vote](33, Write, small)
	define[Outbid](34, Write, 3*small)
	define[NotOpen](35, Write, small)
	define[Publish](36, Write, large)
	define[Ack](37, Write, small)
	define[MayWrite](38, Read, 2*small)
	define[Permit](39, Read, small)
	define[Settled](40, Write, oneProof)
}

// PlainSeq is the highest seq that members take from the start of a term. It is far beyond any clock.
// They take one more each microsecond, so that no writer can have a block's last seq.
const PlainSeq uint64 = 1 << 62

// MayWrite asks whether a member would let a writer write. Nothing in it is signed,
// so nobody can make a write of it. The reply is Permit, NotOpen, or the failure
// that a proposal would meet.
type MayWrite struct {
	Bid    proof.Bid     // of which the collection, the name, the grant and the seq count
	Change *proof.Change // nil to ask only about the writer
}

// MayWriteIn asks one cohort about the writer of a bid, for a name that begins with the bid's.
func MayWriteIn(cohort proof.Prefix, bid proof.Bid) *MayWrite {
	for n, within := 0, bid.Name; n == 0 || !cohort.Contains(bid.Block()); n++ {
		bid.Name = within + strconv.Itoa(n)
	}
	return &MayWrite{Bid: bid}
}

func (m *MayWrite) Code(c *codec.Coder) {
	m.Bid.Code(c)
	codec.Optional(c, &m.Change)
}

// A Permit says that a member has nothing against a write, for now.
type Permit struct {
	Standing
	Limited bool // the writer's grant is for some names only, so it should ask again for the next
}

func (m *Permit) Code(c *codec.Coder) {
	m.Standing.Code(c)
	c.Bool(&m.Limited)
}

// Reserve is the first round of a conditional write.
// The reply is a Promise, Outbid or NotOpen.
type Reserve struct {
	Reservation proof.Reservation
	Since       proof.Revision // of the write's first proposal, if it has sent one
}

func (m *Reserve) Code(c *codec.Coder) {
	m.Reservation.Code(c)
	m.Since.Code(c)
}

// A Promise grants a reservation, and shows what the member has below it.
type Promise struct {
	Newest   *proof.Proof
	Earlier  *proof.Proof    // if Newest has the reservation's nonce for its write id, the newest proof of another change
	Pending  *proof.Proposal // the highest that it voted for or took over, if above Newest
	Bytes    []byte          // of Pending
	Rival    *proof.Proposal // if the higher of Newest and Pending has that write id, the highest pending proposal of another change
	Stack    Stack           // of Pending
	HasWrite bool            // it may have a proposal or a proof with that write id, from the request's Since on
}

func (m *Promise) Code(c *codec.Coder) {
	codec.Optional(c, &m.Newest)
	codec.Optional(c, &m.Earlier)
	codec.Optional(c, &m.Pending)
	c.Bytes(&m.Bytes, proof.MaxBlockBytes)
	codec.Optional(c, &m.Rival)
	m.Stack.Code(c)
	c.Bool(&m.HasWrite)
}

// MaxBeneath bounds a Stack. It is several times the attempts that a write makes before it learns that it is revoked.
const MaxBeneath = 16

// A Stack goes with a block's highest pending proposal. With it, members can show that a revoked writer's was never proven.
type Stack struct {
	Beneath []Held // the member's other pending proposals above its newest proof, the highest first
	More    bool   // it has lower ones still
	// Unvouched is the highest revision that the member has taken over without knowing it to be genuine. It vouches only for those above.
	Unvouched proof.Revision
}

func (m *Stack) Code(c *codec.Coder) {
	codec.List(c, &m.Beneath, MaxBeneath)
	c.Bool(&m.More)
	m.Unvouched.Code(c)
}

// A Held names one of a block's proposals.
type Held struct {
	Revision proof.Revision
	Hash     proof.Hash
}

// HeldOf returns the name of a proposal.
func HeldOf(p *proof.Proposal) Held { return Held{p.Revision, p.Hash()} }

func (m *Held) Code(c *codec.Coder) {
	m.Revision.Code(c)
	m.Hash.Code(c)
}

// Propose asks for a vote. The reply is a Vote, Outbid or NotOpen.
type Propose struct {
	Proposal proof.Proposal
	Bytes    []byte

	// Reserved shows that the proposal comes from whoever reserved its revision.
	// It is the writer's signature on ReservedDigest.
	Reserved *proof.Signature

	// Finishing, if set, says that the proposal only finishes a pending one, and asks for a vote even where there is no room.
	// A member that lacks the pending one needs it to hold more votes for this proposal than liars could give.
	Finishing *proof.Quorum
}

func (m *Propose) Code(c *codec.Coder) {
	m.Proposal.Code(c)
	c.Bytes(&m.Bytes, proof.MaxBlockBytes)
	codec.Optional(c, &m.Reserved)
	codec.Optional(c, &m.Finishing)
}

// ReservedDigest ties a proposal to the reservation that it is made under.
func ReservedDigest(reservation, proposal proof.Hash) proof.Hash {
	return proof.Digest("lanternpost/reserved", &reservation, &proposal)
}

// A Vote is a member's signature on a proposal that it has synced to disk.
type Vote struct {
	Signature proof.Signature
}

func (m *Vote) Code(c *codec.Coder) { m.Signature.Code(c) }

// Outbid refuses a revision by showing a writer's signature on one as high.
// One of its fields is set.
type Outbid struct {
	Proposal    *proof.Proposal
	Reservation *proof.Reservation
}

func (m *Outbid) Code(c *codec.Coder) {
	codec.Optional(c, &m.Proposal)
	codec.Optional(c, &m.Reservation)
}

// NotOpen refuses a bid under a charter that is not open at this member.
type NotOpen struct {
	Standing
}

// Publish hands over a proof. The reply is an Ack; NotOpen from a peer with
// no seat for the block; or ErrMissing if the member has not got the bytes and
// they did not come with it.
type Publish struct {
	Copy
	// Settle says that the sender is a reader, who is about to call the revision fresh. The reply is then Settled.
	Settle bool
}

func (m *Publish) Code(c *codec.Coder) {
	m.Copy.Code(c)
	c.Bool(&m.Settle)
}

// Settled is a member's word to a reader on whether a revision will last.
type Settled struct {
	Standing
	// Keeps says that the proof is synced, and that the member has either the bytes or no newer revision. It counts only if the member vouches for the term.
	Keeps bool
	// Signature, if it keeps the revision, is of [KeepsDigest] by its voting key. Only a proxy's readers need it.
	Signature proof.Signature
	// Certificate is the one that the member has, if any. It has not been checked.
	Certificate *proof.Certificate
}

func (m *Settled) Code(c *codec.Coder) {
	m.Standing.Code(c)
	c.Bool(&m.Keeps)
	m.Signature.Code(c)
	codec.Optional(c, &m.Certificate)
}

// An Ack says that a proof and its bytes are synced to disk.
// It counts toward saving a write only if its term is open.
type Ack struct {
	Standing
	// Pruned says that the peer has kept nothing, because a later revision has ordered this one dropped.
	// Without it, an Ack is the peer's word that it will serve the revision, and stewards hold it to that.
	Pruned bool
	// Signature is by the member's voting key, on proof.AckDigest. It is zero unless the term is open.
	Signature proof.Signature
}

func (m *Ack) Code(c *codec.Coder) {
	m.Standing.Code(c)
	c.Bool(&m.Pruned)
	m.Signature.Code(c)
}
