// Package witness judges pending proposals that are not to be taken on one member's word, such as a
// revoked writer's. One may have been proven in time, or signed today and handed to a liar.
//
// Conditional writes and handovers go by the same rule. A proposal is genuine if more than f members
// vouch for it, and was never proven if enough members lack it. If neither can be shown, it is in doubt,
// and must be neither finished nor passed over.
package witness

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// An Account is what one member says that it has pending for a block, once it can vote for nothing more down there.
type Account struct {
	Seat  int
	Ready bool      // it has taken over whatever earlier terms may have proven
	Top   wire.Held // its highest, or zero if it has none
	wire.Stack
}

func (a *Account) all() []wire.Held { return append([]wire.Held{a.Top}, a.Beneath...) }

// mayOmit reports whether the member may have a proposal at a revision, and not have listed it.
func (a *Account) mayOmit(r proof.Revision) bool {
	all := a.all()
	return a.More && !r.After(all[len(all)-1].Revision)
}

// mayOmitAbove reports whether it may have such a proposal above a revision.
func (a *Account) mayOmitAbove(r proof.Revision) bool {
	all := a.all()
	return a.More && all[len(all)-1].Revision.After(r)
}

// hasAny reports whether the member lists a proposal above a revision that matches.
func (a *Account) hasAny(above proof.Revision, matches func(wire.Held) bool) bool {
	return slices.ContainsFunc(a.all(), func(p wire.Held) bool { return p.Revision.After(above) && matches(p) })
}

// Accounts are those of the members of one term, since each term may have f liars.
type Accounts []Account

func (as Accounts) where(is func(*Account) bool) (set seats.Set) {
	for i := range as {
		if is(&as[i]) {
			set.Add(as[i].Seat)
		}
	}
	return set
}

// Holders returns the members that list a proposal.
func (as Accounts) Holders(p wire.Held) seats.Set {
	return as.where(func(a *Account) bool { return slices.Contains(a.all(), p) })
}

// Witnesses returns those of its holders that vouch for it.
func (as Accounts) Witnesses(p wire.Held) seats.Set {
	return as.Holders(p) & as.where(func(a *Account) bool { return p.Revision.After(a.Unvouched) })
}

// Cleared returns the members that have nothing above a revision which may have been proven in the term or before it.
// If those are t, nothing has been, since they share an honest member with any t voters.
func (as Accounts) Cleared(above proof.Revision, term proof.Term, genesis *proof.Genesis) seats.Set {
	// One honest member that was ready speaks for all earlier terms. It need not have the very proposal
	// that they proved, but then it has a higher one. That may be of this term, if it took over late.
	spokenFor := as.where(func(a *Account) bool { return a.Ready && !a.Top.Revision.After(above) }).Len() > genesis.Faults()

	mayBeProven := func(p wire.Held) bool {
		if p.Revision.Term != term {
			return p.Revision.Term < term && !spokenFor
		}
		lackers := as.where(func(a *Account) bool { return !a.mayOmit(p.Revision) }) &^ as.Holders(p)
		return lackers.Len() < genesis.Threshold
	}
	return as.where(func(a *Account) bool { return !a.mayOmitAbove(above) && !a.hasAny(above, mayBeProven) })
}
