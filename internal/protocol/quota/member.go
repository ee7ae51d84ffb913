package quota

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

// maxFreed bounds the revisions that are looked at to see what an order to prune frees.
const maxFreed = 1024

// Check says why a member may not vote for a change to a collection that has a
// quota. Spent is the stewards' verdict. What the member holds itself is a part
// of the collection, so it can refuse on that too, without waiting for them.
func Check(s *store.Store, bid *proof.Bid, change *proof.Change, quota int64, spent bool) error {
	size := int64(change.Size)
	if size == 0 || !spent && s.CollectionBytes(bid.Collection)+size <= quota {
		return nil
	}
	// An order to prune repeats the newest content. It may, if it frees as much.
	if !change.KeepFrom.IsZero() {
		dropped, err := s.Revisions(bid.Block(), change.KeepFrom, maxFreed)
		for _, e := range dropped {
			size -= int64(e.Size)
		}
		if err != nil || size <= 0 {
			return err
		}
	}
	return fmt.Errorf("%w: its %s, old revisions and unfinished writes included, leave no room for this; to free some, delete a block and then prune it",
		wire.ErrQuota, humanize.Bytes(uint64(quota)))
}

// Scales keep the weights of a peer's seats ready for the stewards. The zero value has none.
type Scales struct {
	seats atomic.Pointer[map[proof.Prefix]weighing]
}

type weighing struct {
	of      fingerprint.Summary
	proven  map[proof.Key]int64
	weights map[proof.Key]int64 // with pending proposals, which a writer need never publish
}

// Update weighs the seats. It reads the revisions only of those that have changed since it was last called.
func (sc *Scales) Update(s *store.Store, seats []*wire.Route) error {
	next := make(map[proof.Prefix]weighing)
	for _, route := range seats {
		prefix := route.Charter.Prefix
		summary, err := s.Summary(prefix)
		w := sc.last(prefix)
		if err == nil && (w.weights == nil || w.of != summary) {
			w.of = summary
			w.proven, err = s.Weigh(prefix)
		}
		if err == nil {
			w.weights, err = s.WeighPending(prefix)
		}
		if err != nil {
			return fmt.Errorf("weigh %v: %w", prefix, err)
		}
		for collection, bytes := range w.proven {
			w.weights[collection] += bytes
		}
		next[prefix] = w
	}
	sc.seats.Store(&next)
	return nil
}

func (sc *Scales) last(prefix proof.Prefix) weighing {
	if seats := sc.seats.Load(); seats != nil {
		return (*seats)[prefix]
	}
	return weighing{}
}

// Answer replies to a steward, about the collections that are limited.
func (sc *Scales) Answer(r *wire.Weigh, limited func(proof.Key) bool) wire.Message {
	w := sc.last(r.Prefix)
	if w.weights == nil {
		return wire.Fail(wire.ErrMissing)
	}
	var list []wire.Weight
	for collection, bytes := range w.weights {
		if limited(collection) {
			list = append(list, wire.Weight{Collection: collection, Bytes: bytes})
		}
	}
	slices.SortFunc(list, func(a, b wire.Weight) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), a.Collection.Compare(b.Collection))
	})
	return &wire.Weights{Weights: list[:min(len(list), wire.MaxWeights)]}
}
