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
	define[Heartbeat](100, Control, small+witnessedBytes)
	define[Lease](101, Control, 192*small)
	define[Nudge](102, Control, small)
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
	define[AskLeases](122, Control, small)
	define[Leases](123, Control, small)
	define[ListMarks](124, Control, small)
	define[Marks](125, Control, 256*small)
}

// Heartbeat tells a steward that the sender is alive. The reply is a Lease, at
// once and also to a sender that the ledger does not know. It enrols nobody.
// A steward that knows fewer Successions than the sender answers ErrMissing, and is then sent ShowCouncil.
type Heartbeat struct {
	VotingKey   proof.Key // only charters that name it are leased
	Successions int       // how many changes of stewards the sender knows
	StoreMark
	MarkSigned proof.Signature // by the sender, over the mark's Digest
	Witnessed  Witnessed       // by which stewards who came back from backups find that out
	Clock      proof.Time      // the sender's wall clock, by which a steward checks a leap of its own; zero if it tells none
	Runs       Program         // a sender that is too old for the network is told the level, and counts as silent

	After *proof.Prefix // asks for the seats after this one, when the last reply was full
}

func (m *Heartbeat) Code(c *codec.Coder) {
	m.VotingKey.Code(c)
	codec.Uint(c, &m.Successions)
	m.StoreMark.Code(c)
	m.MarkSigned.Code(c)
	m.Witnessed.Code(c)
	codec.Uint(c, &m.Clock)
	m.Runs.Code(c)
	codec.Optional(c, &m.After)
}

// A StoreMark says how much one store has made durable.
type StoreMark struct {
	Store proof.StoreID
	Mark  uint64
}

// Digest returns what a peer signs, so that a steward can later prove to it how far its store had got.
func (m StoreMark) Digest() proof.Hash { return proof.Digest("lanternpost/mark", &m) }

func (m *StoreMark) Code(c *codec.Coder) {
	m.Store.Code(c)
	codec.Uint(c, &m.Mark)
}

// ListMarks asks a steward for the marks of the peers whose ids are above After, in order. The reply is Marks.
// Only a serving steward may ask. It is answered even while catching up, since stewards that start together ask each other.
type ListMarks struct {
	After proof.Key
}

func (m *ListMarks) Code(c *codec.Coder) { m.After.Code(c) }

// MaxMarks is the most marks in one message. A steward that is sent so many asks for the rest.
const MaxMarks = 2048

// Marks is a page of the marks that a steward remembers.
type Marks struct {
	Marks []PeerMark
}

func (m *Marks) Code(c *codec.Coder) { codec.List(c, &m.Marks, MaxMarks) }

// A PeerMark is how far a peer has said that its store had got.
type PeerMark struct {
	Peer proof.Key
	StoreMark
	Signed proof.Signature // as the peer gave it, unchecked; zero if the steward has only the number
}

func (m *PeerMark) Code(c *codec.Coder) {
	m.Peer.Code(c)
	m.StoreMark.Code(c)
	m.Signed.Code(c)
}

const (
	// MaxLeases bounds the seats in one message. A peer that is sent so many asks for the rest.
	MaxLeases = 4096
	// MaxLeasesInAll lets one cohort's worth of peers hold all the seats of a network that had 150,000.
	MaxLeasesInAll = 32 * MaxLeases
)

// A Lease is one steward's view of the sender of a Heartbeat. A peer holds a
// lease on a term for Timing.Lease from when it sent heartbeats to which a
// quorum of the council replied with that term Leased.
type Lease struct {
	Level       record.Level       // in force
	NextLevel   record.Level       // agreed on, if any
	Epoch       proof.Term         // the newest
	Directory   proof.Term         // the newest edition
	Registry    uint64             // the registry's version
	Spent       uint64             // the edition of the steward's [Spent]
	Reached     uint64             // the highest mark that the steward has heard of the sender's store
	ReachedBy   *proof.Signature   // the sender's own on that, if it is beyond the mark in the heartbeat and the steward still has it
	Peer        *record.Peer       // nil if the sender was never admitted, or is forgotten
	Needed      bool               // the sender has departed, but a cohort cannot do without it yet
	Seats       []SeatLease        // its seat in each newest charter, sorted by prefix
	Successions []proof.Succession // all of them, if the sender lacks any
}

func (m *Lease) Code(c *codec.Coder) {
	codec.Uint(c, &m.Level)
	codec.Uint(c, &m.NextLevel)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Directory)
	codec.Uint(c, &m.Registry)
	codec.Uint(c, &m.Spent)
	codec.Uint(c, &m.Reached)
	codec.Optional(c, &m.ReachedBy)
	codec.Optional(c, &m.Peer)
	c.Bool(&m.Needed)
	codec.List(c, &m.Seats, MaxLeases)
	codec.List(c, &m.Successions, MaxSuccessions)
}

// A SeatLease names the newest charter of one cohort.
type SeatLease struct {
	Prefix proof.Prefix
	Term   proof.Term

	// Leased is false once the charter has expired, if it names another voting
	// key, or if the peer is evicted. It does not depend on readiness. A steward
	// stops leasing a charter before it signs the epoch that supersedes it.
	Leased bool

	// Progress is what the ledger has recorded of the peer's own
	// record.Readiness. A peer repeats its report until this shows it.
	Progress record.Progress

	// Bare has a bit for each member that stands in for one who is expected back, and so does not fetch the older bytes.
	Bare uint16

	// Addrs stands for the members' addresses. A member whose route has others fetches it again.
	Addrs AddrsDigest

	// Horizons has, for each half of Prefix, the oldest term whose proofs may still be stamped.
	Horizons [2]proof.Term
}

func (s *SeatLease) Code(c *codec.Coder) {
	s.Prefix.Code(c)
	codec.Uint(c, &s.Term)
	c.Bool(&s.Leased)
	s.Progress.Code(c)
	codec.Uint(c, &s.Bare)
	c.Fixed(s.Addrs[:])
	codec.Uint(c, &s.Horizons[0])
	codec.Uint(c, &s.Horizons[1])
}

// AskLeases asks a steward when the leases that it granted to some members on
// terms before Epoch end. The reply is Leases, or ErrMissing unless the steward
// has applied that epoch, and so grants no more, and serves in the sender's council.
type AskLeases struct {
	Epoch       proof.Term
	Successions int // how many changes of stewards the sender knows
	VotingKeys  []proof.Key
}

func (m *AskLeases) Code(c *codec.Coder) {
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Successions)
	codec.List(c, &m.VotingKeys, proof.MaxSigners)
}

// Leases says how long to wait for each voting key, drift allowed for.
type Leases struct {
	Left []time.Duration
}

func (m *Leases) Code(c *codec.Coder) {
	codec.ListFunc(c, &m.Left, proof.MaxSigners, func(d *time.Duration) { codec.Uint(c, d) })
}

// Nudge goes from a steward to a peer that a newly signed charter seats or unseats, so that
// it need not wait for its next heartbeat. It may never come. The reply is Done.
type Nudge struct{}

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
const MaxCollections = 128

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
	Seats []proof.Prefix
}

// Gone reports whether the peer has no seat, and is unlikely to answer.
func (p *ListedPeer) Gone() bool {
	return len(p.Seats) == 0 && (p.Presence >= record.Absent || p.Leaving && p.Presence != record.Live)
}

func (p *ListedPeer) Code(c *codec.Coder) {
	p.Peer.Code(c)
	codec.List(c, &p.Seats, MaxSeats)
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
