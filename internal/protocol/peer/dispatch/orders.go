package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// One order that is due and not void allows an erasure. It lies above what it erases, and as a rule close by, so it is sought upward.
// Anybody can ask for a permit, so one request pays for only so much of a search. If that does not settle it, the member
// says that it is busy, and goes on from there at the next. See journal/standing-orders.md.

const (
	// What one request may cost, in pages of the index. A proof that is read counts as one, and one that is verified as verifyCost.
	searchBudget, verifyCost = 512, 16
	// maxSearches bounds the unfinished searches that are remembered.
	maxSearches = 256
	// searchPause is the longest that a writer takes to ask again. Orders that were passed over before a longer pause may have come due.
	searchPause = 10 * time.Second
)

var errSearching = fmt.Errorf("%w: this block has so many orders that the member is still going through them", wire.ErrBusy)

// An erasure names a block, and the revision below which it is to be erased.
type erasure struct {
	block proof.BlockID
	below proof.Revision
}

// A search is one that has taken more than one request.
type search struct {
	next    proof.Ref
	asked   time.Duration // when it last went on
	stale   bool          // what lies before next must be looked at again before a refusal
	failure error         // of an order that could not be judged, and might have allowed the erasure
}

type orderFinder struct {
	store    *store.Store
	uptime   func() time.Duration
	verify   func(*proof.Proof) (proof.Verified, error)
	budget   int
	searches *recent.Map[erasure, search]
}

func newOrderFinder(s *store.Store, uptime func() time.Duration, verify func(*proof.Proof) (proof.Verified, error)) *orderFinder {
	return &orderFinder{s, uptime, verify, searchBudget, recent.New[erasure, search](maxSearches)}
}

// allowing returns standing orders of a bid's block that allow an erasure below a revision, or none if its whole log has none.
func (f *orderFinder) allowing(rules retention.Rules, bid *proof.Bid, below proof.Revision) ([]retention.Order, error) {
	e := erasure{bid.Block(), below}
	orders, err := f.seek(rules, bid.Name, e)
	if len(orders) == 0 {
		return nil, err
	}
	// A revision that the store has lost may have cancelled them.
	if holes, err := f.store.Holes(proof.Prefix{}); err != nil || f.store.HasLostSince(e.block, below) ||
		slices.ContainsFunc(holes, func(hole proof.Ref) bool { return hole.Block == e.block && !below.After(hole.Revision) }) {
		return nil, err
	}
	return orders, nil
}

func (f *orderFinder) seek(rules retention.Rules, name string, e erasure) ([]retention.Order, error) {
	s, resumed := f.searches.Get(e)
	now := f.uptime()
	s.stale, s.asked = resumed && (s.stale || now-s.asked > searchPause), now
	for spent := 0; spent < f.budget; spent++ {
		page, next, err := f.store.OrdersOver(e.block, e.below, s.next)
		if err != nil {
			return nil, err
		}
		for _, c := range page {
			if s.next = c.Ref; !rules.HasWaited(c.Stamped) {
				continue
			} else if spent >= f.budget {
				f.searches.Put(e, s)
				return nil, errSearching
			}
			orders, cost, err := f.judge(rules, name, e.below, c)
			if spent, s.failure = spent+cost, cmp.Or(s.failure, err); len(orders) == 0 {
				continue
			}
			if s.stale = true; resumed { // the vote will ask again
				f.searches.Put(e, s)
			}
			return orders, nil
		}
		if s.next = next; next.IsZero() && !s.stale {
			f.searches.Delete(e)
			return nil, s.failure
		}
		s.stale = s.stale && !next.IsZero()
	}
	f.searches.Put(e, s)
	return nil, errSearching
}

// judge returns a revision's orders if they allow the erasure. It verifies the proof only if they seem to.
func (f *orderFinder) judge(rules retention.Rules, name string, below proof.Revision, c store.Candidate) (_ []retention.Order, cost int, _ error) {
	shown, err := f.store.Proof(c.Ref)
	if err != nil || shown.Stamp == nil {
		return nil, 1, err
	}
	orders := retention.Carried(&shown.Proposal, shown.Stamp.Anchor.Epoch.Time, c.Deleted)
	if below.After(rules.Erasable(name, orders)) {
		return nil, 1, nil
	}
	if v, err := f.verify(shown); err != nil || !v.Stamped() {
		return nil, verifyCost, err
	}
	return orders, verifyCost, nil
}
