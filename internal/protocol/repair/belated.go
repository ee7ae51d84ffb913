package repair

import (
	"errors"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// belated reports whether a proof is news, has no bytes with it or here, and has been superseded.
// A writer can hold such a proof back until its voters have dropped the bytes, and it would then be reported as unbacked.
// If it was saved, the other members have it, and reconciling brings it, unless the cohort has lost its term.
func (r *Repairer) belated(p *proof.Proof, bytes []byte) bool {
	if len(bytes) > 0 || p.Proposal.Size == 0 {
		return false
	}
	ref := p.Proposal.Ref()
	top, err := r.cfg.Store.Top(ref.Block)
	superseded := top.Newest.Revision.After(ref.Revision) || top.Pending.Revision.Term > ref.Revision.Term
	if err != nil || !superseded || r.inGap(ref) || r.hasProof(ref) {
		return false
	}
	if pruned, _ := r.cfg.Store.Pruned(ref); pruned {
		return false
	}
	_, err = r.cfg.Store.Bytes(ref)
	return errors.Is(err, store.ErrNotFound)
}

// inGap reports whether a revision is from a term that its cohort has lost.
func (r *Repairer) inGap(ref proof.Ref) bool {
	return slices.ContainsFunc(r.cfg.Seats.Routes(), func(route *wire.Route) bool {
		return route.Charter.Gap.Hides(ref.Revision) && route.Charter.Prefix.Contains(ref.Block)
	})
}

// mayHaveHeld reports whether the sender of a proof is a peer, and so may have been given it to keep.
func (r *Repairer) mayHaveHeld(sender proof.Key, p *proof.Proof) bool {
	return p.Charter.Seat(sender) >= 0 || r.Neighbour(sender) ||
		slices.ContainsFunc(r.cfg.Acquaintances(), func(c proof.Contact) bool { return c.ID == sender })
}
