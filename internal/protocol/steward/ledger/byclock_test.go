package ledger

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// slowNewcomers has whoever gets a seat from now on say that it is behind, and never catch up. Stand-ins say nothing, as real ones do.
// The result follows the fewest live members with the bytes that any cohort has had.
func (n *network) slowNewcomers() *int {
	type holding struct {
		prefix proof.Prefix
		id     proof.Key
	}
	has, copying := make(map[holding]bool), make(map[holding]bool)
	for c := range n.within(proof.Prefix{}) {
		for _, st := range c.seats {
			has[holding{c.prefix(), st.ID}] = !st.bare
		}
	}
	began, fewest := slices.Collect(n.within(proof.Prefix{})), n.g.CohortSize
	n.watch = func([]*record.Tx, Outcome) {
		for _, was := range began {
			holders, c := 0, n.cohorts[was.prefix()]
			if c == nil { // it has merged
				continue
			}
			for _, st := range c.seats {
				switch h := (holding{was.prefix(), st.ID}); {
				case has[h] && !n.byID[st.ID].down:
					holders++
				case !has[h] && !st.bare && !copying[h]:
					copying[h] = true
					n.fallBehind(n.byID[st.ID], c.charter)
				}
			}
			fewest = min(fewest, holders)
		}
	}
	return &fewest
}

// The newcomers need longer than the test lasts to copy the proofs, and nobody fails.
func TestLeaversKeepTheirSeatsUntilTheNewcomersHaveTakenOver(t *testing.T) {
	if knownbug.Open(t, "stewards-7400", "a gap is open, though no member has been missing") {
		return
	}
	n := newNetwork(t, 7, public, oneCohort)
	n.run(time.Hour)
	founders := n.members(n.first())
	for range 7 {
		n.join("", 0)
	}
	for _, p := range founders {
		n.leave(p)
	}
	n.stuck = func(*Charter) bool { return true } // only the founders report, below
	n.watch = func(_ []*record.Tx, out Outcome) {
		for _, ch := range out.Charters {
			for _, p := range n.members(ch) {
				if slices.Contains(founders, p) {
					n.send(p.identity, &record.Ready{Seats: []record.Readiness{{Prefix: ch.Prefix, Term: ch.Term, Progress: record.Searching}}})
				}
			}
		}
	}
	if n.run(3 * time.Hour); n.first().Incomplete() {
		t.Error("a gap is open, though no member has been missing")
	} else if !n.writable() {
		t.Error("writes have stopped, though no member has been missing")
	}
}

func TestAMergeLeavesEnoughMembersWhoHaveTheBytes(t *testing.T) {
	if knownbug.Open(t, "stewards-7402", "during the merge, only [0-4] members had the bytes") {
		return
	}
	n := newNetwork(t, 7, public, oneCohort)
	for range 7 {
		n.join("", 0)
	}
	if n.run(2 * aDay); n.Status().Cohorts != 2 {
		t.Fatalf("there are %d cohorts", n.Status().Cohorts)
	}
	n.kill(n.nodes[0])
	n.run(n.g.Timing.WriteOff.Std() - aDay)
	fewest := n.slowNewcomers()
	n.until(3*aDay, "the merge has begun", func() bool { return n.depth == 0 })
	if n.run(aDay); *fewest < n.g.Threshold {
		t.Errorf("during the merge, only %d members had the bytes", *fewest)
	}
}

func TestBalancingLeavesEnoughMembersWhoHaveTheBytesWhileOthersSleep(t *testing.T) {
	if knownbug.Open(t, "stewards-7403", "beside two stand-ins, only [0-4] members had the bytes") {
		return
	}
	n := newNetwork(t, 0, public, oneCohort)
	for range 9 {
		n.join("", smallDisk)
	}
	n.run(aDay)
	for _, p := range n.members(n.first())[:2] {
		known, _ := n.Peer(p.id)
		n.send(p.identity, &record.Depart{Enrolment: known.Enrolment})
		n.kill(p)
	}
	if n.run(time.Hour); n.Status().Cohorts != 1 || n.bareSeats() != 2 {
		t.Fatalf("there are %d cohorts, and %d stand-ins", n.Status().Cohorts, n.bareSeats())
	}
	fewest := n.slowNewcomers()
	for range 4 {
		n.join("", largeDisk)
	}
	if n.run(8 * time.Hour); *fewest < n.g.Threshold {
		t.Errorf("beside two stand-ins, only %d members had the bytes", *fewest)
	}
}

func TestAPeerThatIsBackWithinAWeekGetsItsSeatHoweverManySuccessorsHaveGone(t *testing.T) {
	if knownbug.Open(t, "stewards-7404", "after 3 successors, it has no seat") {
		return
	}
	for _, successors := range []int{2, 3} {
		n := newNetwork(t, 12, public, oneCohort)
		n.run(6 * time.Hour)
		sleeper := n.members(n.first())[0]
		for range successors + 1 {
			n.kill(n.members(n.first())[0])
			n.run(6 * time.Hour)
		}
		n.restart(sleeper)
		if n.run(time.Hour); len(n.Seats(sleeper.id)) == 0 {
			t.Fatalf("after %d successors, it has no seat", successors)
		}
	}
}
