package quota

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

const (
	// maxFreed bounds the revisions that are looked at to see what an order to prune frees.
	maxFreed = 1024

	// leeway is what a collection may have in one cohort beyond twice its even share. Names that fall by chance
	// never come near it. It is there for the history of a single block, which lies in one cohort.
	leeway = 64 * proof.MaxBlockBytes

	// grain is how far a collection must grow before a writer can have a seat weighed
	// again, and so how far it can overshoot. It keeps small writes from causing much reading.
	grain = 4 * proof.MaxBlockBytes
)

// cohortLimit returns how much of a quota may lie under one prefix. An owner
// chooses its names, and without this could put the whole quota on n disks.
func cohortLimit(quota int64, prefix proof.Prefix) int64 {
	return leeway + 2*min(quota>>prefix.Len, math.MaxInt64/4)
}

// Scales keep the weights of a peer's seats, to judge writes by and to tell the stewards. The zero value has none.
type Scales struct {
	mu    sync.Mutex
	seats map[proof.Prefix]weighing

	reweighing sync.Mutex // so that writers who need the same weighing share it
}

type weighing struct {
	of      fingerprint.Summary
	proven  map[proof.Key]int64
	weights map[proof.Key]int64 // with pending proposals, which a writer need never publish
	held    map[proof.Key]int64 // in the whole store, just before
}

// Check says why a member, seated under a prefix, may not vote for a change to a collection
// that has a quota. Spent is the stewards' verdict. What the member holds itself is a
// part of the collection, so it can refuse on that too, without waiting for them.
func (sc *Scales) Check(s *store.Store, seat proof.Prefix, bid *proof.Bid, change *proof.Change, quota int64, spent bool) error {
	if change.Size == 0 {
		return nil
	}
	refusal := sc.room(s, seat, bid.Collection, int64(change.Size), quota, spent)
	if errors.Is(refusal, wire.ErrQuota) {
		if free, err := paysItsWay(s, bid, change); free || err != nil {
			return err
		}
	}
	return refusal
}

// room says why a collection has no room for so many more bytes in a seat.
func (sc *Scales) room(s *store.Store, seat proof.Prefix, collection proof.Key, size, quota int64, spent bool) error {
	held, limit := s.CollectionBytes(collection), cohortLimit(quota, seat)
	if spent || held+size > quota {
		return fmt.Errorf("%w: its %s, old revisions and unfinished writes included, leave no room for this; to free some, delete a block and then prune it",
			wire.ErrQuota, humanize.Bytes(uint64(quota)))
	}
	if held+size <= limit {
		return nil
	}
	if over, err := sc.outweighs(s, seat, collection, limit-size); err != nil || !over {
		return err
	}
	return fmt.Errorf("%w: only %s of it may lie in one cohort, and this block's cohort has that much; prune old revisions, or use another name",
		wire.ErrQuota, humanize.Bytes(uint64(limit)))
}

// paysItsWay reports whether a change is an order to prune that frees as much as it adds, since it repeats the newest content.
func paysItsWay(s *store.Store, bid *proof.Bid, change *proof.Change) (bool, error) {
	if change.KeepFrom.IsZero() {
		return false, nil
	}
	dropped, err := s.Revisions(bid.Block(), change.KeepFrom, maxFreed)
	size := int64(change.Size)
	for _, e := range dropped {
		size -= int64(e.Size)
	}
	return size <= 0, err
}

// outweighs reports whether a collection has over so many bytes in a seat. It weighs the
// seat again only if the collection has grown, in the whole store, by enough to make it so.
func (sc *Scales) outweighs(s *store.Store, seat proof.Prefix, collection proof.Key, bytes int64) (bool, error) {
	judge := func() (over, sure bool) {
		w := sc.last(seat)
		weight, grown := w.weights[collection], s.CollectionBytes(collection)-w.held[collection]
		return weight > bytes, weight > bytes || weight+grown <= bytes || grown < grain
	}
	if over, sure := judge(); sure {
		return over, nil
	}
	sc.reweighing.Lock()
	defer sc.reweighing.Unlock()
	if over, sure := judge(); sure {
		return over, nil
	}
	err := sc.weigh(s, seat, s.Usage().Collections)
	return sc.last(seat).weights[collection] > bytes, err
}

// Update weighs the seats, and forgets all others.
func (sc *Scales) Update(s *store.Store, seats []*wire.Route) error {
	held, seated := s.Usage().Collections, make(map[proof.Prefix]bool)
	for _, route := range seats {
		seated[route.Charter.Prefix] = true
		if err := sc.weigh(s, route.Charter.Prefix, held); err != nil {
			return err
		}
	}
	sc.mu.Lock()
	defer sc.mu.Unlock()
	maps.DeleteFunc(sc.seats, func(prefix proof.Prefix, _ weighing) bool { return !seated[prefix] })
	return nil
}

// weigh reads the revisions of a seat only if they have changed since it was last weighed.
func (sc *Scales) weigh(s *store.Store, prefix proof.Prefix, held map[proof.Key]int64) error {
	summary, err := s.Summary(prefix)
	w := sc.last(prefix)
	if err == nil && (w.weights == nil || w.of != summary) {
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
	w.of, w.held = summary, held

	sc.mu.Lock()
	defer sc.mu.Unlock()
	if sc.seats == nil {
		sc.seats = make(map[proof.Prefix]weighing)
	}
	sc.seats[prefix] = w
	return nil
}

func (sc *Scales) last(prefix proof.Prefix) weighing {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return sc.seats[prefix]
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
