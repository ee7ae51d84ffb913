package repair

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// serveSalvage lists some proofs of a collection. It looks at its seats both before and after,
// since a handover may end meanwhile, and since reading is how damage is found.
func (r *Repairer) serveSalvage(m *wire.Salvage) (*wire.Salvaged, error) {
	before := r.seatsKept()
	refs, next, err := r.cfg.Store.ScanCollection(m.Collection, m.After, wire.MaxProofs)
	page := &wire.Salvaged{Next: next}
	for _, ref := range refs {
		if p, err := r.cfg.Store.Proof(ref); err == nil {
			page.Proofs = append(page.Proofs, *p)
		} else if !gone(err) {
			return nil, err
		}
	}
	after := r.seatsKept()
	page.Seats = slices.DeleteFunc(before, func(s wire.SeatKept) bool {
		return !slices.ContainsFunc(after, func(o wire.SeatKept) bool { return o.Prefix == s.Prefix && o.Term == s.Term })
	})
	page.Store = r.cfg.Store.ID()
	return page, err
}

// seatsKept returns the seats whose terms have no successor that the peer knows of, and under which it has lost nothing.
func (r *Repairer) seatsKept() (seats []wire.SeatKept) {
	holes, err := r.cfg.Store.Holes(proof.Prefix{})
	if err != nil {
		return nil
	}
	lost := append(holes, r.cfg.Store.Lost(proof.Prefix{})...)
	for _, route := range r.cfg.Seats.Routes() {
		ch := &route.Charter
		_, high := ch.Prefix.Halves() // it may have heard of only one half of a split
		first, _ := r.cfg.Seats.Standing(ch.Prefix.First())
		second, _ := r.cfg.Seats.Standing(high.First())
		damaged := slices.ContainsFunc(lost, func(ref proof.Ref) bool { return ch.Prefix.Contains(ref.Block) })
		if first.Term == ch.Term && second.Term == ch.Term && !damaged && len(seats) < wire.MaxSeatsKept {
			seats = append(seats, wire.SeatKept{Prefix: ch.Prefix, Term: ch.Term, Ready: r.cfg.Store.WasReady(ch.Prefix, ch.Term)})
		}
	}
	return seats
}
