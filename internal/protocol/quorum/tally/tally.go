// Package tally decides what a read may return.
//
// A read has two halves. Its scheduler, in package quorum, chooses whom to ask
// and how long to wait. The tally weighs what comes back: heads, proofs and bytes.
// It has no clock, the order of the evidence does not matter to it, and evidence
// is the only way to change it. A mistake in scheduling can therefore cost time,
// or leave a read unconfirmed, but cannot make the read claim more than is true.
package tally

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/horizon"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A Question says what to read.
type Question struct {
	Block     proof.BlockID
	Revision  proof.Revision // if set, this one and not the newest
	Floor     proof.Revision // refuse rather than return anything older
	Strict    bool           // refuse rather than return an unconfirmed revision
	NoBytes   bool           // the proof is enough
	PeekBytes uint32         // with NoBytes, a block of at most this size is asked for along with its proof, but never waited for
	AnyHolder bool           // the block never changes, so the first proven copy will do, though it cannot be called fresh
	ForList   bool           // an unconfirmed tombstone is of as much use as any other revision, so the read does not wait for more
	Patient   bool           // wait for an overloaded cohort, rather than be refused at once
	Have      *wire.Copy     // what an earlier read returned; it saves fetching and hashing those bytes again

	InLine func(since time.Time) // if set, it is told of time that the read has spent behind others that were served
	// StewardsDown, if set, reports whether it is known that no new term can begin. It may start to find out, and must not block.
	StewardsDown func() bool
}

// An Outcome is the kind of answer that the evidence allows.
type Outcome uint8

const (
	Undecided  Outcome = iota // there is too little evidence to say anything
	Found                     // a proven revision may be returned
	Absent                    // t members of the open term know of nothing; see also Result.Gap
	BelowFloor                // all that the cohort shows is older than the floor
)

// A Result is what the evidence so far amounts to.
type Result struct {
	Outcome Outcome

	proof.Verified        // the highest proven revision whose bytes have come, if any
	Bytes          []byte // which match it
	Fresh          bool   // it is at least as new as every write saved before the read began
	Forked         bool   // another proposal is proven at the same revision
	Kept           bool   // more members than can be lying say that they hold it, with its bytes

	// Gap means that the cohort has lost terms which may have held something newer.
	// It goes by the charter, which the stewards sign, and not by any member's word.
	Gap bool
	// Settled means that t members know of nothing newer, and that no missing term
	// is still being looked for. A result is fresh if it is settled and has no gap,
	// unless the question named a revision: members then speak of that one alone.
	Settled bool
	// Unsure means that too few members have answered to rule out that an undated revision's
	// term is closed or, if the question named the revision, that it has been pruned.
	Unsure bool
}

// A Tally holds the evidence of one read.
type Tally struct {
	question Question
	genesis  *proof.Genesis

	heads  []memberHead
	proven []proof.Verified
	copies []content // bytes that match a proof; several only for the sides of a fork

	best   proof.Verified // the highest of proven
	served proof.Verified // the highest whose bytes are in copies
}

type memberHead struct {
	member proof.Key
	*wire.Head
}

type content struct {
	ref   proof.Ref
	bytes []byte
}

// New returns a tally with no evidence.
func New(g *proof.Genesis, q Question) *Tally {
	return &Tally{question: q, genesis: g, heads: make([]memberHead, 0, g.CohortSize)}
}

// AddHead takes a peer's answer to a query that was sent after the read began.
// A peer has one voice, so this replaces any head that it gave before.
func (t *Tally) AddHead(member proof.Key, head *wire.Head) {
	t.heads = slices.DeleteFunc(t.heads, func(h memberHead) bool { return h.member == member })
	t.heads = append(t.heads, memberHead{member, head})
}

// ForgetHeads starts another round. Proofs and bytes stay true, and are kept.
func (t *Tally) ForgetHeads() { t.heads = t.heads[:0] }

// AddProof takes a proof, and reports whether it bears on the question.
func (t *Tally) AddProof(v proof.Verified) bool {
	q := &t.question
	if v.IsZero() || v.Ref().Block != q.Block || !q.Revision.IsZero() && v.Revision() != q.Revision {
		return false
	}
	t.proven = append(t.proven, v)
	if outranks(v, t.best) {
		t.best = v
	}
	if q.Have != nil && q.Have.Proof.Proposal.Revision == v.Revision() && q.Have.Proof.Proposal.Change == v.Proof().Proposal.Change {
		t.copies = append(t.copies, content{v.Ref(), q.Have.Bytes})
	}
	t.serveBest()
	return true
}

// AddBytes takes what is said to be the content of a proof already added, and
// reports whether it was of use. It is not if it fails to match, or is not wanted.
func (t *Tally) AddBytes(ref proof.Ref, bytes []byte) bool {
	i := slices.IndexFunc(t.proven, func(v proof.Verified) bool { return v.Ref() == ref })
	if i < 0 || !t.Wants(ref) || t.proven[i].Proof().Proposal.CheckContent(bytes) != nil {
		return false
	}
	t.copies = append(t.copies, content{ref, bytes})
	t.serveBest()
	return true
}

// Wants reports whether the bytes of ref are lacking, and could come to be returned.
func (t *Tally) Wants(ref proof.Ref) bool {
	_, held := t.bytesOf(ref)
	return !held && !t.served.Revision().After(ref.Revision)
}

func (t *Tally) bytesOf(ref proof.Ref) (_ []byte, held bool) {
	for _, c := range t.copies {
		if c.ref == ref {
			return c.bytes, true
		}
	}
	return nil, t.question.NoBytes
}

func (t *Tally) serveBest() {
	for _, v := range t.proven {
		if _, held := t.bytesOf(v.Ref()); held && outranks(v, t.served) {
			t.served = v
		}
	}
	t.copies = slices.DeleteFunc(t.copies, func(c content) bool { return t.served.Revision().After(c.ref.Revision) })
}

func outranks(v, other proof.Verified) bool { return other.IsZero() || v.Outranks(other) }

// Proven returns every proof that was added. The caller must not change the list.
func (t *Tally) Proven() []proof.Verified { return t.proven }

// Best returns the highest proof, or the zero one.
func (t *Tally) Best() proof.Verified { return t.best }

// Served returns the highest proof whose bytes have come, or the zero one.
func (t *Tally) Served() proof.Verified { return t.served }

// Confirmations counts the members of ch who, with its term open, knew of nothing newer than Served.
func (t *Tally) Confirmations(ch *proof.Charter) (count int) {
	for _, h := range t.heads {
		open := h.Standing == wire.Standing{Term: ch.Term, Open: true}
		if open && !h.Revision.After(t.served.Revision()) && ch.Seat(h.member) >= 0 {
			count++
		}
	}
	return count
}

// Date is [horizon.Date] by the heads of ch's members.
func (t *Tally) Date(v proof.Verified, ch *proof.Charter) (_ proof.Verified, unsure bool) {
	words := make([]horizon.Word, 0, proof.MaxSigners)
	for _, h := range t.heads {
		if ch.Seat(h.member) >= 0 {
			words = append(words, horizon.Word{From: h.Horizon, Leased: h.Standing == wire.Standing{Term: ch.Term, Open: true}})
		}
	}
	return horizon.Date(t.genesis, v, words)
}

// Result says what the read may return, given the verified charter of the block's cohort.
func (t *Tally) Result(ch *proof.Charter) Result {
	q, revision := &t.question, t.served.Revision()
	var r Result
	r.Verified, r.Unsure = t.Date(t.served, ch)
	r.Bytes, _ = t.bytesOf(t.served.Ref())
	// Lost terms bear on no read that asks for a later revision, or has seen one.
	r.Gap = ch.Gap.Hides(revision) && ch.Gap.Hides(q.Revision) && ch.Gap.Hides(q.Floor)
	r.Settled = t.Confirmations(ch) >= t.genesis.Threshold && t.best.Revision() == revision && !(r.Gap && ch.Incomplete())
	r.Fresh = r.Settled && !r.Gap && q.Revision.IsZero()
	r.Forked = slices.ContainsFunc(t.proven, func(v proof.Verified) bool {
		return v.Revision() == revision && v.Ref() != t.served.Ref()
	})
	r.Kept = !t.served.IsZero() && t.holders(ch) > t.genesis.Faults()

	switch {
	case t.served.IsZero() && !r.Settled:
		r.Outcome = Undecided
	case q.Floor.After(revision):
		r.Outcome = BelowFloor
	case q.Strict && !r.Fresh:
		r.Outcome = Undecided
	case t.served.IsZero():
		r.Outcome = Absent
	default:
		r.Outcome = Found
	}
	return r
}

// holders counts only the members of ch, since f bounds the liars of one term and not those of several together.
func (t *Tally) holders(ch *proof.Charter) (count int) {
	for _, h := range t.heads {
		if h.Held && h.Hash == t.served.Ref().Hash && ch.Seat(h.member) >= 0 {
			count++
		}
	}
	return count
}
