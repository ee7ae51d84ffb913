package quorum

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/seats"
	"lanternpost.org/lanternpost/proof"
)

// This file is what a conditional write makes of a revoked writer's pending proposals. Such a proposal may
// have been proven in time, or signed today and handed to a liar. A handover goes by the same rule, in cohort/revoked.go.

// promises is what members have shown in answer to one reservation.
type promises struct {
	term     proof.Term
	faults   int
	plain    []item
	doubtful []item // a revoked writer's, or one that there is no room to finish
}

// doubts reports whether the write would rather do without a member that shows an item.
func (w *write) doubts(it item) bool {
	return it.isPending() && (slices.Contains(w.revoked, it.proposal.Writer()) || slices.Contains(w.unaffordable, it.proposal.ID))
}

func (ps *promises) add(it item, doubtful bool) {
	if doubtful {
		ps.doubtful = append(ps.doubtful, it)
	} else {
		ps.plain = append(ps.plain, it)
	}
}

// counted returns the items that count, if a doubtful one takes so many witnesses.
func (ps *promises) counted(witnesses int) []item {
	counted := slices.Clone(ps.plain)
	var older []item
	for _, it := range ps.doubtful {
		switch {
		case ps.witnesses(it).Len() >= witnesses:
			counted = append(counted, it)
		case it.revision().Term < ps.term:
			older = append(older, it.withoutPending())
		}
	}
	// Every honest member of an open term has taken over whatever an earlier term may have proven.
	// So one honest promise speaks for all of those, and the others need only speak for this term.
	if seatsOf(counted).Len() > ps.faults {
		counted = append(counted, older...)
	}
	return counted
}

func (ps *promises) witnesses(of item) (witnesses seats.Set) {
	hash := of.proposal.Hash()
	for _, it := range ps.doubtful {
		if it.proposal.Hash() == hash {
			witnesses.Add(it.seat)
		}
	}
	return witnesses
}

// lastResort returns at least t items, for which it asks as many witnesses as it can.
func (ps *promises) lastResort(t int) (counted []item) {
	for witnesses := ps.faults; len(counted) < t && witnesses >= 0; witnesses-- {
		counted = ps.counted(witnesses)
	}
	return counted
}

func (it item) withoutPending() item {
	if it.beneath.IsZero() {
		return item{seat: it.seat}
	}
	return item{proposal: &it.beneath.Proof().Proposal, proven: it.beneath, seat: it.seat}
}

func seatsOf(items []item) (set seats.Set) {
	for _, it := range items {
		set.Add(it.seat)
	}
	return set
}

// standoffWait is how long members that have not promised get to settle a standoff. It leaves the write time to finish.
const standoffWait = 4 * time.Second

// isStandoff reports whether t promises cannot be had without doubtful ones, since so many members show
// those that one of them is honest. The members who have yet to promise could still bear out the honest one's.
func (w *write) isStandoff(ps *promises) bool {
	n, t, heard := w.genesis.CohortSize, w.genesis.Threshold, len(ps.plain)+len(ps.doubtful)
	if setAside := heard - len(ps.counted(ps.faults+1)); setAside <= n-t {
		return false
	}
	if w.standoff.IsZero() {
		w.standoff = w.link.Now()
	}
	w.setbacks++
	return heard == n || heard >= t && w.link.Now().Sub(w.standoff) >= standoffWait
}
