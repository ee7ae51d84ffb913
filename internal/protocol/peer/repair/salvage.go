package repair

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// serveSalvage lists some proofs of a collection. It looks at its seats both before and after,
// since a handover may end meanwhile, and since reading is how damage is found.
func (r *Repairer) serveSalvage(m *wire.Salvage) (*wire.Salvaged, error) {
	r.votesNoted.Do(r.noteVotes)
	before := r.seatsKept()
	refs, next, err := r.Store.ScanCollection(m.Collection, m.After, wire.MaxProofs)
	page := &wire.Salvaged{Next: next}
	for _, ref := range refs {
		if p, err := r.Store.Proof(ref); err == nil {
			page.Proofs = append(page.Proofs, *p)
		} else if !core.Gone(err) {
			return nil, err
		}
	}
	after := r.seatsKept()
	page.Seats = slices.DeleteFunc(before, func(s wire.SeatKept) bool {
		return !slices.ContainsFunc(after, func(o wire.SeatKept) bool { return o.Prefix == s.Prefix && o.Term == s.Term })
	})
	page.Store = r.Store.ID()
	return page, err
}

// seatsKept returns the seats whose terms have no successor that the peer knows of, and under which it has lost nothing.
func (r *Repairer) seatsKept() (seats []wire.SeatKept) {
	holes, err := r.Store.Holes(proof.Prefix{})
	if err != nil {
		return nil
	}
	lost := append(holes, r.Store.Lost(proof.Prefix{})...)
	for _, route := range r.Seats.Routes() {
		ch := &route.Charter
		_, high := ch.Prefix.Halves() // it may have heard of only one half of a split
		first, _ := r.Seats.Standing(ch.Prefix.First())
		second, _ := r.Seats.Standing(high.First())
		damaged := slices.ContainsFunc(lost, func(ref proof.Ref) bool { return ch.Prefix.Contains(ref.Block) })
		if first.Term == ch.Term && second.Term == ch.Term && !damaged && len(seats) < wire.MaxSeatsKept {
			seats = append(seats, wire.SeatKept{Prefix: ch.Prefix, Term: ch.Term, Ready: r.Store.WasReady(ch.Prefix, ch.Term)})
		}
	}
	return seats
}

// noteVotes notes the handovers that an earlier release finished without a note, as far as the store shows them.
// A member votes only once it has finished its handover, so its vote in a proof of any collection will do.
func (r *Repairer) noteVotes() {
	for _, route := range r.Seats.Routes() {
		if ch := &route.Charter.Charter; !r.Store.ReadySince(ch.Prefix, ch.Term) && r.hasVoted(ch) {
			_ = r.Store.NoteReady(ch.Prefix, ch.Term) // without it, a move only says that it cannot be sure
		}
	}
}

// hasVoted reports whether the store has a proof for which this peer voted, with this store, under a charter.
func (r *Repairer) hasVoted(ch *proof.Charter) bool {
	seat, hash := ch.Seat(r.Self), ch.Hash()
	if seat < 0 || ch.Members[seat].Store != r.Store.ID() {
		return false
	}
	for after := (proof.Ref{}); ; {
		entries, err := r.Store.Scan(ch.Prefix, after, wire.MaxHoldings)
		if err != nil || len(entries) == 0 {
			return false
		}
		for _, e := range entries {
			if after = e.Ref; e.Revision.Term != ch.Term {
				continue
			}
			if p, err := r.Store.Proof(e.Ref); err == nil && p.Proposal.Charter == hash && p.Votes.Has(seat) {
				return true
			}
		}
	}
}
