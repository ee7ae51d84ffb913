package ledger

import (
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A spill stands for the losses under one prefix that have had to make way in the ledger before they ended. Their members
// still have the proofs, and hand them on. So they can name those losses, and can tell when none is left. It came with level 5.
type spill struct {
	prefix       proof.Prefix
	count        uint64     // of the times that a loss has made way; members who restart file some again
	confirmedAt  proof.Term // of the latest of them
	last         proof.Time // when the last made way
	acknowledged bool
	enders       []proof.Key // members who have said since then that they lack nothing
}

// spills are kept oldest first. No two have one prefix.
type spills []*spill

// maxSpills is more than there can be cohorts.
const maxSpills = 1 << 24

// spill takes over an open loss that makes way.
func (s *State) spill(victim *filing) {
	sp := s.spills.of(s.cohortOf(victim.Ref.Block).prefix())
	sp.count++
	sp.confirmedAt, sp.last, sp.enders = max(sp.confirmedAt, victim.confirmedAt), s.Date(), nil
	sp.acknowledged = sp.acknowledged && victim.Acknowledged
}

// of returns the spill of a prefix, which it adds if there is none.
func (l *spills) of(prefix proof.Prefix) *spill {
	if i := slices.IndexFunc(*l, func(sp *spill) bool { return sp.prefix == prefix }); i >= 0 {
		return (*l)[i]
	}
	*l = append(*l, &spill{prefix: prefix, acknowledged: true})
	return (*l)[len(*l)-1]
}

// narrow halves the spills from before a cohort was split off, until none is wider than it. Either half may have all the losses.
func (l *spills) narrow(cohort proof.Prefix) {
	for {
		i := slices.IndexFunc(*l, func(sp *spill) bool { return sp.prefix != cohort && sp.prefix.Covers(cohort) })
		if i < 0 {
			return
		}
		wide := (*l)[i]
		*l = slices.Delete(*l, i, i+1)
		low, high := wide.prefix.Halves()
		for _, half := range []*spill{l.of(low), l.of(high)} {
			half.count, half.confirmedAt, half.last = half.count+wide.count, max(half.confirmedAt, wide.confirmedAt), max(half.last, wide.last)
			half.acknowledged, half.enders = half.acknowledged && wide.acknowledged, nil
		}
	}
}

// endLosses drops a cohort's spills once t members lack nothing. Fewer will not do, since a member may never have had a revision's proof.
func (s *State) endLosses(sender proof.Key, b *record.LossesEnded) (change, error) {
	if _, err := s.admitted(sender); err != nil {
		return nil, err
	}
	c := s.cohortOf(b.Prefix.First())
	if c == nil || c.prefix() != b.Prefix || c.charter.Seat(sender) < 0 {
		return nil, fmt.Errorf("%w: it is not seated for %v", ErrSender, b.Prefix)
	}
	// A word from before a loss was confirmed may be a replay, and a gap since then may have taken the proofs.
	news := func(sp *spill) bool {
		return sp.prefix.Overlaps(b.Prefix) && !slices.Contains(sp.enders, sender) && max(c.charter.Gap.To, 1) <= sp.confirmedAt && sp.confirmedAt <= b.Epoch
	}
	if !slices.ContainsFunc(s.spills, news) {
		return nil, ErrStale
	} else if b.Named != record.NamedLosses(s.UnresolvedLosses(), b.Prefix) {
		return nil, errOvertaken
	}
	return func() {
		s.spills.narrow(b.Prefix)
		s.spills = slices.DeleteFunc(s.spills, func(sp *spill) bool {
			if !news(sp) {
				return false
			}
			sp.enders = append(slices.DeleteFunc(sp.enders, func(id proof.Key) bool { return c.charter.Seat(id) < 0 }), sender)
			return len(sp.enders) >= s.genesis.Threshold
		})
	}, nil
}

// filed lists the spills as findings, with those that bear on the verdict first.
func (l spills) filed() (list []record.Filed) {
	for _, acknowledged := range []bool{false, true} {
		for _, sp := range l {
			if f := findings.LossesUnder(sp.prefix); sp.acknowledged == acknowledged {
				f.Count, f.Last = sp.count, sp.last
				list = append(list, record.Filed{Finding: f, Confirmed: true, Acknowledged: acknowledged})
			}
		}
	}
	return list
}

func (l *spills) Code(c *codec.Coder) { codePointers(c, (*[]*spill)(l), maxSpills) }

func (sp *spill) Code(c *codec.Coder) {
	sp.prefix.Code(c)
	codec.Uint(c, &sp.count)
	codec.Uint(c, &sp.confirmedAt)
	codec.Uint(c, &sp.last)
	c.Bool(&sp.acknowledged)
	codec.List(c, &sp.enders, proof.MaxSigners)
}
