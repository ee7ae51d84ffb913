package survey

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A freeze counts only as a salvage shows it, so it rests on the same t members of each cohort as the lists do.
//
// Anybody can keep a signed thaw, and show it later. Two rules keep that from undoing a later freeze: a thaw is signed only
// over a freeze that t members of each cohort have, and a freeze is always signed above the thaw of the highest that t members show.
// See journal/freezing.md.

// A freezeState is what a salvage has found out about a collection's freeze.
type freezeState struct {
	routes []*quorum.Route
	latest wire.Freeze // the highest that any peer has shown
	firm   uint64      // t members of every cohort were frozen, by this serial or a higher one, before they began their lists
}

// frozen returns the state of the freeze, and why the collection may still be written. Unfound are the cohorts that have no route.
func (inv *inventory) frozen(unfound []Doubt) (state freezeState, writable error) {
	g := inv.verifier.Genesis()
	state = freezeState{routes: inv.routes, firm: math.MaxUint64}
	for _, l := range inv.all {
		if l.freeze.Collection != inv.collection || !l.freeze.IsGenuine(g.Network) {
			l.freeze = wire.Freeze{}
		} else if l.freeze.Serial > state.latest.Serial {
			state.latest = l.freeze
		}
	}
	for _, route := range inv.routes {
		var serials []uint64
		for _, member := range route.Charter.Members {
			l := inv.listers[member.ID]
			if kept, _ := l.vouches(&route.Charter.Charter, member); kept && l.freeze.Frozen() {
				serials = append(serials, l.freeze.Serial)
			}
		}
		if state.firm = min(state.firm, attested(serials, g.Threshold-1)); state.firm == 0 && writable == nil {
			writable = fmt.Errorf("%d members of the cohort %v show that it is frozen, and %d must", len(serials), route.Charter.Prefix, g.Threshold)
		}
	}
	if len(unfound) > 0 {
		writable = fmt.Errorf("the cohort %v was not found", unfound[0].Cohort)
	}
	if !state.latest.Frozen() {
		writable = errors.New("the collection is not frozen")
	}
	return state, writable
}

// Freeze has the members of every cohort refuse all further writes to the owner's collection, and then lists it again.
// Listed is a salvage of it from this network. If Freeze fails, some cohorts may be frozen and others not.
func (s Surveyor) Freeze(link rpc.Link, owner proof.Secret, listed *Salvage) (*Salvage, error) {
	serial := uint64(math.MaxUint64)
	if latest := listed.freeze.latest.Serial; latest < math.MaxUint64 {
		serial = (latest + 1) | 1
	}
	return s.freezeWith(link, wire.NewFreeze(s.Verifier.Genesis().Network, owner, serial), listed)
}

func (s Surveyor) freezeWith(link rpc.Link, f wire.Freeze, listed *Salvage) (*Salvage, error) {
	if _, err := s.spread(link, f, listed); err != nil {
		return nil, err
	}
	now, err := s.Salvage(link, f.Collection)
	switch {
	case err != nil:
		return nil, err
	case now.Writable != nil:
		return nil, fmt.Errorf("%w: %v", quorum.ErrRefused, now.Writable)
	case now.freeze.firm < f.Serial:
		return nil, fmt.Errorf("%w: too few members of some cohort show the freeze that they were sent", quorum.ErrRefused)
	}
	return now, nil
}

// Thaw lets the owner's collection be written again. It returns the members that have not confirmed that, who find out at their next handover.
func (s Surveyor) Thaw(link rpc.Link, owner proof.Secret) (unheard []proof.Key, _ error) {
	listed, err := s.Salvage(link, owner.Key())
	if err != nil {
		return nil, err
	} else if len(listed.Unsure) > 0 {
		return nil, fmt.Errorf("%w: the cohort %v cannot show how it stands: %v", quorum.ErrRefused, listed.Unsure[0].Cohort, listed.Unsure[0].Reason)
	}
	f := listed.freeze.latest
	switch {
	case f.Serial == 0:
		return nil, nil
	case f.Serial == math.MaxUint64:
		return nil, fmt.Errorf("%w: somebody with this key has frozen it for good; the recovery key can replace the owner, which ends that", wire.ErrForbidden)
	case !f.Frozen(): // an earlier thaw may have reached only some
		return s.spread(link, f, listed)
	case listed.Writable != nil || listed.freeze.firm < f.Serial:
		if listed, err = s.freezeWith(link, f, listed); err != nil {
			return nil, err
		}
	}
	return s.spread(link, wire.NewFreeze(s.Verifier.Genesis().Network, owner, f.Serial+1), listed)
}

// spread sends a freeze to all members of a salvage's cohorts. It returns those that have not stored it, and fails if that leaves a cohort with fewer than t.
func (s Surveyor) spread(link rpc.Link, f wire.Freeze, listed *Salvage) (unheard []proof.Key, _ error) {
	request := &wire.SetFreeze{Freeze: f}
	for _, history := range listed.Blocks { // the latest is the least likely to need a bridge
		if p := history[len(history)-1].Proof(); request.Sample == nil || p.Charter.Term > request.Sample.Charter.Term {
			request.Sample = p
		}
	}
	failures, left := make(map[proof.Key]error), members(listed.freeze.routes, nil)
	for try := 0; try < pageTries && len(left) > 0; try++ {
		if try > 0 {
			(&poller{link: link}).runFor(reviewEvery)
		}
		poll(link, left, new(*request), func(a rpc.Answer) { _, failures[a.From.ID] = rpc.As[*wire.Done](a) })
		if link.Err() != nil {
			return nil, link.Err()
		}
		left = slices.DeleteFunc(left, func(c proof.Contact) bool { return failures[c.ID] == nil })
		if s.shortfall(listed.freeze.routes, failures) == nil {
			break
		}
	}
	for _, c := range left {
		unheard = append(unheard, c.ID)
	}
	return unheard, s.shortfall(listed.freeze.routes, failures)
}

// shortfall names the first cohort in which fewer than t members are without a failure.
func (s Surveyor) shortfall(routes []*quorum.Route, failures map[proof.Key]error) error {
	for _, route := range routes {
		var faults []string
		for _, member := range route.Charter.Members {
			if err := failures[member.ID]; err != nil {
				faults = append(faults, fmt.Sprintf("%s: %v", member.ID.Short(), err))
			}
		}
		if len(route.Charter.Members)-len(faults) < s.Verifier.Genesis().Threshold {
			return fmt.Errorf("%w: too few members of the cohort %v have stored it: %s", quorum.ErrRefused, route.Charter.Prefix, strings.Join(faults, "; "))
		}
	}
	return nil
}
