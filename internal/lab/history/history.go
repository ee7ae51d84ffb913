// Package history is the record of one lab run: what clients sent and got
// back, and what was done to the network meanwhile.
//
// It shares no code with the product, so that a bug there cannot hide itself
// from the checker.
//
// Every time is a duration since the run's agreed start, on the clock of the
// machine that recorded it; what happens before the start is negative.
package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"
)

// A Record is a Header, Call, Fault, Liar, Cohort, Injection, Finding,
// Accusation, Eviction, Backlog or End.
type Record interface{ tag() tag }

// A Header opens one machine's part of a history.
type Header struct {
	Scenario string
	Seed     uint64
	Start    time.Time // the same on every machine
	N, T, F  int       // cohort size, threshold, tolerated bad members
	Machine  uint16
	// Skew bounds the difference between any two machines' clocks.
	Skew time.Duration
	// WriteOff is the genesis's: how long the network waits for missing members.
	WriteOff time.Duration
	// SampleOneIn, if above 1, keeps the calls of only that share of blocks.
	SampleOneIn uint64
}

// Keeps reports whether the calls on a block are recorded. Every machine
// keeps the same blocks, so the record of a kept block is whole.
func (h Header) Keeps(b Block) bool {
	return h.SampleOneIn <= 1 || uint64(b)%h.SampleOneIn == 0
}

// An End closes one machine's part. A part without one may lack writes that
// were in flight when its machine died.
type End struct {
	At time.Duration
}

// A Block is the first 64 bits of a block's id.
type Block uint64

// A Digest is the first 64 bits of a hash or of a write id.
type Digest uint64

// BlockOf shortens a block id of at least 8 bytes.
func BlockOf(id []byte) Block { return Block(binary.BigEndian.Uint64(id)) }

// DigestOf shortens a hash or write id of at least 8 bytes.
func DigestOf(hash []byte) Digest { return Digest(binary.BigEndian.Uint64(hash)) }

func (b Block) String() string  { return fmt.Sprintf("%016x", uint64(b)) }
func (d Digest) String() string { return fmt.Sprintf("%016x", uint64(d)) }

// A Revision is the pair term.seq. The zero Revision is "none".
type Revision struct{ Term, Seq uint64 }

// Compare orders revisions by term, then seq.
func (r Revision) Compare(o Revision) int {
	return cmp.Or(cmp.Compare(r.Term, o.Term), cmp.Compare(r.Seq, o.Seq))
}

// Before reports whether r is older than o.
func (r Revision) Before(o Revision) bool { return r.Compare(o) < 0 }

// IsZero reports whether r is no revision at all.
func (r Revision) IsZero() bool { return r == Revision{} }

func (r Revision) String() string { return fmt.Sprintf("%d.%d", r.Term, r.Seq) }

// An Op is what a call asked for.
type Op uint8

const (
	Get         Op = iota // the newest revision
	GetRevision           // the revision Want
	Put                   // an unconditional write
	PutIf                 // a write if the newest revision is Want; if absent, when Want is zero
	Final                 // after the faults, a new reader's read of the saved revision Want
	Delete                // an unconditional write of a tombstone, after which the block reads as absent
	Prune                 // a write of the newest bytes again, with an order to drop every revision before Want
	numOps
)

// IsWrite reports whether the call makes a revision.
func (o Op) IsWrite() bool { return o.Sends() || o == Delete || o == Prune }

// Sends reports whether the call is a write with bytes of its own.
func (o Op) Sends() bool { return o == Put || o == PutIf }

func (o Op) String() string {
	return [...]string{"get", "get-revision", "put", "put-if", "final read", "delete", "prune"}[o]
}

// An Outcome is how a call ended.
type Outcome uint8

const (
	OK       Outcome = iota // a revision was returned, or the write was saved
	Absent                  // the block, or the revision asked for, does not exist
	Refused                 // a read could not find out; a write certainly had no effect
	Conflict                // the condition was false, and the write had no effect
	Unknown                 // any other error or timeout; a write may yet take effect
	numOutcomes
)

func (o Outcome) String() string {
	return [...]string{"ok", "absent", "refused", "conflict", "unknown"}[o]
}

// A Call is one operation as its client saw it.
type Call struct {
	// Due is when the open loop wanted the call made. Start is read before the
	// client is called, and End after it returns.
	Due, Start, End time.Duration

	Block Block
	Want  Revision // see Op
	// Content is the lab's own hash of the bytes sent, whatever the outcome, or
	// of the bytes returned. No two writes to one block may send the same bytes:
	// that is how a write is recognised when its call returned no proof.
	Content Digest

	// These four come from the returned proof, and are zero without one.
	// But a conflict has the Revision that its error names, if any.
	Revision, Parent  Revision
	Proposal, WriteID Digest

	Client  uint32 // one number for each set of floors, unique across machines
	Size    uint32
	Machine uint16 // set by the Reader from the part's Header
	Op      Op
	Outcome Outcome

	Fresh, Anchored, Forked, Gap bool // what the client said of its answer
	// Verified says that the lab checked the proof again with its own verifier,
	// and that the proof is for this block, this revision and these bytes.
	Verified bool
	// Damaged says that the block had lost a holder when the call was due.
	Damaged bool
	// Quorumless says that more of the cohort were dead than it can spare, when the call was due or when it
	// ended; or that the answer has the gap which such a loss leaves. The checker pays it no heed.
	Quorumless bool
	// Aside says that the call was made beside the open loop, and so is judged but not timed.
	Aside bool
}

// Timed reports whether the call is part of the load whose figures are reported.
func (c *Call) Timed() bool { return c.Due >= 0 && c.Op != Final && !c.Aside }

// A FaultKind names what was done to a node.
type FaultKind string

// The checker assumes that a kind not listed here only delays its nodes.
const (
	Kill      FaultKind = "kill" // until it is started again
	Pause     FaultKind = "pause"
	Restart   FaultKind = "restart"
	Wipe      FaultKind = "wipe"     // the store is deleted
	OldDisk   FaultKind = "old-disk" // the store is put back to an earlier copy
	Corrupt   FaultKind = "corrupt"  // bits are flipped in the store
	FullDisk  FaultKind = "full-disk"
	Partition FaultKind = "partition"
	Delay     FaultKind = "delay"
	Clock     FaultKind = "clock"
	Join      FaultKind = "join"
	Leave     FaultKind = "leave"
)

// A Fault is one that fired. Here and below a node may be named in any way, as
// long as it is the same way throughout.
type Fault struct {
	Kind   FaultKind
	At     time.Duration // no later than it began
	Until  time.Duration // no earlier than it was undone; zero if it never was
	Nodes  []string
	Detail string
}

// A Liar is a peer that runs a script instead of the protocol.
type Liar struct {
	Peer      string
	Script    string
	At, Until time.Duration // as in a Fault
	// OnlyFloods says that it attacks others, but answers and votes honestly.
	OnlyFloods bool
}

// A Cohort is a charter that the lab saw. Repeats are harmless.
type Cohort struct {
	At      time.Duration // when it was seen; the charter was issued earlier
	Prefix  Block         // the top Bits bits count
	Bits    int
	Term    uint64
	Members []string
}

// A FindingKind is a kind of finding.
type FindingKind string

// The kinds of finding that the lab can provoke.
const (
	Omission   FindingKind = "omission"
	Loss       FindingKind = "loss"
	Unbacked   FindingKind = "unbacked"
	Unanchored FindingKind = "unanchored"
	Fork       FindingKind = "fork"
	BadProof   FindingKind = "bad-proof"
)

// An Injection is something that the lab really brought about and that the
// network must report: a peer dropped or withheld a copy, or every copy of a
// block was destroyed. Peer or Block is zero where any will do.
type Injection struct {
	At    time.Duration
	Kind  FindingKind
	Peer  string
	Block Block
}

// A Finding is one that the network reported.
type Finding struct {
	At     time.Duration
	Kind   FindingKind
	Peer   string // the peer that it is about
	Block  Block
	Count  uint64
	Detail string
}

// An Accusation is a false one that the lab made, and that enough stewards took to evict its victim.
type Accusation struct {
	At   time.Duration
	Peer string
}

// An Eviction is a peer whose admission the ledger revoked. Losing a seat
// through silence is not one.
type Eviction struct {
	At   time.Duration
	Peer string
}

// A Backlog is a sample of the copies that one machine's peers still lack.
type Backlog struct {
	At      time.Duration
	Copies  uint64
	Machine uint16 `json:"-"` // set by the Reader
}
