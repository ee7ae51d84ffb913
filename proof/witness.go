package proof

import (
	"errors"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/internal/base/recent"
)

const (
	// MaxWitnessed is the most epochs that [Verifier.Witnessed] returns.
	MaxWitnessed = 3
	// witnessMemory is how many epochs a verifier remembers, at about 400 bytes each.
	witnessMemory = 1024
)

// A witness remembers the signed epochs that a verifier has accepted.
type witness struct {
	mu       sync.Mutex
	byNumber *recent.Map[Term, *SignedEpoch]
	highest  *SignedEpoch
	rivals   []SignedEpoch // the first two that had one number
}

// note remembers an epoch whose signatures hold.
func (v *Verifier) note(accepted *SignedEpoch) {
	e := *accepted
	e.Stewards.Signatures, e.Bridge.Siblings = slices.Clone(e.Stewards.Signatures), slices.Clone(e.Bridge.Siblings)
	v.witness.mu.Lock()
	defer v.witness.mu.Unlock()
	v.witness.add(v.lineage.Load(), &e) // the council may have changed since the check began
}

// reconsider judges the remembered epochs again, after a change of stewards. Retired stewards can sign
// anything, and an invented epoch with a high number would otherwise keep a steward from ever voting again.
func (v *Verifier) reconsider() {
	w := &v.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.highest == nil {
		return
	}
	known := append(w.byNumber.Values(witnessMemory), w.highest)
	for i := range w.rivals {
		known = append(known, &w.rivals[i])
	}
	w.highest, w.rivals = nil, nil
	for _, e := range known {
		w.add(v.lineage.Load(), e)
	}
}

// add remembers e unless retired stewards could have forged it. The caller holds w.mu.
func (w *witness) add(l *lineage, e *SignedEpoch) {
	if _, err := l.signersOf(&e.Epoch); err != nil || !l.vouchesFor(e) {
		return
	}
	if w.highest == nil {
		w.byNumber = recent.New[Term, *SignedEpoch](witnessMemory)
	}
	if w.highest == nil || e.Number > w.highest.Number {
		w.highest = e
	}
	switch known, ok := w.byNumber.Get(e.Number); {
	case !ok:
		w.byNumber.Put(e.Number, e)
	case known.Epoch != e.Epoch && w.rivals == nil:
		w.rivals = []SignedEpoch{*known, *e}
	}
}

// Equivocation returns two different epochs of one number, each signed by a
// quorum of the stewards, or nil if v has seen no such pair among the last
// thousand or so epochs that it checked.
//
// A pair means that the ledger has two histories, and anyone can confirm that
// with [Verifier.Witness]. Proofs from either history still verify, since
// nothing in them tells which is the true one.
func (v *Verifier) Equivocation() []SignedEpoch {
	v.witness.mu.Lock()
	defer v.witness.mu.Unlock()
	return slices.Clone(v.witness.rivals)
}

// HighestEpoch returns the highest number among the signed epochs that v has seen, or zero.
func (v *Verifier) HighestEpoch() Term {
	v.witness.mu.Lock()
	defer v.witness.mu.Unlock()
	if v.witness.highest == nil {
		return 0
	}
	return v.witness.highest.Number
}

// Witnessed returns the epochs that another verifier needs to give the same
// Equivocation and HighestEpoch. They must not be changed.
func (v *Verifier) Witnessed() []SignedEpoch {
	v.witness.mu.Lock()
	defer v.witness.mu.Unlock()
	if v.witness.highest == nil {
		return nil
	}
	return append(slices.Clone(v.witness.rivals), *v.witness.highest)
}

// Witness checks signed epochs, and remembers those that pass as if they had come in proofs.
func (v *Verifier) Witness(epochs ...SignedEpoch) (err error) {
	for i := range epochs {
		c := v.begin()
		c.require(c.epoch(&epochs[i]), "only retired stewards vouch for the epoch")
		err = errors.Join(err, c.finish())
	}
	return err
}
