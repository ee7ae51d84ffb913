package repair

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// reportClash reports the next revision after v, which has just been added,
// if that was written with other bytes while v was lost. The later one stays the newest.
func (r *Repairer) reportClash(v proof.Verified) {
	ref, returned := v.Ref(), &v.Proof().Proposal
	if !r.inGap(ref) {
		return
	}
	next, err := r.cfg.Store.Scan(proof.Prefix{}, ref, 1)
	if err != nil || len(next) == 0 || next[0].Block != ref.Block {
		return
	}
	later, err := r.cfg.Store.Proof(next[0].Ref)
	if err == nil && later.Proposal.Content != returned.Content && r.wasWrittenWithout(later, ref.Revision) {
		r.report(findings.Finding{Kind: findings.Clash, Ref: next[0].Ref, Detail: fmt.Sprintf(
			"revision %v has come back from a lost term, and is hidden by one that was written without it", ref.Revision)})
		// Nothing in the store will show in which order the two came, so this cannot wait for the next saving.
		if err := r.cfg.SaveFindings(); err != nil {
			r.cfg.Log.Error("a clash is not saved yet", "err", err)
		}
	}
}

// wasWrittenWithout reports whether the cohort had lost a revision when it made p.
// That a revision arrives late does not show it, since a new member copies them in any order.
func (r *Repairer) wasWrittenWithout(p *proof.Proof, lost proof.Revision) bool {
	ch := &p.Charter
	if !ch.Gap.Hides(lost) {
		return false
	}
	if p.Proposal.Conditional && lost.After(p.Proposal.Parent) {
		return true // it would have made the condition false
	}
	// A member votes only once it has copied all that the cohort has, unless the term is incomplete.
	seat := ch.Seat(r.cfg.Self)
	return seat >= 0 && p.Votes.Has(seat) && ch.Members[seat].Store == r.cfg.Store.ID() && !ch.Incomplete()
}
