package audit

import (
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

func (r *Auditor) RandomEntry(prefix proof.Prefix) (e store.Entry, found bool, err error) {
	return r.randomEntry(prefix)
}
