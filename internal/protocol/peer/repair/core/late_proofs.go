package core

import (
	"errors"
	"slices"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// IsLateAndBare reports whether a proof is news, has no bytes with it or here, and has been superseded.
// A writer can hold such a proof back until its voters have dropped the bytes, and it would then be reported as unbacked.
// If it was saved, the other members have it, and reconciling brings it, unless the cohort has lost its term.
func (r *Core) IsLateAndBare(p *proof.Proof, bytes []byte) bool {
	if len(bytes) > 0 || p.Proposal.Size == 0 {
		return false
	}
	ref := p.Proposal.Ref()
	top, err := r.Store.Top(ref.Block)
	superseded := top.Newest.Revision.After(ref.Revision) || top.Pending.Revision.Term > ref.Revision.Term
	if err != nil || !superseded || r.inGap(ref) || r.HasProof(ref) {
		return false
	}
	if pruned, _ := r.Store.Pruned(ref); pruned {
		return false
	}
	_, err = r.Store.Bytes(ref)
	return errors.Is(err, store.ErrNotFound)
}

// inGap reports whether a revision is from a term that its cohort has lost.
func (r *Core) inGap(ref proof.Ref) bool {
	return slices.ContainsFunc(r.Seats.Routes(), func(route *wire.Route) bool {
		return route.Charter.Gap.Hides(ref.Revision) && route.Charter.Prefix.Contains(ref.Block)
	})
}
