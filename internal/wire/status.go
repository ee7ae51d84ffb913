package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[ListFindings](90, Repair, small)
	define[Findings](91, Repair, large)
	define[ListFiled](140, Read, small)
	define[Filed](141, Read, large)
	define[AskStatus](92, Read, small)
	define[Status](93, Read, 512*small)
	define[AskParts](98, Repair, small)
	define[Parts](99, Repair, 4*small)
}

// ListFindings asks a peer for all that it has reported. The reply is Findings.
type ListFindings struct{}

func (*ListFindings) Code(*codec.Coder) {}

// Findings is one peer's word on what has gone wrong.
type Findings struct {
	Findings []findings.Finding
	Missing  bool // it reports some revision as lost or unbacked, and ListMissing names them all
}

func (m *Findings) Code(c *codec.Coder) {
	codec.List(c, &m.Findings, findings.Max)
	c.Bool(&m.Missing)
}

// ListFiled asks a steward for the findings that the ledger keeps. The reply is Filed.
type ListFiled struct {
	Skip int // so many have been listed already
	// OpenLosses asks only for the confirmed losses that are not resolved, acknowledged or not. They fit one page,
	// and the sender's own open allegations follow as far as there is room.
	OpenLosses bool
}

func (m *ListFiled) Code(c *codec.Coder) {
	codec.Uint(c, &m.Skip)
	c.Bool(&m.OpenLosses)
}

// MaxFiled bounds one page of filed findings.
const MaxFiled = 2048

// Filed is one page of the findings that the ledger keeps.
type Filed struct {
	Findings []record.Filed
	More     bool
}

func (m *Filed) Code(c *codec.Coder) {
	codec.List(c, &m.Findings, MaxFiled)
	c.Bool(&m.More)
}

// AskStatus asks a peer how it is doing. The reply is Status.
type AskStatus struct{}

func (*AskStatus) Code(*codec.Coder) {}

// MaxSeats bounds the seats in a Status. The ledger gives a peer more only if nobody else can take them.
const MaxSeats = 4096

// MaxHoles bounds the lost proofs that a Status names.
const MaxHoles = 64

// Status is a peer's word on itself.
type Status struct {
	Runs      Program
	Backlog   Backlog
	Revisions uint64 // proven ones in its store
	Bytes     uint64 // that its store takes up
	Full      bool   // it has no room for a block of the largest size
	Seats     []SeatStatus
	Holes     []proof.Ref // the first revisions in its seats whose proofs it has found damaged, and still lacks
	// ScrubSeconds is how long ago the last scrub began that went through its whole store, rounded up. It is zero if none has yet.
	ScrubSeconds uint32
	Spares       uint32 // stuck cohorts, in which it has no seat, whose blocks it keeps
}

func (m *Status) Code(c *codec.Coder) {
	m.Runs.Code(c)
	m.Backlog.Code(c)
	codec.Uint(c, &m.Revisions)
	codec.Uint(c, &m.Bytes)
	c.Bool(&m.Full)
	codec.List(c, &m.Seats, MaxSeats)
	codec.List(c, &m.Holes, MaxHoles)
	codec.Uint(c, &m.ScrubSeconds)
	codec.Uint(c, &m.Spares)
}

// DiskOutOfService is the detail of the failure with which a peer answers AskStatus while its disk cannot be read, or hangs.
const DiskOutOfService = "its disk is out of service"

// A Backlog is the repair that a peer has before it, and how fast that goes.
type Backlog struct {
	Copies    uint64 // proven revisions whose bytes it lacks, in its seats
	Deferred  uint64 // those of them in seats where it stands in for a member that is expected back
	Stuck     uint64 // those of them that nobody served when last asked
	PerMinute uint64 // copies repaired lately
	Repaired  uint64 // copies repaired since the peer started
	Moved     uint64 // bytes of content that repair has received since then, needed or not
}

func (b *Backlog) Code(c *codec.Coder) {
	for _, n := range []*uint64{&b.Copies, &b.Deferred, &b.Stuck, &b.PerMinute, &b.Repaired, &b.Moved} {
		codec.Uint(c, n)
	}
}

// A SeatStatus is one seat of a peer.
type SeatStatus struct {
	Prefix proof.Prefix
	Standing
	Gap         proof.Gap // of the newest charter that the peer knows
	Revisions   uint64
	Fingerprint proof.Hash // of those revisions
	Lost        uint64     // records of proofs and votes that it has found damaged and still lacks, and copies that it cannot read
}

func (s *SeatStatus) Code(c *codec.Coder) {
	s.Prefix.Code(c)
	s.Standing.Code(c)
	s.Gap.Code(c)
	codec.Uint(c, &s.Revisions)
	s.Fingerprint.Code(c)
	codec.Uint(c, &s.Lost)
}

// AskParts asks a member for the fingerprints of the parts of one of its seats. The reply is Parts.
type AskParts struct {
	Prefix proof.Prefix
}

func (m *AskParts) Code(c *codec.Coder) { m.Prefix.Code(c) }

// PartBits is how many more bits than a seat's prefix each of its parts has.
const PartBits = 8

// Parts has the first bytes of each part's fingerprint, in order. While a
// busy cohort's fingerprint never stands still, those of most of its parts do.
type Parts struct {
	Prints [1 << PartBits]uint64
}

func (m *Parts) Code(c *codec.Coder) {
	for i := range m.Prints {
		codec.Uint(c, &m.Prints[i])
	}
}
