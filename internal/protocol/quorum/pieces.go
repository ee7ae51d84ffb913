package quorum

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file is how a read gets bytes in pieces: from caches if the block is hot,
// and from several members if it is large and far away. The proof comes as ever.

const (
	// minStripedBytes is more than one flight of datagrams carries.
	minStripedBytes = 96 << 10
)

// distant reports whether round trips are dear.
func (r *read) distant() bool { return r.far || r.cold && r.trip >= rpc.FarTrip && r.nearness() <= 0 }

// nearness is the number of members that have once answered quickly, less those that have only ever been slow.
// How long they take now would not do: an overloaded cohort next door must not be asked for pieces.
func (r *read) nearness() (lead int) {
	for i := range r.sources {
		if d := r.sources[i].distance; d.Far() {
			lead--
		} else if d.Near() {
			lead++
		}
	}
	return lead
}

// inPieces reports whether the bytes that s claims are to be fetched in pieces.
func (r *read) inPieces(s *source) bool {
	h := s.head
	return !r.NoBytes && h.Held && h.Size > 0 && h.Size <= proof.MaxBlockBytes &&
		(h.Hot || r.detoured || r.hot > r.genesis.Faults() || r.distant() && h.Size > minStripedBytes)
}

// enlist adds s and its caches to the haul for its claim.
func (r *read) enlist(s *source) {
	ref := proof.Ref{Block: r.block, Revision: s.head.Revision, Hash: s.head.Hash}
	at := slices.IndexFunc(r.hauls, func(h *piece.Haul) bool { return h.Ref == ref && h.Size == s.head.Size })
	if at < 0 {
		at, r.hauls = len(r.hauls), append(r.hauls, piece.NewHaul(r.link, r.intake, ref, s.head.Size))
	}
	s.enlisted = true
	r.hauls[at].Add(piece.Cache, r.trip, s.head.Caches...)
	if len(s.head.Caches) > 0 || r.hot > r.genesis.Faults() {
		r.hauls[at].Add(piece.Reserve, s.distance.Trip, s.Contact)
	} else {
		r.hauls[at].Add(piece.Holder, s.distance.Trip, s.Contact)
	}
}

// enlistLaggards adds to the haul of a revision that few have claimed the members
// that had an older one. The read has crossed a write, which will have reached them by now.
func (r *read) enlistLaggards(h *piece.Haul) {
	claims := 0
	for i := range r.sources {
		if s := &r.sources[i]; s.waiting() || s.head != nil && s.head.Held && s.head.Hash == h.Ref.Hash {
			claims++
		}
	}
	for i := 0; claims <= r.genesis.Faults() && i < len(r.sources); i++ {
		if s := &r.sources[i]; s.head != nil && s.head.Held && !s.head.Hot && h.Ref.Revision.After(s.head.Revision) {
			h.Add(piece.Holder, s.distance.Trip, s.Contact)
		}
	}
}

// pursuePieces drives the hauls that could improve on what we have, and serves
// any that is whole and proven. It returns when to look again, or zero: for the
// hauls that are worth waiting for, and for those of claims not yet proven.
func (r *read) pursuePieces() (wake, meanwhile time.Time) {
	for i := range r.sources {
		if s := &r.sources[i]; s.head != nil && !s.enlisted && r.inPieces(s) {
			r.enlist(s)
		}
	}
	for _, h := range r.hauls {
		if r.improves(h.Ref) && h.Done() {
			r.tally.AddBytes(h.Ref, h.Bytes())
		}
	}
	for _, h := range r.hauls {
		h.Expecting = r.heard < r.genesis.Threshold
		if until := r.heldBackUntil(h); until.After(r.link.Now()) {
			wake = sooner(wake, until)
			continue
		}
		// A claim's pieces are fetched while its proof is, but waited for only once that has passed.
		if r.improves(h.Ref) {
			r.enlistLaggards(h)
			wake = sooner(wake, r.patienceForPieces(h.Pursue()))
		} else if h.Ref.Revision.After(r.tally.Served().Revision()) {
			meanwhile = sooner(meanwhile, h.Pursue())
		}
	}
	return wake, meanwhile
}

// heldBackUntil returns when to go on with a haul whose revision is out of date, or zero
// if it is not. Fetching two would double the load on a cohort just when it has fallen behind.
func (r *read) heldBackUntil(h *piece.Haul) time.Time {
	switch at := h.Ref.Revision; {
	case !r.outdated(at) || !at.After(r.tally.Served().Revision()):
		return time.Time{}
	case !r.tally.Best().Revision().After(at):
		return r.askedAt.Add(r.patience()) // the newer one's proof is on its way
	}
	return r.askedAt.Add(min(8*r.patience()+transfer(h.Size), callTimeout/2))
}

// sooner returns the earlier of two times, where zero means never.
func sooner(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// restHauls ends a round for the hauls, and keeps those that another round should finish.
func (r *read) restHauls() {
	r.hauls = slices.DeleteFunc(r.hauls, func(h *piece.Haul) bool {
		h.Rest()
		return !r.improves(h.Ref)
	})
}

// patienceForPieces cuts short a wait that slow sources could otherwise draw out.
func (r *read) patienceForPieces(wake time.Time) time.Time {
	limit := r.askedAt.Add(callTimeout)
	if !r.tally.Served().IsZero() && !r.Floor.After(r.tally.Served().Revision()) {
		limit = r.askedAt.Add(8*r.patience() + transfer(proof.MaxBlockBytes))
	}
	switch {
	case !limit.After(r.link.Now()):
		return time.Time{}
	case wake.After(limit):
		return limit
	}
	return wake
}

// improves reports whether ref is proven, and outranks what is served.
func (r *read) improves(ref proof.Ref) bool {
	served := r.tally.Served()
	return ref != served.Ref() && slices.ContainsFunc(r.tally.Proven(), func(v proof.Verified) bool {
		return v.Ref() == ref && (served.IsZero() || v.Outranks(served))
	})
}

// tookPiece reports whether a is an answer for a haul.
func (r *read) tookPiece(a rpc.Answer) bool {
	_, isPiece := a.Request.(*wire.FetchPiece)
	for i := 0; isPiece && i < len(r.hauls) && !r.hauls[i].Take(a); i++ {
	}
	return isPiece
}
