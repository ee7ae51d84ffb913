package wire

import (
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// This file has what peers and clients ask of stewards, who also answer [Locate] and [FetchDirectory].
//
// A steward replies ErrBusy until it has caught up after a start. After that it
// may still lag, or lie, so only what is signed or anchored stands on one reply.

func init() {
	define[FetchSeat](103, Control, small)
	define[Seat](104, Control, large)
	define[Submit](105, Control, record.MaxTxBytes+small)
	define[ListCollections](106, Control, small)
	define[Collections](107, Control, large)
	define[FetchCollection](108, Control, small)
	define[Stamp](109, Repair, small)
	define[Stamped](110, Repair, 32*small)
	define[AskLedger](113, Read, small+witnessedBytes)
	define[Ledger](114, Read, 256*small)
	define[ListPeers](115, Repair, small)
	define[Peers](116, Repair, large)
	define[Accuse](117, Repair, oneProof)
}

func (*Nudge) Code(*codec.Coder) {}

// FetchSeat asks for the newest charter that covers Prefix.First, whoever asks.
// The reply is a Seat, or ErrMissing before the first charters. It may wait a
// moment for the epoch's signatures.
type FetchSeat struct {
	Prefix   proof.Prefix
	SkipPast bool // the sender wants only the route
}

func (m *FetchSeat) Code(c *codec.Coder) {
	m.Prefix.Code(c)
	c.Bool(&m.SkipPast)
}

// A Seat is a cohort and those that it takes over from.
type Seat struct {
	Route Route

	// Past follows Previous from Route, newest first and with none left out,
	// back through Since and Gap. It may stop short of Gap.From; a member must
	// then not report itself Whole. The addresses are the members' newest.
	Past []Route
}

func (m *Seat) Code(c *codec.Coder) {
	m.Route.Code(c)
	codec.List(c, &m.Past, record.MaxPast)
}

// Submit hands a steward a transaction, which anyone may do for its signer. One
// honest steward is enough, and a repeat does no harm. The reply is Done, or:
//
//	ErrForbidden  no valid invitation, or the signer is unknown or evicted
//	ErrInvalid    a bad signature or bad evidence
//	ErrMissing    it changes nothing, or replaces what is no longer current;
//	              it may have been applied already, so look before signing anew
//	ErrBusy       not taken, or not confirmed within SubmitWait; it may yet apply
type Submit struct {
	Tx   record.Tx
	Wait bool // reply once this steward has applied it, not once it is queued
}

// SubmitWait is the longest that a steward holds back its reply to a Submit.
const SubmitWait = 4 * time.Second

func (m *Submit) Code(c *codec.Coder) {
	m.Tx.Code(c)
	c.Bool(&m.Wait)
}

// ListCollections asks for the registry's entries above a version, in order of
// version. The reply is Collections.
//
// A liar can leave an entry out. So a peer keeps a separate After for each
// steward, follows every one whose Lease.Registry is beyond it, and keeps the
// highest version of each collection.
type ListCollections struct {
	After uint64
}

func (m *ListCollections) Code(c *codec.Coder) { codec.Uint(c, &m.After) }

// FetchCollection asks for one entry of the registry.
// The reply is Collections with that entry, or ErrUnregistered.
type FetchCollection struct {
	Owner proof.Key
}

func (m *FetchCollection) Code(c *codec.Coder) { m.Owner.Code(c) }

// MaxCollections is the most entries in one message.
const MaxCollections = 32

// Collections is a page of the registry.
type Collections struct {
	Collections []record.SignedCollection
	More        bool
}

func (m *Collections) Code(c *codec.Coder) {
	codec.List(c, &m.Collections, MaxCollections)
	c.Bool(&m.More)
}

// Stamp asks a steward to date the root of a Merkle tree over proofs' StampLeaf.
// The reply is Stamped. Only admitted peers may ask, each for about StampsPerRound
// new roots in a Timing.Stamp; asking again about a root is free.
type Stamp struct {
	Root   proof.Hash
	Blocks []proof.BlockID // whose horizons are wanted
}

// MaxHorizons bounds the horizons in one message. A peer that needs more asks again.
const MaxHorizons = 16

// StampsPerRound limits what one peer can have stamped.
const StampsPerRound = 32

func (m *Stamp) Code(c *codec.Coder) {
	m.Root.Code(c)
	codec.List(c, &m.Blocks, MaxHorizons)
}

// Stamped has the stamp, or else says when to ask the same steward again.
// A proof's own stamp is this one, with its path to Root joined to Stamp.Path, and with its block's horizon.
type Stamped struct {
	Stamp    *proof.Stamp    // with Root as its leaf
	Horizons []proof.Horizon // of the Blocks, in the stamp's epoch
	Wait     time.Duration
}

func (m *Stamped) Code(c *codec.Coder) {
	codec.Optional(c, &m.Stamp)
	codec.List(c, &m.Horizons, MaxHorizons)
	codec.Uint(c, &m.Wait)
}

// AskLedger asks for the ledger's status, and for those of its kept reports that
// are numbered above AfterReport. The reply is a Ledger.
type AskLedger struct {
	AfterReport  uint64
	Equivocation Witnessed // if the sender has seen one
	WithLevels   bool
}

func (m *AskLedger) Code(c *codec.Coder) {
	codec.Uint(c, &m.AfterReport)
	c.Bool(&m.WithLevels)
	m.Equivocation.Code(c)
}

// MaxReports is the most reports in one message.
const MaxReports = 256

// Ledger is one steward's word on the ledger.
type Ledger struct {
	Status      record.Status
	Successions []proof.Succession
	Reports     []record.Report // oldest first
	More        bool

	// Stalled is how long this steward has waited for a block that the ledger needs, or has been unable to grant leases.
	Stalled time.Duration
	// Unheard counts the peers that the ledger takes for live, and that this steward does not hear.
	Unheard int
	// Without is the stewards whose answers this one has done without since its start, on its operator's word.
	Without Stewards
	// Unwitnessed says that too few peers hold an epoch for the last decision, so that stewards who came back from backups could forget it.
	Unwitnessed bool
	// Equivocation is two epochs of one number, if this steward has seen any.
	Equivocation Witnessed
	// Levels is set if it was asked for.
	Levels *LevelReport
}

func (m *Ledger) Code(c *codec.Coder) {
	m.Equivocation.Code(c)
	m.Status.Code(c)
	codec.List(c, &m.Successions, MaxSuccessions)
	codec.List(c, &m.Reports, MaxReports)
	c.Bool(&m.More)
	codec.Uint(c, &m.Stalled)
	codec.Uint(c, &m.Unheard)
	m.Without.Code(c)
	c.Bool(&m.Unwitnessed)
	codec.Optional(c, &m.Levels)
}

// ListPeers asks for the peers whose ids are above After, in order. The reply is Peers.
type ListPeers struct {
	After proof.Key
	// SkipGone leaves out the peers that have gone, but for the last of a page, which says where to go on from.
	SkipGone bool
}

func (m *ListPeers) Code(c *codec.Coder) {
	m.After.Code(c)
	c.Bool(&m.SkipGone)
}

// MaxPeers is the most peers in one message.
const MaxPeers = 256

// Peers is a page of the admitted peers, present or not.
type Peers struct {
	Peers []ListedPeer
	More  bool
}

func (m *Peers) Code(c *codec.Coder) {
	codec.List(c, &m.Peers, MaxPeers)
	c.Bool(&m.More)
}

// A ListedPeer is a peer with the cohorts in which it sits.
type ListedPeer struct {
	record.Peer
	Seats   []proof.Prefix
	Share   record.PeerShare
	Runs    Program       // as its latest heartbeat said, if the steward remembers one
	AwayFor time.Duration // since the ledger last took it for live
}

// Gone reports whether the peer has no seat, and is unlikely to answer.
func (p *ListedPeer) Gone() bool {
	return len(p.Seats) == 0 && (p.Presence >= record.Absent || p.Leaving && p.Presence != record.Live)
}

func (p *ListedPeer) Code(c *codec.Coder) {
	p.Peer.Code(c)
	codec.List(c, &p.Seats, MaxSeats)
	p.Share.Code(c)
	p.Runs.Code(c)
	codec.Uint(c, &p.AwayFor)
}

// Accuse says that a peer does not serve a proven revision of a block for which
// it is seated. Send it to every steward: all it does is make each one audit that
// peer for itself. The reply, Done or ErrBusy, comes at once and says nothing of
// the outcome. Only admitted peers may accuse, about once in a Timing.Audit.
type Accuse struct {
	Peer  proof.Key
	Proof proof.Proof
}

func (m *Accuse) Code(c *codec.Coder) {
	m.Peer.Code(c)
	m.Proof.Code(c)
}
