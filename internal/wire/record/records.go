package record

import (
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// MaxPast bounds the earlier charters kept for a cohort. Those from its Since
// on always fit; so do those of its Gap, unless that has grown over very many failed handovers.
const MaxPast = 64

// A Presence says whether a peer can be counted on.
type Presence uint8

const (
	Live    Presence = iota // heard from
	Silent                  // not heard lately, but its seats wait for it
	Absent                  // silent for so long that its seats go to others
	Evicted                 // convicted, and never seated again unless it is pardoned
)

func (p Presence) String() string { return [...]string{"live", "silent", "absent", "evicted"}[p] }

// A Peer is what the ledger knows of one admitted peer.
type Peer struct {
	proof.Member            // as last enrolled; charters may lag behind
	Enrolment    proof.Hash // of the transaction that last enrolled it
	Addrs        []string
	Operator     string
	Capacity     int64 // in bytes
	Full         bool  // by its own word
	Presence     Presence
	Leaving      bool
	Departed     bool // it has said that it is stopping
}

func (p *Peer) Code(c *codec.Coder) {
	p.Member.Code(c)
	p.Enrolment.Code(c)
	codeAddrs(c, &p.Addrs)
	c.String(&p.Operator, MaxOperatorBytes)
	codec.Uint(c, &p.Capacity)
	c.Bool(&p.Full)
	codec.Uint(c, &p.Presence)
	c.Require(p.Presence <= Evicted, "unknown presence")
	c.Bool(&p.Leaving)
	c.Bool(&p.Departed)
}

// Contact returns where p was last found.
func (p *Peer) Contact() proof.Contact { return proof.Contact{ID: p.ID, Addrs: p.Addrs} }

// A Collection is one entry of the registry.
type Collection struct {
	Owner      proof.Key // the collection's own key, which is its first owner's
	Version    uint64    // of the whole registry, when this entry last changed
	Writers    []proof.Key
	QuotaBytes int64 // zero for no limit
	Guard
}

// Code leaves out the guard, which entries had none of at level 4.
func (cl *Collection) Code(c *codec.Coder) {
	cl.Owner.Code(c)
	codec.Uint(c, &cl.Version)
	codec.List(c, &cl.Writers, MaxWriters)
	codec.Uint(c, &cl.QuotaBytes)
}

// Hash is cl's leaf in the epoch that recorded it.
func (cl *Collection) Hash() proof.Hash {
	if cl.isZero() {
		return proof.Digest("lanternpost/collection", cl)
	}
	return proof.Digest("lanternpost/guarded-collection", cl, &cl.Guard)
}

// Allows reports whether writer is the owner of cl, or one of its writers.
func (cl *Collection) Allows(writer proof.Key) bool {
	return writer == cl.Holder() || slices.Contains(cl.Writers, writer)
}

// A SignedCollection is an entry with the evidence that the stewards recorded it.
type SignedCollection struct {
	Collection
	Anchor proof.Anchor
}

func (s *SignedCollection) Code(c *codec.Coder) {
	s.Collection.Code(c)
	s.Guard.Code(c)
	s.Anchor.Code(c)
}

// Check reports whether the stewards recorded s. It may have changed since.
func (s *SignedCollection) Check(v *proof.Verifier) error { return v.CheckAnchor(s.Hash(), &s.Anchor) }

// An Event is something that the ledger reports.
type Event uint8

const (
	EvictedForFork   Event = iota // a peer voted for both sides of a fork
	EvictedByAudit                // a peer failed the stewards' audits
	OpenedIncomplete              // a term began without all that came before it
	Healed                        // the missing terms were found again
	WrittenOff                    // the missing terms were given up
	EvictedByMotion               // the stewards voted a peer out
	Pardoned                      // the stewards voted to undo an eviction
	Events                        // the number of kinds
)

func (e Event) String() string {
	return [Events]string{"evicted for a fork", "evicted by audit", "incomplete", "healed", "written off", "evicted by the stewards' vote", "pardoned"}[e]
}

// A Report records one event. Evictions and pardons name a peer, and perhaps a block; the rest, a term and its gap.
type Report struct {
	Number uint64 // counts all reports, from 1
	Event  Event
	Time   proof.Time
	Peer   proof.Key
	Block  proof.BlockID
	Prefix proof.Prefix
	Term   proof.Term
	Gap    proof.Gap
	Detail string
}

func (r *Report) Code(c *codec.Coder) {
	codec.Uint(c, &r.Number)
	codec.Uint(c, &r.Event)
	c.Require(r.Event < Events, "unknown event")
	codec.Uint(c, &r.Time)
	r.Peer.Code(c)
	r.Block.Code(c)
	r.Prefix.Code(c)
	codec.Uint(c, &r.Term)
	codec.Uint(c, &r.Gap.From)
	codec.Uint(c, &r.Gap.To)
	c.String(&r.Detail, MaxDetailBytes)
}

// Status is the ledger in a few numbers.
type Status struct {
	Epoch      proof.Term
	Time       proof.Time       // by the stewards' wall clocks, at the last block
	Peers      [Evicted + 1]int // by presence, not counting those that asked to leave
	Outage     bool             // over half of the peers are silent
	Cohorts    int
	Unready    int // cohorts in handover
	Incomplete int // cohorts that are still looking for missing terms
	// Concentrated counts the cohorts in which one operator, range of addresses or region has more than f seats.
	Concentrated int
	Filed        int // findings that it keeps
	Collections  int
	Registry     uint64         // the registry's version
	Reports      [Events]uint64 // ever made, by event
	// Acknowledged is the epoch up to which the stewards have voted to accept losses, and Accepted the write-offs until then.
	Acknowledged proof.Term
	Accepted     uint64

	Churn Churn
}

// Unacknowledged returns the number of write-offs that the stewards have not voted to accept.
func (s Status) Unacknowledged() int {
	return int(s.Reports[WrittenOff] - min(s.Accepted, s.Reports[WrittenOff]))
}

func (s *Status) Code(c *codec.Coder) {
	codec.Uint(c, &s.Epoch)
	codec.Uint(c, &s.Time)
	for i := range s.Peers {
		codec.Uint(c, &s.Peers[i])
	}
	c.Bool(&s.Outage)
	codec.Uint(c, &s.Cohorts)
	codec.Uint(c, &s.Unready)
	codec.Uint(c, &s.Incomplete)
	codec.Uint(c, &s.Concentrated)
	codec.Uint(c, &s.Filed)
	codec.Uint(c, &s.Collections)
	codec.Uint(c, &s.Registry)
	codec.Uint(c, &s.Acknowledged)
	codec.Uint(c, &s.Accepted)
	s.Churn.Code(c)
	for i := range s.Reports {
		codec.Uint(c, &s.Reports[i])
	}
}

// VolumeEpochs is the number of epochs in a volume. It is a power of two, so
// that each volume is a subtree of the history.
const VolumeEpochs = 1024

// An EpochLog is what the ledger keeps of all its epochs: enough to check a volume
// of their hashes that is kept elsewhere.
type EpochLog struct {
	Volumes []proof.Hash // the root of each full one
	Latest  []proof.Hash // of each epoch since
}
