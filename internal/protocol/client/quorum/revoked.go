package quorum

import (
	"errors"
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/client/witness"
	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is what a conditional write makes of the pending proposals that it
// will not finish on one member's word. Package witness has the rule.

// promises is what members have shown in answer to one reservation.
type promises struct {
	term     proof.Term
	gap      proof.Gap
	items    []item
	accounts witness.Accounts
}

func (ps *promises) add(seat int, it item, stack wire.Stack) {
	account := witness.Account{Seat: seat, Ready: true} // only an open term promises
	if it.isPending() {
		account.Top, account.Stack = wire.HeldOf(it.proposal), stack
	}
	ps.items, ps.accounts = append(ps.items, it), append(ps.accounts, account)
}

// isRevoked reports whether an item is a pending proposal that could have been signed after a revocation.
func (w *write) isRevoked(it item) bool {
	return it.isPending() && slices.Contains(w.revoked, it.proposal.Writer())
}

// doubts reports whether the write would rather do without an item. Once it has found
// no room to finish one, that goes for all, since a writer can give liars a new one each time.
func (w *write) doubts(it item) bool {
	return w.isRevoked(it) || w.noRoom && it.isPending() && it.proposal.Change != w.Change
}

// highest returns the highest item that is beyond doubt, and the members who have nothing above it that may have been proven.
func (w *write) highest(ps *promises, doubts func(item) bool) (top item, cleared seats.Set) {
	for _, it := range ps.items {
		if doubts(it) && ps.accounts.Witnesses(wire.HeldOf(it.proposal)).Len() <= w.genesis.Faults() {
			it = it.withoutPending()
		}
		if w.prefers(it, top) {
			top = it
		}
	}
	above := top.revision()
	if ps.gap.Hides(above) { // what was pending in a gap does not count
		above = proof.Revision{Term: ps.gap.To - 1, Seq: math.MaxUint64}
	}
	return top, ps.accounts.Cleared(above, ps.term, w.genesis)
}

func (it item) withoutPending() item {
	if it.beneath.IsZero() {
		return item{}
	}
	return item{proposal: &it.beneath.Proof().Proposal, proven: it.beneath}
}

// standoffWait is how long members that have not promised get to settle a standoff. It leaves the write time to finish.
// With standoffSetbacks a single round waits that long, so that a far member's answer is not given up on again and again.
const (
	standoffSetbacks = 7
	standoffWait     = minPatience << standoffSetbacks
)

var errInDoubt = errors.New("a revoked writer's unfinished write to the block may be genuine or forged, so no condition can be judged; " +
	"try again when all members are up, or write the block once without a condition")

// endStandoff is for a round that has failed. If that was for doubts alone, and the members who
// could settle those have had their time, it returns what to go by, or why there is nothing.
func (w *write) endStandoff(ps *promises, failure error) (item, error) {
	n, t, heard := w.genesis.CohortSize, w.genesis.Threshold, len(ps.items)
	_, cleared := w.highest(ps, w.doubts)
	hopeless := heard-cleared.Len() > n-t
	if hopeless { // which the round takes for no reason to wait longer next time
		w.setbacks++
	}
	if heard < t || cleared.Len() == heard {
		return item{}, failure
	}
	if w.standoff.IsZero() {
		w.standoff, w.setbacks = w.link.Now(), max(w.setbacks, standoffSetbacks)
	}
	waited := w.link.Now().Sub(w.standoff) >= standoffWait
	switch top, but := w.highest(ps, w.isRevoked); {
	case but.Len() < t && waited:
		return item{}, errInDoubt
	case but.Len() >= t && hopeless && (waited || heard == n):
		return top, nil // it lacks only room, and may have enough holders to be finished without
	}
	return item{}, failure
}
