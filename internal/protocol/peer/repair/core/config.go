package core

import (
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Seats is what a peer knows of its cohorts.
type Seats interface {
	// Routes returns the newest charters that seat the peer, sorted by prefix.
	Routes() []*wire.Route
	// Standing reports false if the newest charter that the peer knows for a
	// block does not seat it.
	Standing(proof.BlockID) (wire.Standing, bool)
}

// A Directory is the peer's copy of who sits where.
type Directory interface {
	// Cohort returns the members of a block's cohort, and its term, which is zero if the directory has none.
	Cohort(proof.BlockID) ([]proof.Contact, proof.Term)
	// Prefix returns that of a block's cohort.
	Prefix(proof.BlockID) proof.Prefix
	// Hosts returns, in a new slice, the peers that keep spare copies for a cohort that is stuck in a term.
	Hosts(proof.Prefix, proof.Term) []proof.Contact
}

// Config connects a Repairer to its peer.
type Config struct {
	Self     proof.Key
	Store    *store.Store
	Verifier *proof.Verifier
	Seats    Seats
	Now      func() time.Time // for pacing, which a clock that is set back must not stall

	// Locate returns the newest route known for a block, verified. Release needs it.
	Locate func(rpc.Link, proof.BlockID) (*wire.Route, error)
	// Stamp has the stewards date root. It returns a stamp with that as its leaf, and
	// the horizons of all the blocks, checked against the stamp's epoch. The Stamp job needs it.
	Stamp func(link rpc.Link, root proof.Hash, blocks []proof.BlockID) (*proof.Stamp, []proof.Horizon, error)

	// The rest is optional.

	// Acknowledge returns the peer's standing for a revision, and if that is open, its signature as in a wire.Ack.
	Acknowledge func(proof.Ref) (wire.Standing, proof.Signature)
	// Leaving reports whether the peer has been told to leave.
	Leaving func() bool
	// Learn tells Seats of a route that Locate has found.
	Learn func(*wire.Route) error
	// Horizons returns what the stewards have said of the horizons in the peer's seats.
	Horizons func() horizon.Table
	// ReportDated tells the ledger of seats in which the peer has had all that it took over stamped.
	ReportDated func(rpc.Link, []record.DatedSeat) error
	// Predecessors returns the verified routes of the terms that a seat has taken over from.
	Predecessors func(*wire.Route) []*wire.Route
	// Bare reports whether a member stands in for one that is expected back, and so fetches no bytes for a seat.
	Bare func(prefix proof.Prefix, member proof.Key) bool
	// AsStranger calls f with a link on which this peer has a new identity, and perhaps a reader's pass.
	AsStranger func(link rpc.Link, withPass bool, f func(rpc.Link))
	// Acquaintances returns, in a new slice, some peers that may be witnesses of audits.
	Acquaintances func() []proof.Contact
	Directory     Directory
	// Accuse asks the stewards to audit a peer for a revision. It must not block.
	Accuse func(peer proof.Key, p *proof.Proof)
	// ReportFork shows the stewards both sides of a fork. It must not block.
	ReportFork func(a, b *proof.Proof)
	// FileFork does that and waits, and reports whether the ledger had nothing to learn from them.
	FileFork func(link rpc.Link, a, b *proof.Proof) (known bool, err error)
	// File hands findings to the ledger, and reports whether it had them all already.
	File func(rpc.Link, []findings.Finding) (known bool, err error)
	// FiledLosses returns the confirmed losses that are not resolved, and this peer's open allegations, as some steward lists them.
	FiledLosses func(rpc.Link) ([]record.Filed, error)
	// EndLosses tells the ledger that this member lacks nothing in a cohort, but for the losses in a list from FiledLosses.
	EndLosses func(rpc.Link, proof.Prefix, []record.Filed) error
	// SaveFindings makes the book durable.
	SaveFindings func() error

	Findings *findings.Book
	Pacer    *flow.Pacer
	Date     func() time.Time // for judging and reporting; by default, Now
	Rand     *rand.ChaCha8    // for the Repairer alone; audits and receipts rely on its secrecy
	Log      *slog.Logger

	// Arriving, if set, reports whether a revision's bytes are still on their way from its write.
	Arriving func(proof.Ref) bool
}

func (c *Config) fillDefaults() {
	if c.Acknowledge == nil {
		c.Acknowledge = func(proof.Ref) (closed wire.Standing, none proof.Signature) { return closed, none }
	}
	if c.Leaving == nil {
		c.Leaving = func() bool { return false }
	}
	if c.Learn == nil {
		c.Learn = func(*wire.Route) error { return nil }
	}
	if c.Horizons == nil {
		c.Horizons = func() horizon.Table { return horizon.Table{} }
	}
	if c.ReportDated == nil {
		c.ReportDated = func(rpc.Link, []record.DatedSeat) error { return nil }
	}
	if c.Predecessors == nil {
		c.Predecessors = func(*wire.Route) []*wire.Route { return nil }
	}
	if c.Bare == nil {
		c.Bare = func(proof.Prefix, proof.Key) bool { return false }
	}
	if c.AsStranger == nil {
		c.AsStranger = func(link rpc.Link, _ bool, f func(rpc.Link)) { f(link) }
	}
	if c.Acquaintances == nil {
		c.Acquaintances = func() []proof.Contact { return nil }
	}
	if c.Directory == nil {
		c.Directory = directory.NewReplica(c.Verifier)
	}
	if c.Accuse == nil {
		c.Accuse = func(proof.Key, *proof.Proof) {}
	}
	if c.ReportFork == nil {
		c.ReportFork = func(_, _ *proof.Proof) {}
	}
	if c.FileFork == nil {
		c.FileFork = func(rpc.Link, *proof.Proof, *proof.Proof) (bool, error) { return true, nil }
	}
	if c.File == nil {
		c.File = func(rpc.Link, []findings.Finding) (bool, error) { return true, nil }
	}
	if c.FiledLosses == nil {
		c.FiledLosses = func(rpc.Link) ([]record.Filed, error) { return nil, nil }
	}
	if c.EndLosses == nil {
		c.EndLosses = func(rpc.Link, proof.Prefix, []record.Filed) error { return nil }
	}
	if c.SaveFindings == nil {
		c.SaveFindings = func() error { return nil }
	}
	if c.Findings == nil {
		c.Findings = new(findings.Book)
	}
	if c.Pacer == nil {
		c.Pacer = flow.NewPacer(0)
	}
	if c.Date == nil {
		c.Date = c.Now
	}
	if c.Rand == nil {
		var seed [32]byte
		cryptorand.Read(seed[:])
		c.Rand = rand.NewChaCha8(seed)
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
}
