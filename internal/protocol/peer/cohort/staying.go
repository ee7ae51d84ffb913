package cohort

import (
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A member that keeps its seat from one term to the next goes on vouching to readers while it takes over.
//
// Any t members who vouch include more than f honest ones. If one of those is ready, it has all that counted in earlier
// terms. If none is, they have all sat in every term since one was, so one of them is among the t for whatever counted
// there. Later terms fence them as they fence the open: by closing the term, or by outlasting the leases on their voting keys.
// model/handovers.pml checks that, and journal/confirming.md has the cases.

// stay notes whether the member keeps its seat from old to next, which supersedes it. It needs m.mu.
// Splits, merges and changes to a gap are rare, so they are left to the handover.
func (m *Member) stay(old, next *term) {
	from, to := &old.route.Charter.Charter, &next.route.Charter.Charter
	follows := to.Previous == old.hash && to.Prefix == from.Prefix && to.Gap == from.Gap
	if follows && (old.ready || old.stayed) && m.Named(from) && m.Named(to) {
		next.stayed, next.formerLease = true, max(old.leaseEnd, old.formerLease)
	}
}

// ReadersStanding is [Member.Standing], but says whether the member has stayed.
func (m *Member) ReadersStanding(block proof.BlockID) wire.Standing {
	m.mu.RLock()
	defer m.mu.RUnlock()
	t := m.newest(block)
	if t == nil {
		return wire.Standing{}
	}
	ch, open := &t.route.Charter.Charter, m.isOpen(t)
	stayed := !open && t.stayed && !t.closed && !m.stopped && m.Uptime() < max(t.leaseEnd, t.formerLease) && m.Named(ch)
	return wire.Standing{Term: ch.Term, Open: open, Stayed: stayed}
}
