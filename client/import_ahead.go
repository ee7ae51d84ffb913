package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

// An import may stop after any revision, so what it writes of one depends on what the later ones do to it.
// It gives no order in force that they end, and begins on nothing that they hide unless it can go on until that is hidden.

var errStaysHidden = fmt.Errorf("%w: it has been pruned, and nothing can be had with which to hide it again", ErrRefused)

// An outlook is what a whole history says of each of its revisions.
type outlook struct {
	hiding []retention.Order // those that stand, by the revisions that may have been saved; oldest first
	stands map[orderID]bool  // those that no later revision ends, even one that was never saved
	lacks  map[int]error     // by its place in the history, why a revision cannot be had, or nil if it could be
}

// An orderID tells apart the two orders that one revision can carry.
type orderID struct {
	revision proof.Revision
	hides    bool
}

// standingIn returns the orders that stand at the end of a history, oldest first.
func standingIn(history []*Remnant) []retention.Order {
	var log []proof.Verified
	for _, r := range slices.Backward(history) {
		log = append(log, r.Verified)
	}
	orders := slices.DeleteFunc(retention.Standing(log), func(o retention.Order) bool { return o.Below.Term == 0 })
	slices.Reverse(orders)
	return orders
}

func newOutlook(history []*Remnant) outlook {
	saved := slices.DeleteFunc(slices.Clone(history), func(r *Remnant) bool { return r.Unsaved })
	o := outlook{hiding: standingIn(saved), stands: make(map[orderID]bool), lacks: make(map[int]error)}
	for _, order := range standingIn(history) {
		o.stands[orderID{order.Revision, order.Hides}] = true
	}
	return o
}

// mayHaveEnded reports whether a later revision ends an order of the i'th. One whose proof is lost may.
func (m *importer) mayHaveEnded(i int) bool {
	p := &m.History[i].Proof().Proposal
	return p.OrdersDelete() && !m.stands[orderID{p.Revision, false}] || p.HideBelow.Term > 0 && !m.stands[orderID{p.Revision, true}] ||
		slices.ContainsFunc(m.Lost, func(lost proof.Revision) bool { return lost.After(p.Revision) })
}

// hiderOf returns the place of the first order that keeps the i'th revision's content from readers, or -1.
func (m *importer) hiderOf(i int) int {
	r := m.History[i]
	at := slices.IndexFunc(m.hiding, func(o retention.Order) bool { return o.Below.After(cmp.Or(m.lastCopy[r.Ref()], r.Revision())) })
	if at < 0 || r.Proof().Proposal.Deleted {
		return -1
	}
	return m.placeOf(m.hiding[at])
}

// placeOf returns where in the history an order is. Of the sides of a fork, it takes the last.
func (m *importer) placeOf(o retention.Order) int {
	after, _ := slices.BinarySearchFunc(m.History, o.Revision, func(r *Remnant, revision proof.Revision) int {
		if r.Revision().After(revision) {
			return 1
		}
		return -1
	})
	return after - 1
}

// lackOf says why the i'th revision could not be written, and does not write it.
func (m *importer) lackOf(ctx context.Context, i int) error {
	lack, known := m.lacks[i]
	if !known {
		var data []byte
		if data, lack = m.bytes(ctx, m.History[i]); lack == nil && m.Whole != nil && !m.PublishIncomplete {
			lack = m.Whole(ctx, data)
		}
		m.lacks[i] = lack
	}
	return lack
}

// stopsBefore reports whether the import must stop before the i'th revision: a proof is lost, which may be that of an order,
// or the revision is hidden, and something is lacking between it and its order.
func (m *importer) stopsBefore(ctx context.Context, i int) bool {
	if m.PublishIncomplete {
		return false
	}
	if at := slices.IndexFunc(m.Lost, func(lost proof.Revision) bool { return lost.After(m.last) }); at >= 0 {
		m.missing = errors.Join(m.missing, fmt.Errorf("revision %v: %w: its proof is damaged or gone, and it may have hidden those before it", m.Lost[at], ErrRefused))
		return true
	}
	hider := m.hiderOf(i)
	for m.checked = max(m.checked, i); m.checked < hider; m.checked++ {
		if r := m.History[m.checked+1]; !r.Unsaved && m.lackOf(ctx, m.checked+1) != nil {
			m.miss(r, fmt.Errorf("%w; those from %v on are held back, since they would not be hidden again", m.lackOf(ctx, m.checked+1), m.History[i].Revision()))
			return true
		}
		hider = max(hider, m.hiderOf(m.checked+1)) // or the import would stop there, short of the first order
	}
	return false
}

// carryLostOrders has every copy hide what was pruned by the orders that will be passed over, or have been.
func (m *importer) carryLostOrders(ctx context.Context) {
	for _, o := range m.hiding {
		i := m.placeOf(o)
		if o.Hides && o.Below.After(m.keptFrom) && m.owes(m.History[i]) && (i < m.next || m.PublishIncomplete && m.lackOf(ctx, i) != nil) {
			m.keptFrom = o.Below
		}
	}
}

// wouldStayShown reports whether the i'th revision is hidden, and no later one can be had to cover it.
func (m *importer) wouldStayShown(ctx context.Context, i int) bool {
	if !m.PublishIncomplete || m.hiderOf(i) < 0 {
		return false
	}
	for later := len(m.History) - 1; later > i; later-- {
		if m.hiderOf(later) < 0 && m.lackOf(ctx, later) == nil {
			return false
		}
	}
	return true
}

// showsHidden reports whether readers of this network get a copy that the history hides.
func (m *importer) showsHidden() bool {
	for i, r := range m.History {
		if as, hider := m.done[r.Ref()], m.hiderOf(i); !as.IsZero() && hider >= 0 && !m.hidden.After(as) && m.owes(m.History[hider]) {
			return true
		}
	}
	return false
}
