// Package retention says which orders stand in a block's history, and what they allow to be erased.
//
// An order is a revision: a tombstone, or one that hides older revisions. It erases nothing. Only a later revision with
// KeepFrom does, and members vote for that only once the order has stood for the collection's retention. The wait is counted
// from the order's stamp, which no writer can backdate, in the time for which the ledger has run. Members and clients go by the same rules, which are here.
//
// See journal/retention.md.
package retention

import (
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// An Order asks for a block's older revisions to be erased once the retention has passed.
type Order struct {
	Revision proof.Revision // that carries it
	Below    proof.Revision // all before this one are to go
	Hides    bool           // readers pass over them meanwhile; a plain delete leaves them in the log
	Writer   proof.Key
	Stamped  proof.Time // zero until it has a stamp that is vouched for
	Disowned bool       // its write's id begins with [DisownedMark]
}

// DisownedMark begins the write id of an order that its writer only passes on, as an import does with another key's. Such an order is void.
// One random id in four billion begins so too. That order is listed as void, and can be given again.
const DisownedMark = "void"

// IsDisowned reports whether a write's id begins with [DisownedMark].
func IsDisowned(id proof.WriteID) bool { return string(id[:len(DisownedMark)]) == DisownedMark }

// Standing returns, newest first, the orders that have not been cancelled. A delete also ends when its block is written again.
// The history is newest first. It may leave out plain revisions, other than those down to the newest that is no tombstone.
func Standing(history []proof.Verified) (orders []Order) {
	deleted := true
	for _, v := range history {
		p := &v.Proof().Proposal
		var stamped proof.Time
		if v.Stamped() {
			stamped = v.Proof().Stamp.Anchor.Epoch.Time
		}
		deleted = deleted && p.Deleted
		orders = append(orders, Carried(p, stamped, deleted)...)
		if p.Cancels {
			break
		}
	}
	return orders
}

// Carried returns the orders in one revision that has not been cancelled. Deleted says that it and all above it are tombstones.
func Carried(p *proof.Proposal, stamped proof.Time, deleted bool) (orders []Order) {
	o := Order{Revision: p.Revision, Writer: p.Writer(), Stamped: stamped, Disowned: IsDisowned(p.ID)}
	if deleted && p.OrdersDelete() {
		o.Below = p.Revision.Next()
		orders = append(orders, o)
	}
	if !p.HideBelow.IsZero() {
		o.Below, o.Hides = p.HideBelow, true
		orders = append(orders, o)
	}
	return orders
}

// HiddenBelow returns the oldest revision that some orders leave readers to see, or zero if they hide none.
func HiddenBelow(orders []Order) proof.Revision {
	return Reach(orders, func(o Order) bool { return o.Hides })
}

// Reach returns the highest Below of the orders that count, or zero if none does.
func Reach(orders []Order, counts func(Order) bool) (below proof.Revision) {
	for _, o := range orders {
		if o.Below.After(below) && counts(o) {
			below = o.Below
		}
	}
	return below
}

// Rules are those of one collection at one date.
type Rules struct {
	Entry  *record.Collection
	Timing *proof.Timing
	Date   proof.Time

	// Leaps are for a client, whose Date is its own clock's. A member's Date has them taken out already.
	Leaps record.Leaps
	// Lead is for a client too: how far the ledger's date is known to be ahead of its clock, as after clocks that were fast have been put right.
	Lead proof.Time
	// PutOff is set for a member below level 8, where the ledger cannot show how long an order has stood. No order is then due.
	PutOff bool
}

// Period returns the collection's retention.
func (r Rules) Period() proof.Duration { return r.Entry.Retention.Under(r.Timing) }

// Void reports whether an order's writer could no longer give it, gave it by an earlier grant, or has disowned it. Nothing is erased by such an order,
// so to replace a stolen key stops all that the thief has ordered, even what nobody has found.
func (r Rules) Void(name string, o Order) bool {
	scope, writes := r.Entry.ScopeOf(o.Writer, r.Date)
	return o.Disowned || !writes || o.Stamped != 0 && o.Stamped < r.Entry.GrantedAt(o.Writer) || o.Hides && !scope.Prunes || !r.covers(scope, name, &proof.Change{Deleted: true})
}

// covers is [record.Scope.Covers], which from level 8 extends to what S3 keeps for the objects under the prefix.
func (r Rules) covers(scope record.Scope, name string, change *proof.Change) bool {
	return scope.Covers(name, change) || !r.PutOff && shelf.Grants(scope.Prefix, name)
}

// Given returns the latest time at which an order can have been stamped, or the present if it has no stamp yet.
func (r Rules) Given(o Order) proof.Time {
	if o.Stamped == 0 {
		return r.Date
	}
	return r.Leaps.Latest(o.Stamped)
}

// Due returns when an order will have waited long enough, or false if its wait has not begun. An outage of the stewards is no part of a wait.
func (r Rules) Due(o Order) (proof.Time, bool) {
	return r.Leaps.Latest(r.Leaps.After(o.Stamped, r.Period())) - r.Lead, o.Stamped != 0
}

// ForClient returns the rules at a time by a client's own clock. The stewards have told of the leaps.
func ForClient(entry *record.Collection, timing *proof.Timing, now proof.Time, told *wire.Leaps) Rules {
	if entry.RecoveryFrom != 0 && told.Level >= record.Level8 { // it waits until the ledger says otherwise, whatever this clock shows
		entry = new(*entry)
		entry.RecoveryFrom = max(told.Leaps.Latest(entry.RecoveryDue(timing, told.Leaps)), now.Add(timing.Heartbeat))
	}
	return Rules{Entry: entry, Timing: timing, Date: now, Leaps: told.Leaps, Lead: max(told.Date-now, 0)}
}

// Exempt reports whether a key may erase without an order, and without a wait.
func (r Rules) Exempt(writer proof.Key) bool {
	return r.Period() == 0 || r.Entry.Recovers(writer, r.Date)
}

// Erasable returns the revision below which a block's orders allow it to be erased now.
func (r Rules) Erasable(name string, orders []Order) proof.Revision {
	return Reach(orders, func(o Order) bool { return r.HasWaited(o.Stamped) && !r.Void(name, o) })
}

// HasWaited reports whether an order with some stamp, or with none, has stood for the retention.
func (r Rules) HasWaited(stamped proof.Time) bool {
	due, dated := r.Due(Order{Stamped: stamped})
	return r.Period() == 0 || dated && due <= r.Date && !r.PutOff
}

// Check says why a member may not vote for a change by a writer of the collection. It calls standing only for one that erases.
func (r Rules) Check(bid *proof.Bid, change *proof.Change, standing func() ([]Order, error)) error {
	switch scope, _ := r.Entry.ScopeOf(bid.Writer(), r.Date); {
	case !r.covers(scope, bid.Name, change):
		return fmt.Errorf("%w: this key's grant is only for names that begin with %q", wire.ErrForbidden, scope.Prefix)
	case change == nil || !change.IsOrder():
		return nil
	case !scope.Prunes:
		return fmt.Errorf("%w: this key's grant has no right to prune", wire.ErrForbidden)
	case change.KeepFrom.IsZero() || r.Exempt(bid.Writer()):
		return nil
	case r.PutOff:
		return fmt.Errorf(`%w: no order is carried out until the stewards have run "lanternpost raise-level 8"`, wire.ErrRetained)
	}
	orders, err := standing()
	if err == nil && change.KeepFrom.After(r.Erasable(bid.Name, orders)) {
		err = fmt.Errorf("%w: no order to erase the revisions before %v has stood for %v", wire.ErrRetained, change.KeepFrom, time.Duration(r.Period()))
	}
	return err
}
