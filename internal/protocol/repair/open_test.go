package repair

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// The two honest members of the new cohort are away until the five have dropped their copies.
func TestFiveBadMembersCannotTalkAHolderOutOfTheLastCopy(t *testing.T) {
	if knownbug.Open(t, "repair-471", "nobody has the saved revision") {
		return
	}
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 100, old[0])
	members := w.rotate()
	kill(members[5:]...)
	w.run(10*time.Minute, release)
	for _, p := range members[:5] {
		must(0, p.store.Remove(saved.ref()))
	}
	if !slices.ContainsFunc(w.peers, func(p *peer) bool { return p.holds(saved) > 0 }) {
		t.Error("nobody has the saved revision")
	}
}

func TestThreeLiarsCannotHideALossFromFullMembers(t *testing.T) {
	w, peers := newWorld(t)
	liars, full := peers[:3], peers[3:]
	served, lost := w.commit("atlas", 1, 100, liars...), w.commit("folio", 1, 100)
	for _, p := range full {
		p.give(withoutBytes(served, lost)...)
		p.disk.SetCapacity(16 << 10)
		p.store.Full() // which measures the room
	}
	for _, p := range liars {
		p.lie = func(request wire.Message) wire.Message {
			if m, ok := request.(*wire.Survey); ok {
				return &wire.Surveyed{Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
			}
			return nil
		}
	}
	for end := w.now.Add(48 * time.Hour); w.now.Before(end); w.now = w.now.Add(20 * time.Minute) {
		for _, p := range full {
			_, _ = p.Fetch(p.link())
		}
	}
	if !slices.ContainsFunc(full, func(p *peer) bool { return reportsLoss(p, lost) }) {
		t.Error("after two days, no full member reports the loss")
	}
}

// A whole cohort has left on slow lines. Each newcomer gets a block every 7 s, and the leavers serve everything.
func TestNewcomersThatWaitForSlowLeaversDoNotDiscreditTheirCohort(t *testing.T) {
	if knownbug.Open(t, "verdict-1100", "which makes the verdict damaged") {
		return
	}
	w, leavers := newWorld(t)
	saved := w.fill("large", 60, proof.MaxBlockBytes, leavers...)
	newcomers := w.rotate()
	for _, p := range newcomers {
		p.give(withoutBytes(saved...)...)
	}
	for round := range 20 {
		for i, p := range newcomers {
			p.give(saved[(8*i+round)%len(saved)])
		}
		w.run(7*time.Second, audit)
		accusers, discredited := map[proof.Key]int{}, 0
		for _, f := range found(findings.Omission, newcomers...) {
			if accusers[f.Peer]++; accusers[f.Peer] == w.Genesis.Faults()+1 {
				discredited++
			}
		}
		if discredited >= w.Genesis.Threshold {
			t.Fatalf("after %d s, %d honest members are each accused by more than f, which makes the verdict damaged", 7*(round+1), discredited)
		}
	}
}
