package repair_test

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
)

func TestFiveBadMembersCannotTalkAHolderOutOfTheLastCopy(t *testing.T) {
	offerTheLastCopyToFiveBadMembers(t, false)
}

func TestFiveBadMembersCannotTalkALeaverOutOfTheLastCopy(t *testing.T) {
	if knownbug.Limit(t, "repair-471", "nobody has the saved revision") {
		return
	}
	offerTheLastCopyToFiveBadMembers(t, true)
}

// The two honest members of the new cohort are away until the five have dropped their copies.
func offerTheLastCopyToFiveBadMembers(t *testing.T, leaving bool) {
	w, old := NewWorld(t)
	w.Leaving = leaving
	saved := w.Commit("atlas", 1, 100, old[0])
	members := w.Rotate()
	Kill(members[5:]...)
	w.Run(10*time.Minute, Release)
	for _, p := range members[:5] {
		Must(0, p.Store.Remove(saved.Ref()))
	}
	if !slices.ContainsFunc(w.Peers, func(p *Peer) bool { return p.Holds(saved) > 0 }) {
		t.Error("nobody has the saved revision")
	}
}

func TestThreeLiarsCannotHideALossFromFullMembers(t *testing.T) {
	w, peers := NewWorld(t)
	liars, full := peers[:3], peers[3:]
	served, lost := w.Commit("atlas", 1, 100, liars...), w.Commit("folio", 1, 100)
	for _, p := range full {
		p.Give(WithoutBytes(served, lost)...)
		p.Disk.SetCapacity(16 << 10)
		p.Store.Full() // which measures the room
	}
	for _, p := range liars {
		p.Lie = func(request wire.Message) wire.Message {
			if m, ok := request.(*wire.Survey); ok {
				return &wire.Surveyed{Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
			}
			return nil
		}
	}
	for end := w.Clock.Add(48 * time.Hour); w.Clock.Before(end); w.Clock = w.Clock.Add(20 * time.Minute) {
		for _, p := range full {
			_, _ = p.Fetch(p.Link())
		}
	}
	if !slices.ContainsFunc(full, func(p *Peer) bool { return ReportsLoss(p, lost) }) {
		t.Error("after two days, no full member reports the loss")
	}
}
