package ledger

import (
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Horizon returns the oldest term whose proofs of a block may still be stamped.
func (s *State) Horizon(block proof.BlockID) proof.Term { return s.horizons.Of(block) }

// dated closes old terms to stamps, once t of a cohort's members need them no longer. No clock has a part in that.
//
// A report stays with its seat from term to term, so members that keep restarting cannot keep a term open.
func (s *State) dated(id proof.Key, b *record.Dated) (change, error) {
	if _, err := s.admitted(id); err != nil {
		return nil, err
	}
	isNews := func(d record.DatedSeat) bool {
		c := s.cohorts[d.Prefix]
		if c == nil || c.charter.Seat(id) < 0 || d.Before > c.charter.Term {
			return false
		}
		return d.Before > max(c.seats[c.charter.Seat(id)].dated, s.horizons.Highest(d.Prefix))
	}
	if !slices.ContainsFunc(b.Seats, isNews) {
		return nil, ErrStale
	}
	return func() {
		for _, d := range b.Seats {
			if c := s.cohorts[d.Prefix]; isNews(d) {
				c.seats[c.charter.Seat(id)].dated = d.Before
				s.horizons = s.horizons.Raise(d.Prefix, c.datedBy(s.genesis.Threshold))
			}
		}
	}, nil
}

// datedBy returns the latest term that so many members have reported.
func (c *cohort) datedBy(members int) proof.Term {
	terms := make([]proof.Term, len(c.seats))
	for i, st := range c.seats {
		terms[i] = st.dated
	}
	slices.Sort(terms)
	return terms[len(terms)-members]
}

// forgetDated is for a merge, since what the members have reported was of one half alone.
func (c *cohort) forgetDated() {
	for i := range c.seats {
		c.seats[i].dated = 0
	}
}

// horizonsOf returns the horizons of the two halves of a cohort, which differ for a while after a merge.
func (s *State) horizonsOf(c *cohort) [2]proof.Term {
	low, high := c.prefix().Halves()
	return [2]proof.Term{s.horizons.Highest(low), s.horizons.Highest(high)}
}

// renewCharters has every cohort looked at, so that each gets a new charter if it needs one.
func (s *State) renewCharters() {
	for c := range s.within(proof.Prefix{}) {
		s.wake(c)
	}
}

func (im *image) codeHorizons(c *codec.Coder) {
	im.horizons.Code(c)
	for _, co := range im.seated {
		for i := range co.seats {
			codec.Uint(c, &co.seats[i].dated)
		}
	}
}
