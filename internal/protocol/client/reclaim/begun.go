package reclaim

import (
	"cmp"
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/given"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// readToCancel is read for a block whose orders are to be taken back. An erasure that has its votes cannot be, and its proof may come
// at any time. So one that may have them is carried out first, as far as the orders are due. It also returns how far that erasure reaches.
func (s *Sweep) readToCancel(name string) (b *block, begun proof.Revision) {
	if b = s.read(name); b.err != nil || len(b.orders) == 0 || s.BegunErasure == nil { // void orders may have been due before
		return b, begun
	}
	if begun, b.err = s.BegunErasure(name, b.keepFrom); b.err != nil || begun.IsZero() {
		return b, begun
	}
	due := b.erasable
	if !s.Rules.Exempt(s.Writer) { // members judge the date, which this client may have wrong
		due = cmp.Or(due, b.ordered)
	}
	if due.IsZero() {
		return b, begun
	} else if due.After(begun) {
		due = begun
	}
	if s.repeat(b, proof.Change{KeepFrom: due}) {
		return s.read(name), begun
	} else if errors.Is(b.err, wire.ErrRetained) { // the order has ended since, or has to wait longer
		b.err = nil
	}
	return b, begun
}

// outlasting is for a block whose orders have been cancelled. It returns an error if a begun erasure, which could not be carried out, may yet take content.
// That content is not kept hidden, since the erasure may never get its proof, and its owner can copy it meanwhile.
func (b *block) outlasting(begun proof.Revision) error {
	if !b.hasContent(fence, begun) {
		return nil
	}
	return fmt.Errorf(`%w: the orders are cancelled, but a "gc" had begun to erase the revisions before %v, and will if it ever goes on; `+
		"end it if you can, and copy those that you need now", quorum.ErrUnknown, begun)
}

// OrdersAmong returns what [Sweep.Orders] would list of some unfinished writes, if they were finished now. It leaves out those on chunks.
func (s *Sweep) OrdersAmong(unfinished []*proof.Proposal) (list []Waiting) {
	for _, p := range unfinished {
		if id, _ := s.Layout.Chunk(p.Name); id != "" || s.isScaffold(p.Name) || !p.OrdersDelete() && !p.HideBelow.After(fence) {
			continue
		}
		w := Waiting{Name: p.Name, Writer: p.Writer(), Stamped: s.Rules.Date}
		if retention.IsDisowned(p.ID) {
			w.Giver = given.By(p.ID)
		}
		list = append(list, w)
	}
	return list
}
