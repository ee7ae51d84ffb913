package quorum

import (
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A term opens once its members have the proofs. The bytes follow, and until then only those who have left may have them.

// maxLateSearches bounds the searches that run out of time, or leavers that are dead would use up the time for a fallback.
const maxLateSearches = 3

// leavers is what a read keeps, from one round to the next, of its search among those for one revision.
type leavers struct {
	ref    proof.Ref
	inVain bool        // none says that it has the bytes
	hoped  bool        // one has said that it has them, and has not let the read down, so it may only be busy
	late   int         // searches that found no holder while answers were still due, or were refused as busy
	pieces *piece.Set  // nil until it is needed
	failed []proof.Key // those who said so, and were shunned for what they then did
}

// mayServe reports whether another round may get a revision's bytes from a leaver.
func (l *leavers) mayServe(ref proof.Ref) bool { return l.ref == ref && l.hoped && !l.inVain }

// turnToLeavers fetches the best revision's bytes from former members, if the round has not brought them and an honest member lacks them.
func (r *read) turnToLeavers() {
	best := r.tally.Best()
	if best.IsZero() || !r.tally.Wants(best.Ref()) || r.satisfied() || r.overloaded() || r.link.Err() != nil {
		return
	}
	if r.leavers.ref != best.Ref() {
		r.leavers = leavers{ref: best.Ref()}
	}
	lacking := slices.DeleteFunc(r.members(), func(member proof.Contact) bool {
		s := r.source(member.ID)
		return s == nil || s.head == nil || s.head.Hash != best.Ref().Hash || s.head.Held
	})
	if r.leavers.inVain || len(lacking) <= r.genesis.Faults() {
		r.leavers.hoped = false
		return
	}
	named, membersLate := r.leaversNamedBy(lacking)
	switch holders, leaversLate := r.holdersAmong(named); {
	case len(holders) > 0:
		r.fetchFrom(holders, best.Proof().Proposal.Size)
		r.leavers.hoped = slices.ContainsFunc(holders, func(s gather.Source) bool { return !slices.Contains(r.leavers.failed, s.ID) })
	case membersLate && len(named) == 0, leaversLate:
		r.leavers.late++
		r.leavers.inVain = r.leavers.late == maxLateSearches
	default:
		r.leavers.inVain = true
	}
}

// leaversNamedBy returns those whom more members name than can be lying, at each address that is given for them.
func (r *read) leaversNamedBy(members []proof.Contact) (named []proof.Contact, late bool) {
	votes := make(map[proof.Key]int)
	late = r.inquire(members, &wire.AskSample{Ref: r.leavers.ref}, len(members), func(a rpc.Answer) bool {
		sample, err := rpc.As[*wire.Sample](a)
		if err != nil {
			return false
		}
		for i, peer := range sample.Former {
			if slices.ContainsFunc(sample.Former[:i], func(o proof.Contact) bool { return o.ID == peer.ID }) {
				continue // one voice is one vote
			}
			if votes[peer.ID]++; !slices.ContainsFunc(named, func(o proof.Contact) bool { return same(o, peer) }) {
				named = append(named, peer)
			}
		}
		return true
	})
	return slices.DeleteFunc(named, func(peer proof.Contact) bool { return votes[peer.ID] <= r.genesis.Faults() }), late
}

// holdersAmong returns the peers that say that they have the bytes. Their heads are no evidence, so the tally does not see them.
// One that has let this read down is left out, or it could use up every round, and the time for a fallback.
func (r *read) holdersAmong(peers []proof.Contact) (holders []gather.Source, late bool) {
	ref, asked := r.leavers.ref, r.link.Now()
	peers = slices.DeleteFunc(peers, func(peer proof.Contact) bool { return slices.Contains(r.leavers.failed, peer.ID) })
	late = r.inquire(peers, &wire.Query{Block: r.block, Revision: ref.Revision, TakesCaches: true}, r.genesis.Threshold, func(a rpc.Answer) bool {
		head, err := rpc.As[*wire.Head](a)
		if err != nil || !head.Held || head.Revision != ref.Revision || slices.ContainsFunc(holders, func(s gather.Source) bool { return s.ID == a.From.ID }) {
			return false
		}
		holders = append(holders, gather.Source{Contact: a.From, Trip: r.link.Now().Sub(asked), Uplink: head.Uplink})
		return true
	})
	return holders, late
}

// inquire is a canvass in which a busy peer has no more answered than a silent one.
func (r *read) inquire(peers []proof.Contact, request wire.Message, enough int, counts func(rpc.Answer) bool) (late bool) {
	timedOut := r.canvass(peers, request, enough, func(a rpc.Answer) bool {
		late = late || errors.Is(a.Err, wire.ErrBusy)
		return counts(a)
	})
	return late || timedOut
}

// fetchFrom gives the tally the bytes, if the holders send them.
func (r *read) fetchFrom(holders []gather.Source, size uint32) {
	l := &r.leavers
	f := gather.New(r.link, r.peers, wholeCopy{r, size}, 0)
	if size > wire.PieceBytes {
		if l.pieces == nil {
			l.pieces = piece.NewSet(r.link, r.peers, l.ref, size)
		}
		f = l.pieces.Parts
		f.Restart()
		f.Insists = len(holders) > r.genesis.Faults()
	}
	shunned := make([]time.Time, len(holders))
	for i, holder := range holders {
		f.Add(holder)
		shunned[i] = r.peers.Get(holder.ID).ShunnedUntil
	}
	limit := flow.LongestExcuse // for as long as the bytes are moving
	if r.usable() && len(holders) <= r.genesis.Faults() {
		limit = r.longestWait()
	}
	if f.Run(r.link.Now().Add(limit)) && l.pieces != nil {
		r.tally.AddBytes(l.ref, l.pieces.Bytes())
	}
	for i, holder := range holders {
		if r.peers.Get(holder.ID).ShunnedUntil.After(shunned[i]) {
			l.failed = append(l.failed, holder.ID)
		}
	}
}

// A wholeCopy is the [gather.Job] for a leaver's copy that is no longer than a piece.
type wholeCopy struct {
	read *read
	size uint32
}

func (w wholeCopy) Request(int) (wire.Message, int) {
	return &wire.Fetch{Ref: w.read.leavers.ref, MaxBytes: w.size}, int(w.size)
}

func (w wholeCopy) Accept(_ int, a rpc.Answer) error {
	served, err := rpc.As[*wire.Copy](a)
	if ref, tally := w.read.leavers.ref, w.read.tally; err == nil && tally.Wants(ref) && !tally.AddBytes(ref, served.Bytes) {
		return errWithheld
	}
	return err
}
