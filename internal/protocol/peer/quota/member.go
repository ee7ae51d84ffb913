package quota

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

// leeway is what a collection may have in one cohort beyond twice its even share. Names that fall by chance
// never come near it. It is there for the history of a single block, which lies in one cohort.
const leeway = 64 * proof.MaxBlockBytes

// cohortLimit returns how much of a quota may lie under one prefix. An owner
// chooses its names, and without this could put the whole quota on n disks.
func cohortLimit(quota int64, prefix proof.Prefix) int64 {
	return leeway + 2*min(quota>>prefix.Len, math.MaxInt64/4)
}

// A Tracker keeps the weights of a peer's seats, to judge writes by and to tell the stewards. The zero value has none.
type Tracker struct {
	Uptime func() time.Duration    // without it, an owner gets no more tries for waiting
	Open   func(proof.Prefix) bool // if set, whether a seat has been taken over, and so has all its revisions

	mu     sync.Mutex
	seats  map[proof.Prefix]weighing
	strays map[proof.Key]int64 // what lay outside the seats at the last Update
	held   map[proof.Key]int64 // what the whole store had just before that

	overdrafts map[account]*overdraft
	reprieves  map[account]*reprieve

	reweighing sync.Mutex // so that writers who need the same weighing share it
}

type account struct {
	collection proof.Key
	seat       proof.Prefix
}

type weighing struct {
	of      fingerprint.Summary
	whole   bool // the seat was open
	proven  map[proof.Key]int64
	waiting map[proof.Key]int64 // the part of that which is under an order to delete or prune
	weights map[proof.Key]int64 // with pending proposals, which a writer need never publish
	held    map[proof.Key]int64 // in the whole store, just before
}

// excused returns how much of a collection in a seat does not count against its quota, because it only waits for its retention to pass.
// Without that, an owner at its quota could make no room for 30 days. See journal/retention.md.
//
// It is bounded by the seat's even share of the quota, so that a collection holds at most twice its quota.
// One block's history lies in one seat, however, so up to half of what is there is excused in any case.
func (w weighing) excused(collection proof.Key, seat proof.Prefix, quota int64) int64 {
	return min(w.waiting[collection], max(quota>>seat.Len, w.weights[collection]/2))
}

// Check says why a member, seated under a prefix, may not vote for a change to a collection
// that has a quota. Spent is the stewards' verdict. What the member's seats hold is a
// part of the collection, so it can refuse on that too, without waiting for them.
func (tr *Tracker) Check(s *store.Store, seat proof.Prefix, bid *proof.Bid, change *proof.Change, quota int64, spent bool) error {
	refusal := tr.room(s, seat, bid.Collection, store.Weight(change.Size), quota, spent)
	a, held := account{bid.Collection, seat}, s.CollectionWeight(bid.Collection)
	tr.noteRoom(a, held, refusal == nil)
	if !errors.Is(refusal, wire.ErrQuota) {
		return refusal
	}
	if free, err := s.MakesRoom(bid.Block(), change); free || err != nil {
		return err
	}
	if mayOverdraw(change) && tr.overdraw(a, bid, store.Weight(change.Size), held, quota) {
		return nil
	}
	return tr.Reprieve(s, seat, bid, change, refusal)
}

// room says why a collection has no room for so many more bytes in a seat.
func (tr *Tracker) room(s *store.Store, seat proof.Prefix, collection proof.Key, size, quota int64, spent bool) error {
	held, limit := s.CollectionWeight(collection), cohortLimit(quota, seat)
	if over := held - tr.stray(collection) + size - quota; spent || over > 0 && over > tr.excused(collection, quota) {
		return fmt.Errorf("%w: its %s, old revisions and unfinished writes included, leave no room for this; to free some, delete or prune something, and run gc",
			wire.ErrQuota, humanize.Bytes(uint64(quota)))
	}
	if held+size <= limit {
		return nil
	}
	if over, err := tr.outweighs(s, seat, collection, quota, limit-size); err != nil || !over {
		return err
	}
	return fmt.Errorf("%w: only %s of it may lie in one cohort, and this block's cohort has that much; prune old revisions, or use another name",
		wire.ErrQuota, humanize.Bytes(uint64(limit)))
}

// outweighs reports whether a collection has over so many bytes in a seat. It weighs the
// seat again only if the collection has grown, in the whole store, by enough to make it so.
// Asking alone, which anybody can do, therefore never has a seat weighed twice.
func (tr *Tracker) outweighs(s *store.Store, seat proof.Prefix, collection proof.Key, quota, bytes int64) (bool, error) {
	judge := func() (over, sure bool) {
		w := tr.last(seat)
		weight, grown := w.weights[collection]-w.excused(collection, seat, quota), s.CollectionWeight(collection)-w.held[collection]
		return weight > bytes, weight > bytes || weight+grown <= bytes
	}
	if over, sure := judge(); sure {
		return over, nil
	}
	tr.reweighing.Lock()
	defer tr.reweighing.Unlock()
	if over, sure := judge(); sure {
		return over, nil
	}
	err := tr.weigh(s, seat, s.CollectionWeights())
	over, _ := judge()
	return over, err
}

// Update weighs the seats, and forgets all others.
func (tr *Tracker) Update(s *store.Store, seats []*wire.Route) error {
	held, seated := s.CollectionWeights(), make(map[proof.Prefix]bool)
	strays := make(map[proof.Key]int64)
	maps.Copy(strays, held)
	for _, route := range seats {
		seated[route.Charter.Prefix] = true
		if err := tr.weigh(s, route.Charter.Prefix, held); err != nil {
			return err
		}
		for collection, bytes := range tr.last(route.Charter.Prefix).weights {
			strays[collection] -= bytes
		}
	}
	maps.DeleteFunc(strays, func(_ proof.Key, bytes int64) bool { return bytes <= 0 })
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.strays, tr.held = strays, held
	maps.DeleteFunc(tr.seats, func(prefix proof.Prefix, _ weighing) bool { return !seated[prefix] })
	maps.DeleteFunc(tr.overdrafts, func(a account, _ *overdraft) bool { return !seated[a.seat] })
	maps.DeleteFunc(tr.reprieves, func(a account, _ *reprieve) bool { return !seated[a.seat] })
	return nil
}

// driftShare is the part of a quota by which a peer's weights may be out before it weighs again. It is far below what an add takes for small.
const driftShare = 1000

// Outdated reports whether some collection with a quota has grown or shrunk so much since the last Update that the stewards' count would mislead.
// Only bytes that the store has taken count, so a stranger cannot have the seats weighed.
func (tr *Tracker) Outdated(s *store.Store, quotaOf func(proof.Key) int64) bool {
	now := s.CollectionWeights()
	tr.mu.Lock()
	then := tr.held
	tr.mu.Unlock()
	for _, held := range []map[proof.Key]int64{now, then} {
		for collection := range held {
			drift := max(now[collection]-then[collection], then[collection]-now[collection])
			if quota := quotaOf(collection); quota > 0 && drift > quota/driftShare {
				return true
			}
		}
	}
	return false
}

// weigh reads the revisions of a seat only if they have changed since it was last weighed.
func (tr *Tracker) weigh(s *store.Store, prefix proof.Prefix, held map[proof.Key]int64) error {
	w := tr.last(prefix)
	w.whole = tr.Open == nil || tr.Open(prefix)
	summary, err := s.Summary(prefix)
	if err == nil && (w.weights == nil || w.of != summary) {
		w.proven, w.waiting, err = s.Weigh(prefix)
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

	tr.mu.Lock()
	defer tr.mu.Unlock()
	if tr.seats == nil {
		tr.seats = make(map[proof.Prefix]weighing)
	}
	tr.seats[prefix] = w
	return nil
}

// stray returns what the store has of a collection from former seats. No order to prune reaches that, so it does not count.
func (tr *Tracker) stray(collection proof.Key) int64 {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return tr.strays[collection]
}

// excused is [weighing.excused] for all seats.
func (tr *Tracker) excused(collection proof.Key, quota int64) (bytes int64) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	for seat, w := range tr.seats {
		bytes += w.excused(collection, seat, quota)
	}
	return bytes
}

func (tr *Tracker) last(prefix proof.Prefix) weighing {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return tr.seats[prefix]
}

// Answer replies to a steward, about the collections whose quota is not zero.
func (tr *Tracker) Answer(r *wire.Weigh, quotaOf func(proof.Key) int64) wire.Message {
	w := tr.last(r.Prefix)
	if !w.whole {
		return wire.Fail(wire.ErrMissing)
	}
	var list []wire.Weight
	for collection, bytes := range w.weights {
		if quota := quotaOf(collection); quota > 0 {
			list = append(list, wire.Weight{Collection: collection, Bytes: bytes - w.excused(collection, r.Prefix, quota)})
		}
	}
	slices.SortFunc(list, func(a, b wire.Weight) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), a.Collection.Compare(b.Collection))
	})
	return &wire.Weights{Weights: list[:min(len(list), wire.MaxWeights)]}
}
