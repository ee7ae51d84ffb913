// Package findings describes a peer's reports of what went wrong.
//
// Repair may be delayed, but it never patches anything over in silence. A
// finding is one peer's word: it informs people, and evicts nobody.
package findings

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// A Kind is what a finding is about. Their numbers are on disk, so a new one comes last.
type Kind uint8

const (
	Loss               Kind = iota // nobody serves the bytes of a revision that may have been saved
	Fork                           // Peer voted for two proposals at one revision
	Clash                          // Ref hides an earlier revision, which has come back from a lost term
	WriteOff                       // the ledger gave up on missing terms
	IncompleteHandover             // a term opened without all that came before it
	Omission                       // Peer keeps failing to serve what its seat obliges it to
	Unanchored                     // a proof was accepted with nothing to date it
	Corruption                     // the reporter's own disk damaged or lost data
	BadProof                       // Peer, or a stranger, sent a proof or bytes that failed
	Equivocation                   // the stewards signed two different epochs of one number
	Unbacked                       // nobody serves the bytes of a proven revision, and nothing shows that it was ever saved
	Kinds                          // how many there are
)

func (k Kind) String() string {
	return [Kinds]string{
		"loss", "fork", "clash", "write-off", "incomplete-handover", "omission", "unanchored", "corruption", "bad-proof", "equivocation", "unbacked",
	}[k]
}

// Lasting reports whether findings of this kind are filed in the ledger, to outlive
// the peers that made them. They are the ones about a revision, and not about a peer or a term.
func (k Kind) Lasting() bool { return k == Loss || k == Fork || k == Clash || k == Unanchored }

// Labelled reports whether findings of this kind name their block's collection.
func (k Kind) Labelled() bool { return k.Lasting() || k == Unbacked }

// HasCases reports whether one finding of this kind stands for all the revisions on which a peer has failed.
func (k Kind) HasCases() bool { return k == Omission || k == BadProof }

func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

func (k *Kind) Code(c *codec.Coder) {
	codec.Uint(c, k)
	c.Require(*k < Kinds, "unknown kind of finding")
}

// These let a full book fit in one message.
const (
	maxDetailBytes = 200
	maxNameBytes   = 160
)

// A Label says whose block an id stands for.
type Label struct {
	Collection proof.Key
	Name       string
}

// A Finding is one fault, however often it was seen.
type Finding struct {
	Kind Kind
	Peer proof.Key // who is to blame, if anyone; see also [NewClash]

	// Ref is the revision concerned. For a whole cohort, it is the first id of
	// the prefix and the term. For Omission and BadProof, it is the latest case.
	Ref    proof.Ref
	Label  Label // of Ref's block, if the kind is Labelled; zero if it is not known, or the name is very long
	Detail string

	// The Book sets these.
	Count       uint64
	First, Last proof.Time
	Resolved    bool // put right since it was last seen
}

func (f *Finding) Code(c *codec.Coder) {
	f.Kind.Code(c)
	f.Peer.Code(c)
	f.Ref.Code(c)
	c.String(&f.Label.Name, maxNameBytes)
	if f.Label.Name != "" {
		f.Label.Collection.Code(c)
		c.Require(f.labelFits(), "a finding with another block's name")
	}
	c.String(&f.Detail, maxDetailBytes)
	codec.Uint(c, &f.Count)
	codec.Uint(c, &f.First)
	codec.Uint(c, &f.Last)
	c.Bool(&f.Resolved)
}

func (f *Finding) labelFits() bool {
	return f.Kind.Labelled() && len(f.Label.Name) <= maxNameBytes && proof.NewBlockID(f.Label.Collection, f.Label.Name) == f.Ref.Block
}

// Seen returns f as an open finding that was first seen just now, cut to fit its encoding.
func (f Finding) Seen(now time.Time, times uint64) Finding {
	f.Detail = strings.ToValidUTF8(f.Detail[:min(len(f.Detail), maxDetailBytes)], "")
	if !f.labelFits() {
		f.Label = Label{}
	}
	f.Count, f.First, f.Last, f.Resolved = times, proof.At(now), proof.At(now), false
	return f
}

// A Subject is what all reports of one fault have in common.
type Subject struct {
	Kind Kind
	Peer proof.Key
	Ref  proof.Ref
}

// Subject returns what f is a report of.
func (f *Finding) Subject() Subject { return Subject{f.Kind, f.Peer, f.About()} }

// LossesUnder returns the finding by which the ledger stands for the losses under a prefix that it has no room to name.
func LossesUnder(prefix proof.Prefix) Finding {
	return Finding{Kind: Loss, Ref: proof.Ref{Block: prefix.First(), Hash: proof.Hash{1, prefix.Len}}}
}

// Under returns the prefix of a finding that [LossesUnder] has made.
func (s Subject) Under() (_ proof.Prefix, ok bool) {
	prefix := s.Ref.Block.Prefix(min(s.Ref.Hash[1], proof.MaxPrefixBits))
	f := LossesUnder(prefix)
	return prefix, s == f.Subject()
}

// NewClash returns the finding that later hides a revision which has come back.
//
// Nobody is to blame for a clash, so the place of the peer holds the term and seq of that revision.
// It is thus part of the subject, which the ledger keeps, and on which members must agree to confirm it.
func NewClash(later proof.Ref, returned proof.Revision) Finding {
	f := Finding{Kind: Clash, Ref: later, Detail: fmt.Sprintf(
		"revision %v has come back from a lost term, and is hidden by one that was written without it", returned)}
	binary.BigEndian.PutUint64(f.Peer[:], uint64(returned.Term))
	binary.BigEndian.PutUint64(f.Peer[8:], returned.Seq)
	return f
}

// Returned returns the revision that has come back in a clash. It is zero for other kinds, and for the clashes of older programs.
func (s Subject) Returned() proof.Revision {
	if s.Kind != Clash {
		return proof.Revision{}
	}
	return proof.Revision{Term: proof.Term(binary.BigEndian.Uint64(s.Peer[:])), Seq: binary.BigEndian.Uint64(s.Peer[8:])}
}

// Blamed returns the peer that is to blame, or zero.
func (s Subject) Blamed() proof.Key {
	if s.Kind == Clash {
		return proof.Key{}
	}
	return s.Peer
}

// About returns the revision that tells f from others of its kind and peer, if one does.
func (f *Finding) About() proof.Ref {
	if f.Kind.HasCases() {
		// One bad peer can fail on any number of blocks, and would crowd out the others.
		return proof.Ref{}
	}
	return f.Ref
}

// Compare orders findings by kind, then by when they were first seen.
func Compare(a, b Finding) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.First, b.First), a.Peer.Compare(b.Peer),
		a.Ref.Block.Compare(b.Ref.Block), a.Ref.Revision.Compare(b.Ref.Revision), a.Ref.Hash.Compare(b.Ref.Hash))
}

// TwoEpochs returns the finding for a verifier's [proof.Verifier.Equivocation].
func TwoEpochs(pair []proof.SignedEpoch) Finding {
	return Finding{Kind: Equivocation, Detail: fmt.Sprintf("the stewards signed two different epochs numbered %d, so the ledger has two histories", pair[0].Number)}
}
