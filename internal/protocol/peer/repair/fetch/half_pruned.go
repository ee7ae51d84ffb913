package fetch

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// An earlier release noted a half-done prune only in the index. A store that lost that index has proofs with no bytes, which look just like losses,
// and the other members have no order to show for them. This is the only case in which a member drops a proof on the word of others.
// See journal/bugs/store-781.md.

// dropHalfPruned drops those of some bare proofs that t open members say that they have pruned, unless any member claims the bytes.
func (r *Fetcher) dropHalfPruned(link rpc.Link, route *wire.Route, overdue []store.Entry) {
	page := slices.DeleteFunc(slices.Clone(overdue), func(e store.Entry) bool { return !r.mayBeHalfPruned(e) })
	if len(page) == 0 {
		return
	}
	var members []core.Surveyed
	for a := range core.Poll(link, r.Others(route), surveyOfBytes(page), len(route.Charter.Members), core.CallTimeout) {
		if s, err := rpc.As[*wire.Surveyed](a); err == nil && s.Term == route.Charter.Term && len(s.Custody) == len(page) {
			members = append(members, core.Surveyed{Contact: a.From, Surveyed: s})
		}
	}
	for i, e := range page {
		if core.Count(members, i, wire.Pruned) >= r.Genesis.Threshold && core.Count(members, i, wire.Has) == 0 &&
			r.mayBeHalfPruned(e) && r.Store.Remove(e.Ref) == nil { // its bytes may have come meanwhile
			r.reporter.EndMissing(e.Ref)
		}
	}
}

// mayBeHalfPruned reports whether all that the peer knows of a revision fits such a prune. It is superseded, is no order, and is from
// before certificates were made. The peer does not have its bytes, and has not found them damaged.
func (r *Fetcher) mayBeHalfPruned(e store.Entry) bool {
	s := r.Store
	if through, err := s.UncertifiedThrough(); err != nil || e.Revision.Term > through {
		return false
	}
	if top, err := s.Top(e.Block); err != nil || !top.Newest.Revision.After(e.Revision) {
		return false
	}
	if p, err := s.Proposal(e.Ref); err != nil || !p.KeepFrom.IsZero() {
		return false
	}
	bare, _ := core.IsAsVouched(s, e.Ref, e)
	return bare && !r.Findings.Names(findings.Finding{Kind: findings.Corruption, Ref: e.Ref})
}
