package wire

import (
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// This file has heartbeats, and the marks and leases that go with them. What steward.go says of stewards holds here too.

func init() {
	define[Heartbeat](100, Control, small+witnessedBytes)
	define[Lease](101, Control, 192*small)
	define[Nudge](102, Control, small)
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
	Date        proof.Time         // the ledger's, by which orders to prune fall due
	Spent       uint64             // the edition of the steward's [Spent]; from level 8, exclusive-or that of its [Leaps], and perhaps [InStall]
	Reached     uint64             // the highest mark that the steward has heard of the sender's store
	ReachedBy   *proof.Signature   // the sender's own on that, if it is beyond the mark in the heartbeat and the steward still has it
	Peer        *record.Peer       // nil if the sender was never admitted, or is forgotten
	Worth       Worth              // of the sender's seats and its invitation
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
	codec.Uint(c, &m.Date)
	codec.Uint(c, &m.Spent)
	codec.Uint(c, &m.Reached)
	codec.Optional(c, &m.ReachedBy)
	codec.Optional(c, &m.Peer)
	m.Worth.Code(c)
	c.Bool(&m.Needed)
	codec.List(c, &m.Seats, MaxLeases)
	codec.List(c, &m.Successions, MaxSuccessions)
}

// A Worth lets a peer work out what capacity to claim for more seats, or for fewer.
type Worth struct {
	SeatsBytes   int64 // the capacity whose share its present seats are
	VouchedBytes int64 // beyond which no claim counts
}

func (w *Worth) Code(c *codec.Coder) {
	codec.Uint(c, &w.SeatsBytes)
	codec.Uint(c, &w.VouchedBytes)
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
