package horizon

import "lanternpost.org/lanternpost/proof"

// A Word is what one member of a block's cohort says of its horizon.
type Word struct {
	// From is the oldest term that is still open to stamps. A member that has heard
	// from the stewards since it started says at least 1, so zero means that it does not know.
	From proof.Term
	// Leased means that the member holds a lease in the cohort, so that what it has heard is up to date.
	Leased bool
}

// Date gives the verdict on a proof, from the proof itself and one word from each member that has answered. Only an undated one can change.
//
// It is anchored if more members than can be lying hold a lease, and say that its term is still open to stamps.
// Failing that, it is unanchored if as many say that the term is closed, since t members then had a stamp for all that was saved.
// Otherwise it stays undated. It is then merely young if t members have heard that its term is open, and none that it is closed.
// One who says that may be lying, or may be the only one to have heard, so it leaves the reader unsure.
func Date(g *proof.Genesis, v proof.Verified, words []Word) (_ proof.Verified, unsure bool) {
	if v.Verdict() != proof.Undated {
		return v, false
	}
	term, leased, heard, closed := v.Revision().Term, 0, 0, 0
	for _, w := range words {
		switch {
		case w.From > term:
			closed++
		case w.Leased:
			leased++
		case w.From != 0:
			heard++
		}
	}
	switch {
	case leased > g.Faults():
		return v.Under(term), false
	case closed > g.Faults():
		return v.Under(term + 1), false
	}
	return v, closed > 0 || leased+heard < g.Threshold
}
