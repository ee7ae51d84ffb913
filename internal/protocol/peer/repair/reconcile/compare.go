package reconcile

import (
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

const (
	// shortList is a list of items that costs little more than cutting its span would.
	shortList = 16
	// listBudget bounds the longer lists in one reply, all together.
	listBudget = 4 * wire.MaxSpanItems
)

// compare is a source's side of a Pull.
func (r *Reconciler) compare(m *wire.Compare) (*wire.Compared, error) {
	differences, budget := make([]wire.Difference, len(m.Spans)), listBudget
	for i, span := range m.Spans {
		var err error
		if differences[i], err = r.difference(span, budget); err != nil {
			return nil, err
		}
		budget -= len(differences[i].Items)
	}
	return &wire.Compared{Differences: differences}, nil
}

func (r *Reconciler) difference(theirs wire.Span, budget int) (d wire.Difference, err error) {
	ours, err := r.Store.Summary(theirs.Prefix)
	if err != nil || ours.Count == 0 || ours == theirs.Summary {
		return d, err
	}
	if theirs.Prefix.Len == 64 {
		d.Items, err = r.Store.Items(theirs.Prefix, wire.MaxSpanItems)
		return d, err
	}
	limit := shortList
	if theirs.Summary.Count <= ours.Count/2 {
		// The asker will need most of the list, so save it the round trips.
		limit = max(limit, min(budget, wire.MaxSpanItems))
	}
	if ours.Count <= uint64(limit) {
		// The span may have grown since it was counted, and a list must be whole.
		items, err := r.Store.Items(theirs.Prefix, limit+1)
		if err != nil || len(items) <= limit {
			return wire.Difference{Items: items}, err
		}
	}
	for _, part := range fingerprint.Children(theirs.Prefix) {
		summary, err := r.Store.Summary(part)
		if err != nil {
			return d, err
		}
		d.Parts = append(d.Parts, summary)
	}
	return d, nil
}

// ServeCompare answers a neighbour's reconcile. That moves proofs only toward
// the neighbour, so if it has more than we do, we make a note to pull from it.
func (r *Reconciler) ServeCompare(from proof.Key, m *wire.Compare) (*wire.Compared, error) {
	for _, route := range r.Seats.Routes() {
		prefix := route.Charter.Prefix
		if len(m.Spans) != 1 || m.Spans[0].Prefix != prefix || route.Charter.Seat(from) < 0 {
			continue
		}
		if r.isTakingOver(prefix) {
			return nil, wire.ErrMissing
		}
		ours, err := r.Store.Summary(prefix)
		if err != nil {
			return nil, err
		}
		if ours.Count < m.Spans[0].Summary.Count {
			r.ahead.Put(hint{prefix, from}, struct{}{})
			r.Alarms.Reconcile.Ring()
		}
	}
	return r.compare(m)
}
