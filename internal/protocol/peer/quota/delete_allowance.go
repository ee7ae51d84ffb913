package quota

import (
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// Every try to delete or prune may become a revision, so the tries that pass over a quota or a full store are bounded. Faults can use
// them up, and so can a writer who holds a grant. The owner then gets a few more after a wait. Each wait is twice
// the last, so it is never shut out for good, and what it can gain grows only with the logarithm of the time.

const (
	firstWait     = time.Minute
	reprieveTries = 3
)

// A reprieve is when an owner may try again.
type reprieve struct {
	due, wait time.Duration
	weight    int64 // of the try that began it; zero until then
	held      int64 // the least that the collection has weighed since
}

// mayBeReprieved reports whether a change is a tombstone or an order, from a key that may prune.
func mayBeReprieved(s *store.Store, bid *proof.Bid, change *proof.Change) bool {
	top, err := s.Top(bid.Block())
	return err == nil && bid.Grant.Allows(proof.MayPrune) && (change.Deleted || change.Cancels || change.IsOrder() && change.Size <= top.Newest.Size)
}

// isTry reports whether a bid can only have come from its writer. Anybody can ask for a permit, or send again what the member has seen.
func isTry(s *store.Store, bid *proof.Bid) bool {
	const mostSought = 256
	top, err := s.Top(bid.Block())
	if bid.Revision.IsZero() || err == nil && !bid.Revision.After(top.Newest.Revision) {
		return false
	}
	pending, _ := s.PendingOf(bid.Block(), mostSought) // in doubt it counts, which keeps the bound
	return !slices.ContainsFunc(pending, func(ref proof.Ref) bool { return ref.Revision == bid.Revision })
}

// Reprieve returns nil if a change that a quota or a full store has refused may pass now. Otherwise it returns
// the refusal, and adds to that of an owner's tombstone or order how long it must wait.
func (tr *Tracker) Reprieve(s *store.Store, seat proof.Prefix, bid *proof.Bid, change *proof.Change, refusal error) error {
	if tr.Uptime == nil || !mayBeReprieved(s, bid, change) {
		return refusal
	}
	a, held, weight := account{bid.Collection, seat}, s.CollectionWeight(bid.Collection), store.Weight(change.Size)
	try := isTry(s, bid)
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if tr.reprieves == nil {
		tr.reprieves = make(map[account]*reprieve)
	}
	now, r := tr.Uptime(), tr.reprieves[a]
	if r == nil {
		r = &reprieve{due: now + firstWait, wait: firstWait}
		tr.reprieves[a] = r
	}
	if now >= r.due {
		if !try { // it begins no tries, and ends none that would still pass
			weight = max(weight, r.weight)
		} else if r.weight == 0 {
			r.weight, r.held = weight, held
		}
		if r.held = min(r.held, held); r.weight == 0 || held+weight <= r.held+reprieveTries*weight {
			return nil
		}
		*r = reprieve{due: now + 2*r.wait, wait: 2 * r.wait}
	}
	return fmt.Errorf("%w; or try this again in %v", refusal, (r.due - now + time.Second).Truncate(time.Second))
}
