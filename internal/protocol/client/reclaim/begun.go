package reclaim

import (
	"cmp"
	"errors"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// readToCancel is read for a block whose orders are to be taken back. An erasure that has its votes cannot be, and its proof may come
// at any time. So one that may have them is carried out first, as far as the orders are due, and the cancel brings back only what will stay.
func (s *Sweep) readToCancel(name string) *block {
	b := s.read(name)
	if b.err != nil || b.ordered.IsZero() || s.BegunErasure == nil {
		return b
	}
	var reach proof.Revision
	if reach, b.err = s.BegunErasure(name, b.keepFrom); b.err != nil || reach.IsZero() {
		return b
	}
	due := b.erasable
	if !s.Rules.Exempt(s.Writer) { // members judge the date, which this client may have wrong
		due = cmp.Or(due, b.ordered)
	}
	if due.IsZero() {
		return b
	} else if reach.After(due) {
		reach = due
	}
	if s.repeat(b, proof.Change{KeepFrom: reach}) {
		return s.read(name)
	} else if errors.Is(b.err, wire.ErrRetained) { // it was for an order that has ended since
		b.err = nil
	}
	return b
}
