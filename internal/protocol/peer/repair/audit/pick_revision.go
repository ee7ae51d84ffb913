package audit

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// maxArrivals is how many revisions are remembered as new. That is a call's timeout of them at over 1,000 a second.
const maxArrivals = 4096

// NoteArrival says that a revision has only just come.
func (r *Auditor) NoteArrival(ref proof.Ref) { r.arrivals.Put(ref, r.Now()) }

// randomEntry returns a held revision under prefix that nobody could have predicted.
func (r *Auditor) randomEntry(prefix proof.Prefix) (e store.Entry, found bool, err error) {
	entries, err := r.RandomEntries(prefix)
	if i := slices.IndexFunc(entries, r.mayAudit); i >= 0 {
		return entries[i], true, err
	}
	return e, false, err
}

// mayAudit leaves out a revision that has only just come, since an honest neighbour may be getting it at this moment.
func (r *Auditor) mayAudit(e store.Entry) bool {
	arrived, known := r.arrivals.Get(e.Ref)
	return e.Held && (!known || r.Now().Sub(arrived) >= core.CallTimeout)
}
