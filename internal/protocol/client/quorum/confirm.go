package quorum

import (
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Confirm returns nil if no member has anything above a revision, which may be zero, and t then acknowledge it. It signs no proposal,
// but it does not finish one either: whatever is on top is ErrConflict, and is left to the write that the caller then makes.
func (c *Client) Confirm(link rpc.Link, q Write, revision proof.Revision) error {
	q.Change.Conditional, q.IfUnwritten, q.onlyFinishes, q.confirms, q.AcrossGap = true, true, true, &revision, true
	_, err := c.Write(link, q)
	return err
}

// confirm judges the highest item that a reservation has shown.
func (w *write) confirm(top item, gap bool) (proof.Verified, error) {
	w.noteMissed(w.promised, time.Time{})
	switch {
	case gap:
		return proof.Verified{}, w.withGap(fmt.Errorf("%w: lost terms may have held something newer", ErrConflict), gap)
	case top.isPending() || top.revision() != *w.confirms:
		return proof.Verified{}, fmt.Errorf("%w: revision %v has been begun", ErrConflict, top.revision())
	case w.lacksMemberOf(top.proven):
		return proof.Verified{}, fmt.Errorf("%w: a member has left since revision %v, and may come back with a write that was cut short", ErrConflict, top.revision())
	case !w.unanimous && w.yielded < maxYields && !w.hasMissedMember():
		w.yielded++
		return proof.Verified{}, errUnderWay
	case !w.unanimous:
		w.noteMissed(^w.promised, w.link.Now())
		return proof.Verified{}, fmt.Errorf("%w: some member has not answered, and may have a write that was cut short", ErrConflict)
	case top.proposal == nil:
		return proof.Verified{}, nil
	}
	return w.finish(top, nil)
}

// lacksMemberOf reports whether some member of a revision's term has no seat now. A handover can do without what it had pending.
func (w *write) lacksMemberOf(v proof.Verified) bool {
	return !v.IsZero() && slices.ContainsFunc(v.Proof().Charter.Members, func(m proof.Member) bool { return w.route.Charter.Seat(m.ID) < 0 })
}

// confirmSetbacks makes a confirmation wait about a second and a half in all for a silent member, as a home's reads do.
const confirmSetbacks = 3

// promisesWanted returns how many promises are worth waiting for. A write with a single vote can still be
// finished, and a confirmation leaves nothing behind that would prevent it. So that needs every member's.
func (w *write) promisesWanted() int {
	if w.confirms == nil {
		return w.genesis.Threshold
	}
	if !w.hasMissedMember() {
		w.setbacks = max(w.setbacks, confirmSetbacks)
	}
	return len(w.route.Addrs)
}

// hasMissedMember reports whether an earlier confirmation has given up on a member that has not been heard from since.
// That member is still asked and still needed, but is not waited for again, since the caller's write would be quicker.
func (w *write) hasMissedMember() bool {
	for _, m := range w.route.Charter.Members {
		if peer := w.peers.Get(m.ID); peer.MissedAt.After(peer.HeardAt) {
			return true
		}
	}
	return false
}

// noteMissed sets when some members were given up on, which is zero if they have answered.
func (w *write) noteMissed(members seats.Set, at time.Time) {
	for seat, m := range w.route.Charter.Members {
		if members.Has(seat) {
			w.peers.Note(m.ID, func(p *flow.Peer) { p.MissedAt = at })
		}
	}
}
