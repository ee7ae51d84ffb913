package record

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// Limits on one transaction.
const (
	MaxReady       = 256
	MaxObserved    = 1024 // of each sort
	MaxWriters     = 64
	MaxDetailBytes = 256
)

// Enrol admits a peer, or tells of its restart or its new addresses.
// It also withdraws a Leave.
type Enrol struct {
	// Previous is [Peer.Enrolment] as the ledger has it, or zero the first time.
	// A peer asks for it, and so needs neither a current disk nor a right clock.
	Previous      proof.Hash
	Admission     *Admission // needed only the first time
	Epoch         proof.Term // a recent one, so that this cannot be replayed once the peer is forgotten
	VotingKey     proof.Key
	Store         proof.StoreID
	Addrs         []string
	CapacityBytes int64 // zero for no stated limit
	Full          bool  // it has no room for another block
}

func (*Enrol) Kind() Kind { return KindEnrol }

func (b *Enrol) Code(c *codec.Coder) {
	b.Previous.Code(c)
	codec.Optional(c, &b.Admission)
	codec.Uint(c, &b.Epoch)
	b.VotingKey.Code(c)
	b.Store.Code(c)
	codeAddrs(c, &b.Addrs)
	codec.Uint(c, &b.CapacityBytes)
	c.Bool(&b.Full)
}

func codeAddrs(c *codec.Coder, addrs *[]string) {
	codec.ListFunc(c, addrs, proof.MaxAddrs, func(a *string) { c.String(a, proof.MaxAddrBytes) })
}

// Leave asks that a peer's seats be given to others.
type Leave struct {
	Enrolment proof.Hash // the peer's current one
}

func (*Leave) Kind() Kind            { return KindLeave }
func (b *Leave) Code(c *codec.Coder) { b.Enrolment.Code(c) }

// Depart says that a peer is about to stop, and may well be back. Its next Enrol ends that.
type Depart struct {
	Enrolment proof.Hash // the peer's current one
}

func (*Depart) Kind() Kind            { return KindDepart }
func (b *Depart) Code(c *codec.Coder) { b.Enrolment.Code(c) }

// Ready reports the handovers that a member has finished.
type Ready struct {
	Seats []Readiness
}

func (*Ready) Kind() Kind            { return KindReady }
func (b *Ready) Code(c *codec.Coder) { codec.List(c, &b.Seats, MaxReady) }

// Progress is how far a member has got with the handover to one term. It only rises.
type Progress uint8

const (
	TakingOver Progress = iota // it is not ready
	Searching                  // it is ready, and is looking for the members of the charter's Gap
	Exhausted                  // it has merged every one of those, and too few of them had kept their stores
	Whole                      // it is ready, and has merged the Gap too, if there is one
)

func (p *Progress) Code(c *codec.Coder) {
	codec.Uint(c, p)
	c.Require(*p <= Whole, "unknown progress")
}

// Readiness is a member's word that it is ready in one term.
type Readiness struct {
	Prefix   proof.Prefix
	Term     proof.Term
	Progress Progress
}

func (r *Readiness) Code(c *codec.Coder) {
	r.Prefix.Code(c)
	codec.Uint(c, &r.Term)
	r.Progress.Code(c)
}

// Register creates or changes the collection that its sender owns.
type Register struct {
	Previous  uint64      // [Collection.Version] as the ledger has it, or zero the first time
	Admission *Admission  // needed the first time; a later one replaces the quota
	Writers   []proof.Key // all who may write from now on, besides the owner
}

func (*Register) Kind() Kind { return KindRegister }

func (b *Register) Code(c *codec.Coder) {
	codec.Uint(c, &b.Previous)
	codec.Optional(c, &b.Admission)
	codec.List(c, &b.Writers, MaxWriters)
}

// Fork is two proofs at one revision. Any peer or steward may send it.
type Fork struct {
	A, B proof.Proof
}

func (*Fork) Kind() Kind { return KindFork }

func (b *Fork) Code(c *codec.Coder) {
	b.A.Code(c)
	b.B.Code(c)
}

// Observe is a change in whose heartbeats one steward hears.
type Observe struct {
	Silent, Heard []proof.Key
}

func (*Observe) Kind() Kind { return KindObserve }

func (b *Observe) Code(c *codec.Coder) {
	codec.List(c, &b.Silent, MaxObserved)
	codec.List(c, &b.Heard, MaxObserved)
}

// Stamps puts the [proof.BatchLeaf] of Root in the next epoch.
type Stamps struct {
	Root proof.Hash
}

func (*Stamps) Kind() Kind            { return KindStamps }
func (b *Stamps) Code(c *codec.Coder) { b.Root.Code(c) }

// Convict is one steward's word that a peer failed that steward's own audit.
type Convict struct {
	Peer   proof.Key
	Block  proof.BlockID
	Detail string
}

func (*Convict) Kind() Kind { return KindConvict }

func (b *Convict) Code(c *codec.Coder) {
	b.Peer.Code(c)
	b.Block.Code(c)
	c.String(&b.Detail, MaxDetailBytes)
}

// Cancel stops one of its sender's invitations from admitting anyone more.
type Cancel struct {
	Invitation proof.Hash
}

func (*Cancel) Kind() Kind            { return KindCancel }
func (b *Cancel) Code(c *codec.Coder) { b.Invitation.Code(c) }

// Retire is one steward's signature on the succession that was voted for.
type Retire struct {
	Signature proof.Signature
}

func (*Retire) Kind() Kind            { return KindRetire }
func (b *Retire) Code(c *codec.Coder) { b.Signature.Code(c) }

// Share is one steward's part of the next random seed: an RFC 9381 proof.
type Share struct {
	Proof [80]byte
}

func (*Share) Kind() Kind            { return KindShare }
func (b *Share) Code(c *codec.Coder) { c.Fixed(b.Proof[:]) }
