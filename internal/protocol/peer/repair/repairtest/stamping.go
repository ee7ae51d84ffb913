package repairtest

import (
	"lanternpost.org/lanternpost/proof"
)

// CloseOldTerms begins a term with these members, and closes all before it.
func (w *World) CloseOldTerms(members ...*Peer) {
	w.Rotate(members...)
	w.horizons = w.horizons.Raise(proof.Prefix{}, w.Cohort.Charter.Term)
}
