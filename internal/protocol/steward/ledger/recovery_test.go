package ledger

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func (n *network) depart(nodes ...*node) {
	for _, p := range nodes {
		known, _ := n.Peer(p.id)
		n.send(p.identity, &record.Depart{Enrolment: known.Enrolment})
	}
	n.run(0)
}

// reach has some members of the first cohort say how far they have got.
func (n *network) reach(progress record.Progress, nodes ...*node) {
	for _, p := range nodes {
		n.send(p.identity, &record.Ready{Seats: []record.Readiness{{Prefix: n.first().Prefix, Term: n.first().Term, Progress: progress}}})
	}
	n.run(0)
}

// openGap makes every cohort incomplete.
func (n *network) openGap() {
	n.loseOldMembers()
	n.restart(n.nodes...)
	n.until(2*n.g.Timing.Handover.Std(), "incomplete", func() bool { return n.first().Incomplete() && n.writable() })
}

func TestPeersThatDepartTogetherAreNeededUntilOthersHaveTakenOver(t *testing.T) {
	for peers, spare := range map[int]bool{7: false, 20: true} {
		n := newNetwork(t, peers, public)
		n.restart(n.nodes...) // the members of a first term need not say that they are ready
		n.run(time.Minute)
		members := n.members(n.first())
		needed := func(p *node) bool { return n.Needs(p.id) }
		if n.depart(members[0]); needed(members[0]) {
			t.Errorf("of %d peers, the first to depart is needed", peers)
		}
		if n.depart(members[1:3]...); needed(members[2]) != spare {
			t.Errorf("of %d peers, want the third to depart to be needed: %v", peers, spare)
		}
		n.observe(n.stewards, false, members[:3]...) // they send heartbeats while they wait
		if n.run(n.g.Timing.Heartbeat.Std()); slices.ContainsFunc(members, needed) || n.Status().Peers[record.Silent] != 3 {
			t.Errorf("of %d peers, some are still needed, or are taken for live: %+v", peers, n.Status())
		}
		n.restart(members[:3]...)
		if n.run(time.Second); !n.writable() || n.Status().Peers[record.Live] != peers || len(n.reports) > 0 {
			t.Errorf("of %d peers, those that came back are not at work: %+v", peers, n.Status())
		}
	}
}

func TestThreeMembersThatRestartGetATermAtOnceHoweverLatelyTheyDidSoBefore(t *testing.T) {
	n := newNetwork(t, 7, public)
	for range 5 {
		n.restart(n.nodes[:3]...)
		if n.run(time.Second); !n.writable() {
			t.Fatal("the cohort cannot write")
		}
	}
}

func TestAHandoverDoesNotWaitForStoresThatAreGone(t *testing.T) {
	n := newNetwork(t, 7, public)
	n.loseOldMembers()
	for _, p := range n.nodes[:3] {
		enrol := n.start(p)
		enrol.Store = proof.StoreID{1}
		n.send(p.identity, enrol)
	}
	n.until(10*time.Second, "writable", func() bool { return n.first().Incomplete() && n.writable() })
}

func TestAGapIsWrittenOffOnceTMembersHaveNobodyLeftToAsk(t *testing.T) {
	n := newNetwork(t, 7, public)
	n.openGap()
	members := n.members(n.first())
	n.reach(record.Exhausted, members[:4]...)
	n.reach(record.Whole, members[3:5]...) // one of the four has found more after all
	if n.reach(record.Exhausted, members[5]); !n.first().Incomplete() {
		t.Fatal("four members ended the search")
	}
	if n.reach(record.Exhausted, members[6]); n.first().Incomplete() || n.count(record.WrittenOff) != 1 {
		t.Fatalf("after five had nobody left to ask: %+v", n.Status())
	}
}

// carry has a quorum vote for a motion, and returns why the last vote was refused.
func (n *network) carry(m record.Motion) (err error) {
	for _, voter := range n.stewards[:3] {
		err = n.try(n.sign(voter, &record.Vote{Motion: m}))
	}
	n.run(time.Second)
	return err
}

func TestAQuorumEndsTheWaitForTheGapsThatItHasSeen(t *testing.T) {
	n := newNetwork(t, 12, public)
	before := n.Status().Epoch
	n.openGap()
	n.run(time.Minute)
	all, now, one := n.Status().Incomplete, n.Status().Epoch, n.first().Prefix
	for _, through := range []proof.Term{before, now + 1} {
		if err := n.carry(record.Motion{Action: record.WriteOff, Through: through}); err == nil || n.Status().Incomplete != all {
			t.Errorf("at epoch %d, a write-off up to %d gave %v", now, through, err)
		}
	}
	if err := n.carry(record.Motion{Action: record.WriteOff, Prefix: one, Through: now}); err != nil || n.Status().Incomplete != all-1 {
		t.Errorf("a write-off of one cohort in %d gave %v: %+v", all, err, n.Status())
	}
	first := n.Status().Epoch
	if err := n.carry(record.Motion{Action: record.WriteOff, Through: now}); err != nil || n.Status().Unacknowledged() != all {
		t.Errorf("a write-off of the rest gave %v: %+v", err, n.Status())
	}

	if err := n.carry(record.Motion{Action: record.Acknowledge, Through: first}); err != nil || n.Status().Unacknowledged() != all-1 {
		t.Errorf("acknowledging the first gave %v: %+v", err, n.Status())
	}
	if err := n.carry(record.Motion{Action: record.Acknowledge, Through: first}); err == nil {
		t.Error("it was acknowledged twice")
	}
	if n.carry(record.Motion{Action: record.Acknowledge, Through: n.Status().Epoch}); n.Status().Unacknowledged() != 0 || n.first().Gap.To == 0 {
		t.Errorf("after all were acknowledged, the first gap is %v: %+v", n.first().Gap, n.Status())
	}

	n.openGap()
	if n.run(time.Hour); !n.first().Incomplete() {
		t.Error("the vote wrote off a later gap too")
	}
}

func TestMembersWhoGoSilentSoonAfterAnOutageAreNotTakenForItsStragglers(t *testing.T) {
	n := newNetwork(t, 20, public)
	n.kill(n.nodes...)
	n.run(time.Minute)
	n.restart(n.nodes...)
	n.until(10*time.Second, "writable", n.writable)
	n.loseOldMembers()
	n.kill(n.members(n.first())[:3]...)
	n.until(n.g.Timing.LeaseWait()-SilentAfter(&n.g.Timing), "going on without them", func() bool { return n.first().Incomplete() })
}

func TestTwoMembersThatKeepDepartingAndReturningCannotKeepTheirCohortClosed(t *testing.T) {
	n := newNetwork(t, 20, public)
	n.run(time.Hour)
	n.lag = time.Second
	liars, open := n.members(n.first())[:2], 0
	for i := range 300 {
		if i%2 == 0 {
			n.depart(liars...)
		} else {
			n.restart(liars...)
		}
		if n.run(n.lag * 9 / 10); n.writable() {
			open++
		}
		n.run(n.lag / 5)
	}
	if open < 240 || n.count(record.OpenedIncomplete) > 0 {
		t.Fatalf("open at %d of 300 moments; %+v", open, n.Status())
	}
}

// Those who depart are let go once t are ready, so the other members of the new term may have nobody to take over from.
func TestADepartureDoesNotWaitForMembersWhoCanNoLongerGetReady(t *testing.T) {
	n := newNetwork(t, 20, public)
	n.run(time.Hour)
	members := n.members(n.first())
	late, canVote := members[5:], func() bool { return n.cohortAt(0).voters() >= n.g.Threshold }
	late[0].down, late[1].down = true, true
	n.depart(members[:3]...)
	n.until(5*time.Second, "five are ready", canVote)
	late[0].down, late[1].down = false, false
	n.depart(members[3])
	n.until(time.Second, "five are ready again", canVote)
}

// "If the missing members return, the gap is healed and leaves no trace." They have a week for that.
// Meanwhile the cohort loses a member every two hours, which is little more than 5% an hour.
func TestAGapCanBeHealedForAsLongAsItIsLookedFor(t *testing.T) {
	n := newNetwork(t, 20, public)
	n.openGap()
	for hours := 2; n.first().Incomplete(); hours += 2 {
		n.join("", 0)
		n.kill(n.members(n.first())[hours%n.g.CohortSize])
		n.run(2 * time.Hour)
		if ch, past := n.first(), n.Past(n.first().Prefix); ch.Incomplete() && past[len(past)-1].Term > ch.Gap.From {
			t.Fatalf("after %d hours the cohort still looks for term %d, but the oldest charter that it can be shown is %d", hours, ch.Gap.From, past[len(past)-1].Term)
		}
	}
}

// However long a liar can make one handover last, its restarts do not begin that anew for ever.
func TestAHandoverOfAnyLengthEndsThoughAMemberKeepsRestarting(t *testing.T) {
	for _, takes := range []time.Duration{30 * time.Second, time.Minute, 5 * time.Minute} {
		n := newNetwork(t, 7, public)
		n.stuck = func(*Charter) bool { return true }
		n.restart(n.nodes...)
		n.run(0)
		term, began, issued := n.first().Term, n.now, n.now
		for !n.cohortAt(0).isReady() {
			n.restart(n.nodes[0])
			if n.run(5 * time.Second); n.first().Term != term {
				term, issued = n.first().Term, n.now
			} else if issued.Add(proof.Duration(takes)) <= n.now {
				n.reach(record.Whole, n.nodes[1:]...)
			}
			if n.first().Incomplete() || began.Add(proof.Duration(4*takes)) < n.now {
				t.Fatalf("with handovers of %v, the cohort is still closed at term %d, with the gap %v", takes, term, n.first().Gap)
			}
		}
	}
}

// setFull has peers say whether they are full, with the keys that they have.
func (n *network) setFull(full bool, nodes ...*node) {
	for _, p := range nodes {
		known, _ := n.Peer(p.id)
		n.send(p.identity, &record.Enrol{Previous: known.Enrolment, VotingKey: known.VotingKey, Addrs: known.Addrs, Full: full})
	}
	n.run(0)
}

// Three members have no room at all, and so never get ready. Every old member is there with all that it had.
func TestFullDisksAloneOpenNoGap(t *testing.T) {
	for peers, spare := range map[int]bool{7: false, 8: true} {
		n := newNetwork(t, peers, public)
		members := n.members(n.first())
		full := members[:3]
		n.setFull(true, full...)
		n.stuck = func(ch *Charter) bool {
			return !slices.ContainsFunc(full, func(p *node) bool { return ch.Seat(p.id) < 0 })
		}
		n.restart(members[3:]...)
		n.run(10 * n.g.Timing.Handover.Std())
		if n.count(record.OpenedIncomplete) > 0 || n.writable() != spare {
			t.Fatalf("of %d peers: %+v", peers, n.Status())
		}
		n.setFull(false, full...)
		n.run(time.Second)
		for c := range n.within(proof.Prefix{}) {
			n.stuck = func(*Charter) bool { return false }
			n.reportReady(true, c.charter)
		}
		if n.run(time.Minute); n.count(record.OpenedIncomplete) > 0 || !n.writable() {
			t.Errorf("of %d peers, once there is room: %+v", peers, n.Status())
		}
	}
}

// The search stands still while too few members have room. That time does not count, and nor does the ledger's age.
func TestFullDisksDoNotHastenAWriteOff(t *testing.T) {
	n := newNetwork(t, 7)
	pass := func(d proof.Duration) {
		for end := n.now.Add(d); n.now < end; n.run(time.Second) {
			n.block() // as other cohorts would ask for, which keeps the ledger's clock running
		}
	}
	writeOff := n.g.Timing.WriteOff
	pass(2 * writeOff)
	n.loseOldMembers()
	n.restart(n.nodes...)
	n.until(time.Minute, "incomplete", func() bool { return n.first().Incomplete() && n.writable() })
	n.setFull(true, n.nodes[:3]...)
	if pass(2 * writeOff); n.count(record.WrittenOff) > 0 {
		t.Fatal("written off while the members had no room for what they might find")
	}
	n.setFull(false, n.nodes[:3]...)
	if pass(writeOff / 2); n.count(record.WrittenOff) > 0 {
		t.Fatal("written off before the members had had their time to look")
	}
	if pass(writeOff); n.count(record.WrittenOff) == 0 {
		t.Fatal("the search did not go on once there was room")
	}
}

// They stay for two heartbeats, and a newcomer on a busy machine may need more than one to copy their seat.
func TestNoGapOpensWhileThoseWhoDepartAreStillThereToHandOver(t *testing.T) {
	n := newNetwork(t, 20, public)
	n.run(time.Hour)
	beat := n.g.Timing.Heartbeat.Std()
	n.loseOldMembers()
	n.depart(n.members(n.first())[:3]...)
	if n.run(2*beat - time.Second); n.count(record.OpenedIncomplete) > 0 {
		t.Fatal("a gap has opened before they have gone")
	}
	if n.run(beat); n.count(record.OpenedIncomplete) == 0 {
		t.Fatal("the cohort still waits for them")
	}
}
