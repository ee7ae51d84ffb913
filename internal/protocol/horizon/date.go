package horizon

import "lanternpost.org/lanternpost/proof"

// A Word is what one member of a block's cohort says of its horizon.
type Word struct {
	// From is the oldest term that is still open to stamps. A member that has heard
	// from the stewards since it started says at least 1, so zero means that it does not know.
	From proof.Term
	// Leased means that the member has the cohort's term open, so that what it has heard is up to date.
	Leased bool
}

// Date gives the verdict on a proof, from the proof itself and one word from each member that has answered. Only an undated one can change.
//
// It is anchored if more members than can be lying hold a lease, and say that its term is still open to stamps.
// Failing that, it is unanchored if any says that the term is closed, since t members then had a stamp for all that was saved.
// Otherwise it stays undated. It is then merely young if t members have heard that its term is open, and unsure if fewer have.
func Date(g *proof.Genesis, v proof.Verified, words []Word) (_ proof.Verified, unsure bool) {
	if v.Verdict() != proof.Undated {
		return v, false
	}
	leased, heard, closed := 0, 0, proof.Verified{}
	for _, w := range words {
		switch dated := v.Under(w.From); {
		case dated.Verdict() == proof.Unanchored:
			closed = dated
		case w.Leased:
			if leased++; leased > g.Faults() {
				return dated, false
			}
		case w.From != 0:
			heard++
		}
	}
	if !closed.IsZero() {
		return closed, false
	}
	return v, leased+heard < g.Threshold
}
