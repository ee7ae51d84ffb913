package cohort

import (
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// This file lets the search for a gap's missing members add up over time, so that they need not all run at once.
// A member notes in its store whom it has merged, and members that have merged enough pass that on.

func mergedNote(prefix proof.Prefix) string { return "merged/" + prefix.String() }

// A search is what such a note says.
type search struct {
	store proof.StoreID
	term  proof.Term // that the member was taking over
	past  []searched
}

// A searched is the members of one term of whom the store has all that counted.
type searched struct {
	charter proof.Hash
	merged  seats.Set
}

func (s *search) Code(c *codec.Coder) {
	s.store.Code(c)
	codec.Uint(c, &s.term)
	codec.ListFunc(c, &s.past, 2*record.MaxPast, func(p *searched) {
		p.charter.Code(c)
		codec.Uint(c, &p.merged)
	})
}

// recall takes up what earlier handovers have merged of the missing terms, unless the store may have lost or dropped any of that.
func (h *handover) recall() {
	var s search
	ch := &h.route.Charter
	note, _ := h.Store.Note(mergedNote(ch.Prefix)) // without it, they are only merged again
	if codec.Decode(note, &s) != nil || s.store != h.storeID() || len(h.lost) > 0 || h.Store.DroppedSince(ch.Prefix, s.term) {
		return
	}
	if holes, err := h.Store.Holes(ch.Prefix); err != nil || len(holes) > 0 {
		return
	}
	for _, p := range h.past {
		if i := slices.IndexFunc(s.past, func(e searched) bool { return e.charter == p.hash }); i >= 0 {
			if p.noted = s.past[i].merged; p.inGap {
				p.recalled = p.noted
			}
		}
	}
}

// storeID returns the id under which the handover began.
func (h *handover) storeID() proof.StoreID {
	return h.route.Charter.Members[h.route.Charter.Seat(h.ID)].Store
}

// remember notes whom the member has merged, if there is a gap or one may open.
// That needs no sync, since the note follows what was merged into the log.
func (h *handover) remember() {
	ch, failed := &h.route.Charter, 0
	for _, s := range h.sources {
		if s.failures > 0 {
			failed++
		}
	}
	if !ch.Incomplete() && failed <= h.genesis.CohortSize-h.genesis.Threshold {
		return
	}
	s, news := search{store: h.storeID(), term: ch.Term}, false
	for _, p := range h.past {
		all := p.noted | h.mergedInFull(p)
		s.past, news, p.noted = append(s.past, searched{p.hash, all}), news || all != p.noted, all
	}
	if news {
		_ = h.Store.SetNote(mergedNote(ch.Prefix), codec.Encode(&s)) // a full disk holds up no term
	}
}

// mergedInFull returns the members of p that have closed it with the stores that it names, and have been merged with no doubt left.
func (h *handover) mergedInFull(p *pastTerm) (members seats.Set) {
	for seat, s := range p.sources {
		sound := s.store == p.request.Old.Members[seat].Store && (s.ID != h.ID || len(h.lost) == 0)
		if p.closed[seat] != nil && s.state == merged && len(s.doubts) == 0 && sound {
			members.Add(seat)
		}
	}
	return members
}

// hasFilledGap reports whether p is a term since the gap opened, of which more members than can
// be lying had found all that was missing. We have merged those, so we have it too.
func (h *handover) hasFilledGap(p *pastTerm) bool {
	if ch := &h.route.Charter; !ch.Incomplete() || p.request.Old.Gap != ch.Gap {
		return false
	}
	whole, members := 0, h.mergedInFull(p)
	for seat, closed := range p.closed {
		if members.Has(seat) && closed.Ready {
			whole++
		}
	}
	return whole > h.genesis.Faults()
}
