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

	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A Question says what to read.
type Question struct {
	Block        proof.BlockID
	Revision     proof.Revision // if set, this one and not the newest
	Floor        proof.Revision // refuse rather than return anything older
	Strict       bool           // refuse rather than return an unconfirmed revision
	NoBytes      bool           // the proof is enough
	PeekBytes    uint32         // with NoBytes, a block of at most this size is asked for along with its proof, but never waited for
	AnyHolder    bool           // the block never changes, so the first proven copy will do, though it cannot be called fresh
	ForList      bool           // an unconfirmed tombstone is of as much use as any other revision, so the read does not wait for more
	Patient      bool           // wait for an overloaded cohort, rather than be refused at once
	OutlastStall bool           // wait through a stall for members that are needed to confirm the answer
	Direct       bool           // ask the members, even if they would rather have a proxy asked
	Have         *wire.Copy     // what an earlier read returned; it saves fetching and hashing those bytes again

	InLine func(since time.Time) // if set, it is told of time that the read has spent behind others that were served
	// StewardsDown, if set, reports whether it is known that no new term can begin. It may start to find out, and must not block.
	StewardsDown func() bool
}

// Call returns the kind of call that asks q.
func (q *Question) Call() Call {
	switch {
	case q.AnyHolder:
		return ReadAnyCopy
	case !q.Revision.IsZero():
		return ReadByNumber
	}
	return ReadNewest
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
	Kept           bool   // more members than can be lying say that they hold it, with its bytes
	Marks
}

// A Tally holds the evidence of one read.
type Tally struct {
	question Question
	genesis  *proof.Genesis

	heads  []memberHead
	proven []proof.Verified
	copies []content // bytes that match a proof; several only for the sides of a fork

	keepers   []keeper
	orderless []proof.Key // who have shown no order that prunes the named revision
	certified []proof.Ref
	liars     []proof.Key // see liars.go

	best   proof.Verified // the highest of proven
	served proof.Verified // the highest whose bytes are in copies
}

type memberHead struct {
	member proof.Key
	*wire.Head
}

// A keeper has said, in a term that it vouched for, that it keeps a revision.
type keeper struct {
	member proof.Key
	term   proof.Term
	ref    proof.Ref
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
func (t *Tally) ForgetHeads() { t.heads, t.orderless = t.heads[:0], nil }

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

// AddSettled takes a peer's answer to being handed the proof of ref. Any certificate in it is left to [Tally.AddCertified].
func (t *Tally) AddSettled(member proof.Key, ref proof.Ref, s *wire.Settled) {
	if s.Keeps && s.Vouches(s.Term) {
		t.keepers = append(t.keepers, keeper{member, s.Term, ref})
	}
}

// AddCertified takes the news that a revision has a certificate, which the caller has checked.
func (t *Tally) AddCertified(ref proof.Ref) { t.certified = append(t.certified, ref) }

// AddNoOrder takes a peer's answer, given after its head, that it has no order which prunes the named revision.
func (t *Tally) AddNoOrder(member proof.Key) { t.orderless = append(t.orderless, member) }

// Unpruned reports whether no saved order has pruned the named revision. Any t members include an honest one that
// has such an order. So there is none if t have the revision still, or have the term open and show no order.
func (t *Tally) Unpruned(ch *proof.Charter) bool {
	count := 0
	for _, h := range t.heads {
		showsNone := h.Standing == wire.Standing{Term: ch.Term, Open: true} && slices.Contains(t.orderless, h.member)
		if ch.Seat(h.member) >= 0 && (h.Revision == t.question.Revision || showsNone) {
			count++
		}
	}
	return count >= t.genesis.Threshold
}

// Keeps reports whether a peer has said, vouching for a term, that it has synced the proof of ref, and has its bytes or nothing newer.
func (t *Tally) Keeps(member proof.Key, ref proof.Ref, term proof.Term) bool {
	namesAsNewest := func(h memberHead) bool {
		return h.member == member && h.Hash == ref.Hash && h.Revision == ref.Revision && t.question.Revision.IsZero() &&
			!h.Unsynced && h.Vouches(term)
	}
	return slices.ContainsFunc(t.heads, namesAsNewest) || slices.Contains(t.keepers, keeper{member, term, ref})
}

// Lasts reports whether every later read will find a revision or a newer one, and its bytes cannot expire.
// That is so if it was saved, or if t members keep it, though its writer may have died with the proof half published.
func (t *Tally) Lasts(ref proof.Ref, ch *proof.Charter) bool {
	count := 0
	for i := range ch.Members {
		if id := ch.Members[i].ID; t.Keeps(id, ref, ch.Term) || t.lies(id, ch) {
			count++
		}
	}
	return count >= t.genesis.Threshold || slices.Contains(t.certified, ref)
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

// Confirmations counts the members of ch who, vouching for its term, knew of nothing newer than Served, or have been caught lying about that.
func (t *Tally) Confirmations(ch *proof.Charter) (count int) {
	for _, h := range t.heads {
		if h.Vouches(ch.Term) && ch.Seat(h.member) >= 0 && (!h.Revision.After(t.served.Revision()) || t.lies(h.member, ch)) {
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
			words = append(words, horizon.Word{From: h.Horizon, Leased: h.Vouches(ch.Term)})
		}
	}
	return horizon.Date(t.genesis, v, words)
}

// LacksStamp reports whether v's verdict hangs on a stamp, which another member may have.
func (t *Tally) LacksStamp(v proof.Verified, ch *proof.Charter) bool {
	v, _ = t.Date(v, ch)
	return v.Verdict() == proof.Unanchored || v.Verdict() == proof.Undated && slices.ContainsFunc(t.heads, func(h memberHead) bool {
		return ch.Seat(h.member) >= 0 && h.Horizon > v.Revision().Term
	})
}

// Pruned returns the marks on the absence of a revision that an order has pruned.
func (t *Tally) Pruned(order proof.Verified, ch *proof.Charter) Marks {
	_, m := t.dated(order, ch)
	m.Call = ReadByNumber
	return m
}

func (t *Tally) dated(v proof.Verified, ch *proof.Charter) (proof.Verified, Marks) {
	v, unsure := t.Date(v, ch)
	return v, Marks{Unsure: unsure, Undated: v.Verdict() == proof.Undated, Unanchored: v.Verdict() == proof.Unanchored}
}

// Result says what the read may return, given the verified charter of the block's cohort.
func (t *Tally) Result(ch *proof.Charter) Result {
	q, revision := &t.question, t.served.Revision()
	var r Result
	r.Verified, r.Marks = t.dated(t.served, ch)
	r.Call = q.Call()
	r.Unsure = r.Unsure || !q.Revision.IsZero() && !t.served.IsZero() && !t.Unpruned(ch)
	r.Bytes, _ = t.bytesOf(t.served.Ref())
	// Lost terms bear on no read that asks for a later revision, or has seen one.
	r.Gap = ch.Gap.Hides(revision) && ch.Gap.Hides(q.Revision) && ch.Gap.Hides(q.Floor)
	r.Settled = t.Confirmations(ch) >= t.genesis.Threshold && t.best.Revision() == revision && !(r.Gap && ch.Incomplete())
	r.Settled = r.Settled && (t.served.IsZero() || !q.Revision.IsZero() || t.Lasts(t.served.Ref(), ch))
	r.Fresh = r.Settled && !r.Gap && q.Revision.IsZero()
	r.Forked = t.forked(ch)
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

// forked reports whether the served revision has another side: one that is proven, or that more members name than can be lying.
// The read may have ended before any of those could send its proof.
func (t *Tally) forked(ch *proof.Charter) bool {
	served, claims := t.served.Ref(), 0
	for _, h := range t.heads {
		if ClaimsFork(h.Head, served) && ch.Seat(h.member) >= 0 {
			claims++
		}
	}
	return !t.served.IsZero() && claims > t.genesis.Faults() ||
		slices.ContainsFunc(t.proven, func(v proof.Verified) bool { return v.Revision() == served.Revision && v.Ref() != served })
}

// ClaimsFork reports whether a head says that another proposal than ref is proven at its revision.
func ClaimsFork(h *wire.Head, ref proof.Ref) bool {
	return h.Revision == ref.Revision && (h.Forked || h.Hash != ref.Hash)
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
