package hot

import (
	"fmt"
	"math"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is a cache's side of recruiting.

const (
	// intakeShare is the part of the peer's limit that fetching for caches may use.
	intakeShare = 0.5
	// The first member to name a revision says where to get it. If that fails it
	// may start no other fill for barFor, or it could keep the cache from all the rest.
	barFor = 5 * time.Minute
)

// A sponsor is a member that has shown its seat for a block.
type sponsor struct {
	member proof.Key
	block  proof.BlockID
}

// Recruit starts to cache a revision, if a member of its cohort asks and there is room.
// It checks signatures if r has a charter, and otherwise may wait for the pieces.
func (n *Node) Recruit(from proof.Key, r *wire.Recruit) wire.Message {
	if n.Disabled {
		return &wire.Failure{Reason: wire.ErrUnsupported}
	}
	// What is borrowed hides the peer's own copy, so one member could silence all the others.
	if route := n.Route(r.Ref.Block); route != nil && route.Charter.Seat(n.Self) >= 0 {
		return wire.Fail(fmt.Errorf("%w: a member is no cache for its own cohort", wire.ErrUnsupported))
	}
	now := time.Now()
	s := sponsor{from, r.Ref.Block}
	if err := n.checkSponsor(s, r.Charter, proof.At(now)); err != nil {
		return wire.Fail(err)
	}
	e := n.borrowed.find(r.Ref, now, false)
	if e == nil && len(r.Parents) == wire.Stripes {
		e = n.borrow(s, r, now)
		if e == nil {
			return busy
		}
	}
	if e != nil && r.Charter == nil {
		n.await(e.slots) // the member may be holding a vote until it hears
	}
	rate, declared := n.rate()
	spare := min(rate*n.uplink.unused(time.Now()), math.MaxUint32)
	if !declared && rate == leastUplink { // it has had no readers to measure by, and asks for some
		spare = maxOffer
	}
	return &wire.Recruited{Complete: e != nil && e.complete(), Spare: uint32(spare)}
}

func (n *Node) checkSponsor(s sponsor, ch *proof.SignedCharter, now proof.Time) error {
	if ch != nil && ch.Prefix.Contains(s.block) && ch.Seat(s.member) >= 0 {
		if err := n.Verifier.CheckCharter(ch); err != nil {
			return fmt.Errorf("%w: %w", wire.ErrInvalid, err)
		}
		n.sponsors.Put(s, ch.Expires)
	}
	if until, _ := n.sponsors.Get(s); now >= until {
		return fmt.Errorf("%w: only a block's cohort may have it cached", wire.ErrForbidden)
	}
	return nil
}

// borrow returns an entry that is being filled, or nil if the peer cannot afford one or s is barred.
func (n *Node) borrow(s sponsor, r *wire.Recruit, now time.Time) *entry {
	if until, _ := n.barred.Get(s); now.Before(until) {
		return nil
	}
	e, isNew := n.borrowed.claim(r.Ref, r.Size, now)
	if !isNew {
		return e
	}
	// Charging a piece at least bounds the number of fills, as well as their bytes.
	rate, _ := n.rate()
	if _, ok := n.intake.admit(now, max(int(r.Size), wire.PieceBytes), intakeShare*rate, relayPatience); !ok {
		n.borrowed.abandon(r.Ref, e)
		return nil
	}
	n.tasks.Go(func() {
		if !n.fill(e, r) {
			n.barred.Put(s, time.Now().Add(barFor))
			n.borrowed.abandon(r.Ref, e)
		}
	})
	return e
}
