package quorum

import (
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/manifest"
	"lanternpost.org/lanternpost/proof"
)

// This file is a writer's side of a [wire.Clearance]. Any t members that vote for a folder share an honest one with the t that grant
// a clearance. That one has either shown the folder, or voted for it above all that the write signs. See journal/replacing.md.

// A Guard decides whether a write may go on when members cannot rule out that its block holds a folder. It returns a revision up to
// which the block is known to hold none, or an error, which ends the write. Unsaved is zero if it is to go by the newest revision.
// Otherwise over f members have something in the way that is newer than what it has last returned.
type Guard func(unsaved wire.Obstacle) (checked proof.Revision, err error)

// clearing is what a guarded write has been granted, and told.
type clearing struct {
	granted   proof.Bid       // by t members
	checked   proof.Revision  // by the guard
	gap       proof.Gap       // that the cohort had when the guard was last asked
	refusedOn *Route          // of the last clearance that failed
	obstacles []wire.Obstacle // in the last round
}

// clearanceLead is how far a clearance reaches beyond the first bid. A write that loses races bids again within it for many
// round trips, without another clearance. An add in that time needs a second attempt.
const clearanceLead = time.Second

// covers reports whether the write may sign a proposal with a bid.
func (w *write) covers(bid proof.Bid) bool {
	return w.Guard == nil || bid.Charter == w.granted.Charter && !bid.Revision.After(w.granted.Revision)
}

// clearedBid is bid for a write without a condition.
func (w *write) clearedBid() (proof.Bid, error) {
	bid := w.bid()
	if w.covers(bid) {
		return bid, nil
	}
	reach := bid
	if !manifest.Resembles(w.Bytes) { // which its own clearance would shut out
		reach.Revision.Seq = max(bid.Revision.Seq, min(bid.Revision.Seq+uint64(clearanceLead.Microseconds()), wire.PlainSeq))
	}
	if err := w.clear(reach); err != nil {
		return bid, err
	}
	if later := w.bid(); w.covers(later) {
		return later, nil
	}
	return bid, nil
}

// clearCondition sees to it, once, that the revision which a conditional write expects is no folder.
func (w *write) clearCondition() error {
	if w.Guard == nil || !w.granted.Revision.IsZero() {
		return nil
	}
	return w.clear(w.bid())
}

// awaitOpenUnlessClearing is awaitOpen, but leaves that to a clearance that is about to be asked for and has not just failed.
func (w *write) awaitOpenUnlessClearing() error {
	if w.Guard != nil && w.granted.Charter != w.route.hash && w.refusedOn != w.route {
		return nil
	}
	return w.awaitOpen()
}

// clear returns nil once t members have granted a clearance with a bid, on the present route.
func (w *write) clear(bid proof.Bid) error {
	route := w.route
	if gap := route.Charter.Gap; gap != w.gap { // no member knows what that hides
		if _, err := w.askGuard(wire.Obstacle{}); err != nil {
			return err
		}
		w.gap = gap
	}
	clearance := proof.Reservation{Bid: bid, Nonce: wire.ClearanceNonce}
	clearance.Sign(w.Writer)
	for {
		request := &wire.Clearance{Reservation: clearance, Change: w.Change, Checked: w.checked}
		w.obstacles = nil
		err := w.poll(func(int) wire.Message { return request }, false)
		if w.route != route {
			return errNotOpen
		} else if err == nil {
			w.granted = bid
			w.notePermit()
			return nil
		}
		if w.refusedOn = route; !errors.Is(err, errNotOpen) || len(w.obstacles) == 0 {
			return err
		}
		advanced, objection := w.askGuard(wire.Obstacle{})
		if objection == nil && !advanced && len(w.obstacles) > w.genesis.Faults() {
			advanced, objection = w.askGuard(w.credibleObstacle())
		}
		if objection != nil {
			return objection
		} else if !advanced {
			return err
		}
	}
}

// credibleObstacle has a revision that is no higher than some honest member's.
func (w *write) credibleObstacle() wire.Obstacle {
	slices.SortFunc(w.obstacles, func(a, b wire.Obstacle) int { return b.Revision.Compare(a.Revision) })
	return wire.Obstacle{
		Revision: w.obstacles[w.genesis.Faults()].Revision,
		Manifest: slices.ContainsFunc(w.obstacles, func(o wire.Obstacle) bool { return o.Manifest }),
	}
}

func (w *write) askGuard(unsaved wire.Obstacle) (advanced bool, _ error) {
	checked, err := w.Guard(unsaved)
	if err != nil {
		return false, errors.New("the write's guard has stopped it") // and not err, which may pass for a reason to try again
	}
	if advanced = checked.After(w.checked); advanced {
		w.checked = checked
	}
	return advanced, w.link.Err()
}
