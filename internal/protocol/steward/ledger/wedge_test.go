package ledger

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// One member is bad, and nobody is dead. The cohort is looking for lost terms, which may take a week.
func TestOneMemberCannotKeepRestartedOnesFromVoting(t *testing.T) {
	n := newNetwork(t, 7, public)
	n.openGap()
	liar, honest := n.nodes[0], n.nodes[1:]
	for range 40 { // it only says that it has restarted, about twice a minute
		n.restart(liar)
		n.run(n.g.Timing.Rekey.Std() + 2*time.Second)
	}
	n.restart(n.nodes...) // so that the term names everyone's key again
	n.run(time.Minute)

	n.restart(honest[0])
	n.run(time.Hour)
	n.restart(honest[1])
	willing := func() (voters int) {
		for _, p := range honest {
			if slices.ContainsFunc(n.first().Members, func(m proof.Member) bool { return m.VotingKey == p.voting.Key() }) {
				voters++
			}
		}
		return voters
	}
	began := n.now
	for n.run(time.Minute); willing() < n.g.Threshold && n.now < began.Add(2*n.g.Timing.WriteOff); {
		n.run(time.Hour)
	}
	if took := n.now.Std().Sub(began.Std()); took > time.Minute {
		t.Errorf("six honest members are live, but for %v the charter let only four of them vote", took)
	}
}

// "A full peer hands over a seat every quarter of an hour until it has room again, if there are peers to take them."
func TestFullMembersAreRelievedWhileCohortsAreToMerge(t *testing.T) {
	for _, shrink := range []bool{false, true} {
		n := newNetwork(t, 7, public, func(g *proof.Genesis) { g.SeatsPerPeer, g.Timing.WriteOff = 1, proof.Duration(time.Hour) })
		for range 23 {
			n.join("", 0)
		}
		n.run(24 * time.Hour)
		if got := n.Status().Cohorts; got != 4 {
			t.Fatalf("30 peers have %d cohorts", got)
		}
		for _, p := range n.nodes {
			if shrink && n.pool.size() > 24 && n.first().Seat(p.id) < 0 {
				n.leave(p)
				n.run(0)
			}
		}
		n.run(n.g.Timing.WriteOff.Std() + time.Minute)

		for _, p := range n.members(n.first()) {
			if full := func(st seat) bool { return st.Full }; n.Cohort(proof.Prefix{Bits: 1 << 62, Len: 2}.First()).Seat(p.id) < 0 &&
				len(slices.DeleteFunc(slices.Clone(n.cohortAt(0).seats), full)) > n.g.Threshold-1 {
				enrol := n.start(p)
				enrol.Full = true
				n.send(p.identity, enrol)
				n.run(0)
			}
		}
		n.run(7 * 24 * time.Hour)
		full, roomy := 0, 0
		for _, p := range n.candidates(n.first().Prefix) {
			if !p.Full && !holds(n.cohortAt(0).seats, p) {
				roomy++
			}
		}
		for _, st := range n.cohortAt(0).seats {
			if st.Full {
				full++
			}
		}
		if full > 0 {
			t.Errorf("shrinking: %v. A week later, %d members of %v are still full, though %d of its candidates have room; there are %d cohorts",
				shrink, full, n.first().Prefix, roomy, n.Status().Cohorts)
		}
	}
}

// Half of the peers die, and one of the others keeps saying that it is stopping, and that it is back.
func TestOnePeerCannotKeepTheDeadSeatedForEver(t *testing.T) {
	slow.EvenIfShort(t)
	for _, flapping := range []bool{false, true} {
		n := newNetwork(t, 20, public)
		liar := n.nodes[0]
		n.kill(n.nodes[10:]...)
		for range 3 * 24 * 12 {
			if flapping {
				known, _ := n.Peer(liar.id)
				n.send(liar.identity, &record.Depart{Enrolment: known.Enrolment})
				n.run(time.Second)
				n.restart(liar)
			}
			n.run(5 * time.Minute)
		}
		if status := n.Status(); !n.writable() {
			t.Errorf("flapping: %v. After three days, cohorts still cannot write, and %d dead peers keep their seats", flapping, status.Peers[record.Silent])
		}
	}
}

// fillUp has some members say that their disks are full.
func (n *network) fillUp(members ...*node) {
	for _, p := range members {
		enrol := n.start(p)
		enrol.Full = true
		n.send(p.identity, enrol)
	}
	n.run(0)
}

func (n *network) fullMembers() (full int) {
	for _, st := range n.cohortAt(0).seats {
		if st.Full {
			full++
		}
	}
	return full
}

// Three full members stop a cohort's writes. It is looking for lost terms, which may take a week.
func TestFullMembersAreRelievedWhileACohortHasAGap(t *testing.T) {
	for _, gap := range []bool{false, true} {
		n := newNetwork(t, 12, public, func(g *proof.Genesis) { g.SeatsPerPeer = 1 })
		if gap {
			n.openGap()
		}
		n.fillUp(n.members(n.first())[:3]...)
		if n.run(6 * 24 * time.Hour); n.fullMembers() > 0 {
			t.Errorf("gap: %v. Six days later, %d members are still full, though five peers have room", gap, n.fullMembers())
		}
	}
}

// Two members take turns to say that they are stopping, so that one is always away and neither is away for long.
func TestTwoMembersCannotFreezeTheirCohortsSeats(t *testing.T) {
	for _, flapping := range []bool{false, true} {
		n := newNetwork(t, 12, public, func(g *proof.Genesis) { g.SeatsPerPeer, g.Timing.Tenure = 1, proof.Duration(24*time.Hour) })
		members := n.members(n.first())
		liars, leaver := members[:2], members[2]
		if flapping {
			n.depart(liars[1])
		}
		n.leave(leaver)
		n.fillUp(members[3:6]...)
		for i := range 3 * 24 * 12 {
			if n.run(5 * time.Minute); flapping {
				n.restart(liars[1-i%2])
				n.depart(liars[i%2])
			}
		}
		if seated := n.first().Seat(leaver.id) >= 0; seated || n.fullMembers() > 0 {
			t.Errorf("flapping: %v. After three tenures, the leaver is seated: %v; %d members are full; the liars have seats %d and %d",
				flapping, seated, n.fullMembers(), n.first().Seat(liars[0].id), n.first().Seat(liars[1].id))
		}
	}
}

func TestTwoMembersThatTakeTurnsToBeAwayKeepNobodySeatedBeyondItsTenure(t *testing.T) {
	n := newNetwork(t, 20, public, func(g *proof.Genesis) { g.SeatsPerPeer, g.Timing.Tenure = 1, proof.Duration(24*time.Hour) })
	members := n.members(n.first())
	liars := members[:2]
	n.depart(liars[1])
	for i := 0; i < 26*12 && len(members) > 0; i++ {
		n.run(5 * time.Minute)
		n.restart(liars[1-i%2])
		n.depart(liars[i%2])
		members = slices.DeleteFunc(slices.Clone(members), func(p *node) bool { return n.first().Seat(p.id) < 0 })
	}
	if len(members) > 0 {
		t.Errorf("after more than a tenure, %d members have never left their seats", len(members))
	}
}

// Two members stop, and are back while the term of their stand-ins is still opening. Then the
// stand-ins and one more fall silent or fill up, so that it never will.
func TestATermThatCannotOpenIsEndedThoughASeatWaitsToBeGivenBack(t *testing.T) {
	for name, lose := range map[string]func(*network, []*node){
		"silent": func(n *network, lost []*node) { n.kill(lost...) },
		"full":   func(n *network, lost []*node) { n.setFull(true, lost...) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 12, public, func(g *proof.Genesis) { g.SeatsPerPeer = 1 })
			n.run(6 * time.Hour)
			members := n.members(n.first())
			n.stuck = func(*Charter) bool { return true }
			n.depart(members[:2]...)
			n.run(time.Second)
			opening := n.first()
			n.restart(members[:2]...)
			n.run(n.g.Timing.Rekey.Std())
			if n.first() != opening || opening.Seat(members[0].id) >= 0 {
				t.Fatal("no term of the stand-ins is opening")
			}
			n.stuck = func(*Charter) bool { return false }
			lose(n, n.members(opening)[:3])
			n.until(time.Minute, "writable", n.writable)
		})
	}
}

// Two stand-ins give their seats back, and die while the next term is opening. With a third, they leave too few to hand over.
func TestOldMembersThatDieDuringAHandoverAreMissedThoughTheyHaveNoSeat(t *testing.T) {
	n := newNetwork(t, 12, public, func(g *proof.Genesis) { g.SeatsPerPeer = 1 })
	n.run(6 * time.Hour)
	members := n.members(n.first())
	n.depart(members[:2]...)
	n.run(time.Minute)
	standIns := n.members(n.first())[:2]
	n.loseOldMembers()
	n.restart(members[:2]...)
	n.run(time.Minute)
	n.kill(members[2])
	n.restart(standIns...) // any news of them made the ledger forget where they had sat
	n.run(time.Minute)
	if n.first().Seat(standIns[0].id) >= 0 || n.first().Incomplete() {
		t.Fatal("the seats were not given back in an ordinary handover")
	}
	n.kill(standIns...)
	n.until(time.Minute, "writable", n.writable)
}

// Two members are dead. A third is evicted or leaves, and the next term cannot open without it.
func TestAConvictOrLeaverThatAHandoverNeedsIsMissedOnlyIfItIsDead(t *testing.T) {
	for name, unseat := range map[string]func(*network, *node){
		"convict": func(n *network, p *node) { n.move(record.Evict, p.id, n.stewards...) },
		"leaver":  (*network).leave,
	} {
		for _, dies := range []bool{false, true} {
			n := newNetwork(t, 12, public, func(g *proof.Genesis) { g.SeatsPerPeer = 1 })
			n.run(6 * time.Hour)
			members := n.members(n.first())
			n.loseOldMembers()
			unseat(n, members[0])
			n.run(0)
			n.kill(members[1:3]...)
			n.run(time.Minute)
			listenedFor := func() bool {
				_, found := maps.Collect(n.ListenedFor(n.stewards[0].Key()))[members[0].id]
				return found
			}
			if len(n.Seats(members[0].id)) > 0 || !listenedFor() {
				t.Fatalf("the %s still has a seat, or the stewards do not listen for it", name)
			}
			if dies {
				n.kill(members[0])
			}
			if n.run(20 * time.Second); n.first().Incomplete() != dies || n.writable() != dies || listenedFor() == dies {
				t.Errorf("the %s dies: %v. The stewards listen for it: %v. %+v", name, dies, listenedFor(), n.Status())
			}
		}
	}
}
