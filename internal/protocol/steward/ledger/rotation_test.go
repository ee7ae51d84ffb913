package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestFirstChartersWaitForTheFounders(t *testing.T) {
	n := newNetwork(t, 11, func(g *proof.Genesis) { g.FoundingPeers = 12 })
	if n.first() != nil || len(n.epochs) > 0 {
		t.Fatal("a charter was issued before the last founder joined")
	}
	n.join("", 0)
	n.run(0)
	if got := n.Status(); got.Cohorts != 16 || got.Unready != 0 || got.Epoch != 1 {
		t.Fatalf("founded as %+v", got)
	}
	ch := n.Cohort(atlas)
	if got := n.verdict(n.commit(ch, "map", 0, 1, 2, 3, 4)); got != proof.Anchored {
		t.Fatalf("a proof under a first charter is %v", got)
	}
	if cohorts := newNetwork(t, 7).Status().Cohorts; cohorts != 1 {
		t.Errorf("seven peers sit in %d cohorts of seven", cohorts)
	}
}

func TestIdleLedgerWantsNoBlocks(t *testing.T) {
	n := newNetwork(t, 12)
	n.restart(n.nodes[0])
	n.run(time.Minute)
	blocks := 0
	n.watch = func([]*record.Tx, Outcome) { blocks++ }
	n.run(25 * time.Minute)
	hash := n.Hash()
	n.block()
	if blocks != 1 || n.Hash() != hash {
		t.Fatalf("%d blocks while idle; hash changed: %v", blocks-1, n.Hash() != hash)
	}
}

func TestChartersAreRenewedHalfWay(t *testing.T) {
	n := newNetwork(t, 7)
	old := n.first()
	n.run(n.g.Timing.Charter.Std()/2 + time.Second)
	if got := n.first(); got.Previous != old.Hash() || got.Since != old.Term || !slices.Equal(got.Members, old.Members) {
		t.Fatalf("renewed as %+v", got)
	}
}

func TestLostPeerIsReplacedWithin20Seconds(t *testing.T) {
	n := newNetwork(t, 12)
	lost, began, terms := n.nodes[3], n.now, n.terms
	seats := len(n.Seats(lost.id))
	n.kill(lost)
	n.until(15*time.Second, "replaced", func() bool { return len(n.Seats(lost.id)) == 0 && n.writable() })
	if took := n.now.Std().Sub(began.Std()); took < n.g.Timing.Silence.Std() || n.terms-terms != seats {
		t.Fatalf("%d seats were replaced after %v, in %d terms", seats, took, n.terms-terms)
	}

	n.restart(lost) // silence did not revoke its admission
	n.until(10*time.Minute, "seated again", func() bool { return len(n.Seats(lost.id)) >= 8 })
}

func TestSleeperKeepsItsSeatUnlessItsCohortIsInDanger(t *testing.T) {
	// From level 7, all of this must be over before a stand-in is due.
	for level, nap := range map[record.Level]time.Duration{record.Level6: 5 * time.Minute, record.Level7: 15 * time.Second} {
		n := newNetwork(t, 40, public, atLevel(level))
		ch := n.first()
		n.kill(n.members(ch)[0])
		n.run(nap)
		if n.first() != ch {
			t.Fatal("a lone sleeper lost its seat early")
		}
		n.kill(n.members(ch)[1])
		if n.run(time.Second); n.first().Seat(ch.Members[0].ID) >= 0 {
			t.Fatal("a cohort with only t live members waited for a sleeper")
		}
	}
}

func TestAbsentPeerKeepsItsSeatWhileNobodyCanTakeIt(t *testing.T) {
	n := newNetwork(t, 7)
	ch := n.first()
	n.kill(n.nodes[:3]...)
	n.restart(n.nodes[3])
	if n.run(2 * time.Hour); n.first() != ch {
		t.Fatal("a term was issued with fewer than t live members")
	}
	spare := n.join("", 0)
	n.until(time.Second, "writable", n.writable)
	if got := n.first(); len(got.Members) != 7 || got.Seat(spare.id) < 0 {
		t.Fatalf("the spare peer was not seated: %+v", got)
	}
}

func TestAddressChangeStartsNoTerm(t *testing.T) {
	n := newNetwork(t, 12)
	p, terms := n.nodes[0], n.terms
	known, _ := n.Peer(p.id)
	n.send(p.identity, &record.Enrol{Previous: known.Enrolment, VotingKey: known.VotingKey, Addrs: []string{"/dns/moved"}})
	n.run(time.Minute)
	if addrs := n.Contact(p.id).Addrs; n.terms != terms || addrs[0] != "/dns/moved" {
		t.Fatalf("%d new terms, addresses %v", n.terms-terms, addrs)
	}
}

func TestRestartOfEverythingCostsSecondsAndFewTerms(t *testing.T) {
	for _, spread := range []time.Duration{0, 500 * time.Millisecond, 3 * time.Second} {
		t.Run(spread.String(), func(t *testing.T) {
			n := newNetwork(t, 12)
			n.now = n.now.Add(proof.Duration(10 * time.Minute))
			terms := n.terms
			for _, p := range n.nodes {
				p.down = true
			}
			for _, p := range n.nodes {
				n.restart(p)
				n.run(spread / 12)
			}
			took := n.until(2*time.Second, "writable", n.writable)
			n.run(time.Minute)
			each := float64(n.terms-terms) / 16
			t.Logf("writable %v after the last start, with %.1f terms a cohort", took, each)
			if each > 3 || n.count(record.OpenedIncomplete) > 0 {
				t.Fatalf("%.1f terms a cohort; %+v", each, n.Status())
			}
		})
	}
}

func TestFlappingPeerCannotKeepItsCohortClosed(t *testing.T) {
	n := newNetwork(t, 7)
	n.lag = 3 * time.Second // longer than Rekey
	open := 0
	for range 600 {
		n.restart(n.nodes[0])
		if n.run(200 * time.Millisecond); n.writable() {
			open++
		}
	}
	if open < 200 || n.count(record.OpenedIncomplete) > 0 {
		t.Fatalf("open at %d of 600 moments; %+v", open, n.Status())
	}
}

func TestIncompleteTermIsWrittenOffWithin60Seconds(t *testing.T) {
	n := newNetwork(t, 12)
	old, began := n.first(), n.now
	n.loseOldMembers()
	n.kill(n.members(old)[:3]...)
	n.until(time.Minute, "incomplete", func() bool { return n.first().Incomplete() })
	ch := n.first()
	if past := n.Past(ch.Prefix); ch.Since != ch.Term || ch.Gap != (proof.Gap{From: old.Term, To: ch.Term}) || past[len(past)-1] != old {
		t.Fatalf("opened as %+v", ch)
	}
	n.restart(n.members(ch)[6])
	if n.run(5 * time.Second); n.first() == ch || n.first().Gap != ch.Gap {
		t.Fatal("the next term did not inherit the gap")
	}
	n.until(time.Minute, "written off", func() bool { return n.Status().Incomplete == 0 })
	took := n.now.Std().Sub(began.Std())
	if t.Logf("written off after %v", took); took > time.Minute || n.count(record.WrittenOff) != n.count(record.OpenedIncomplete) {
		t.Fatalf("after %v: %+v", took, n.Status())
	}
	if got := n.Reports(0, 1000); !slices.Equal(got, n.reports) {
		t.Fatalf("kept reports %v, made %v", got, n.reports)
	}
}

func TestAWriteOffOutlastsSplitsAndLaterGaps(t *testing.T) {
	n := newNetwork(t, 7)
	openGap := func() proof.Gap {
		n.loseOldMembers()
		n.restart(n.nodes...)
		n.until(time.Minute, "incomplete", func() bool { return n.first().Incomplete() && n.writable() })
		return n.first().Gap
	}
	lost := proof.Gap{To: openGap().To}
	n.until(time.Minute, "written off", func() bool { return n.Status().Incomplete == 0 })
	if n.first().Gap != lost {
		t.Fatalf("written off as %v, want %v", n.first().Gap, lost)
	}

	if second := openGap(); second.From < lost.To {
		t.Fatalf("the second gap, %v, looks for terms that were written off", second)
	}
	n.reportReady(true, n.first())
	if n.run(0); n.count(record.Healed) == 0 || n.first().Gap != lost {
		t.Fatalf("healed as %v, want %v", n.first().Gap, lost)
	}

	before := n.first().Prefix.Len
	for i := range 30 {
		n.join(fmt.Sprint("newcomer ", i), 0)
	}
	n.until(10*time.Minute, "split", func() bool { return n.first().Prefix.Len > before })
	for c := range n.within(n.first().Prefix.Truncate(before)) {
		if c.charter.Gap != lost {
			t.Errorf("%v has the gap %v, want %v", c.prefix(), c.charter.Gap, lost)
		}
	}
}

func TestGapHealsOnceTMembersAreWhole(t *testing.T) {
	n := newNetwork(t, 7)
	n.loseOldMembers()
	n.restart(n.nodes...)
	n.until(time.Minute, "incomplete", func() bool { return n.first().Incomplete() && n.writable() })
	ch := n.first()
	n.reportReady(true, ch)
	fifth := n.outbox[4]
	n.outbox = n.outbox[:4]
	if n.run(time.Second); n.first() != ch {
		t.Fatal("four members healed a gap")
	}
	n.outbox = append(n.outbox, fifth)
	if n.run(0); n.first().Incomplete() || n.first().Since != ch.Term || n.count(record.Healed) != 1 {
		t.Fatalf("healed as %+v", n.first())
	}
}

func TestAGapIsNotWrittenOffWhileNobodyIsThereToLookForIt(t *testing.T) {
	n := newNetwork(t, 7)
	n.loseOldMembers()
	n.restart(n.nodes...)
	n.until(time.Minute, "incomplete", func() bool { return n.first().Incomplete() && n.writable() })
	sleepers := n.nodes[:3]
	n.kill(sleepers...)
	for end := n.now.Add(3 * n.g.Timing.WriteOff); n.now < end; n.run(time.Second) {
		n.block() // as other cohorts would ask for, which keeps the ledger's clock running
	}
	for _, p := range sleepers {
		p.down = false
	}
	n.observe(n.stewards, false, sleepers...)
	if n.run(n.g.Timing.Handover.Std() / 2); n.count(record.WrittenOff) > 0 {
		t.Fatal("written off before the members who woke had time to look")
	}
	n.until(2*n.g.Timing.Handover.Std(), "written off", func() bool { return n.count(record.WrittenOff) > 0 })
}

func TestFlappingCannotPutOffAnIncompleteTermForEver(t *testing.T) {
	for _, flappers := range []int{1, 3, 7} {
		t.Run(fmt.Sprint(flappers), func(t *testing.T) {
			n := newNetwork(t, 7)
			n.loseOldMembers()
			for began := n.now; !n.first().Incomplete(); n.run(2500 * time.Millisecond) {
				if n.restart(n.nodes[:flappers]...); n.now > began.Add(6*n.g.Timing.Handover) {
					t.Fatal("still waiting for the old members")
				}
			}
		})
	}
}

func TestDowntimeOpensNoIncompleteTerm(t *testing.T) {
	downtimes := map[string]func(*network){
		"of the ledger": func(n *network) { n.now = n.now.Add(proof.Duration(10 * time.Minute)); n.block() },
		"of every peer": func(n *network) { n.kill(n.nodes...); n.run(10 * time.Minute) },
	}
	for name, downtime := range downtimes {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 20)
			before := n.members(n.first())
			n.loseOldMembers()
			n.restart(before[0])
			n.run(3 * time.Second)
			downtime(n)
			n.stuck = func(*Charter) bool { return false }
			for _, p := range n.nodes {
				n.restart(p)
				n.run(200 * time.Millisecond)
			}
			n.until(5*time.Second, "writable", n.writable)
			if len(n.reports) > 0 || !slices.Equal(n.members(n.first()), before) {
				t.Fatalf("reports %v, or seats moved", n.reports)
			}
		})
	}
}

func TestStewardsCutOffFromMostPeersWaitOutTheOutage(t *testing.T) {
	n := newNetwork(t, 40, public)
	terms := n.terms
	for some := range slices.Chunk(n.nodes[:24], 6) { // not all are missed at once
		n.observe(n.stewards, true, some...)
		n.run(n.g.Timing.Heartbeat.Std() / 4)
	}
	if n.run(23 * time.Hour); n.terms != terms || !n.Status().Outage {
		t.Fatalf("%d new terms in an outage; %+v", n.terms-terms, n.Status())
	}
	n.until(2*time.Hour, "replaced", func() bool { return len(n.Seats(n.nodes[0].id)) == 0 })
}

// watchMoves fails if a cohort changes more than one seat, or before it has settled.
func watchMoves(n *network) {
	last := make(map[proof.Prefix]proof.Time)
	n.watch = func(_ []*record.Tx, out Outcome) {
		for _, ch := range out.Charters {
			old := n.Past(ch.Prefix)[0]
			fresh := slices.DeleteFunc(slices.Clone(ch.Members), func(m proof.Member) bool { return old.Seat(m.ID) >= 0 })
			if len(fresh) == 0 {
				continue
			}
			if len(fresh) > 1 || ch.Since != old.Term || n.now < last[ch.Prefix].Add(n.g.Timing.Handover) {
				n.t.Fatalf("cohort %v took %d new members in haste", ch.Prefix, len(fresh))
			}
			last[ch.Prefix] = n.now
		}
	}
}

func TestLeaversHandOverOneSeatAtATime(t *testing.T) {
	n := newNetwork(t, 12)
	watchMoves(n)
	for _, p := range n.nodes[:5] {
		n.leave(p)
	}
	n.until(2*time.Minute, "all have left", func() bool {
		return !slices.ContainsFunc(n.nodes[:5], func(p *node) bool { return len(n.Seats(p.id)) > 0 })
	})
}

func TestLeaverNeedNotWaitForAWriteOff(t *testing.T) {
	n := newNetwork(t, 14, public)
	n.loseOldMembers()
	n.kill(n.members(n.first())[:3]...)
	n.until(time.Hour, "incomplete", func() bool { return n.first().Incomplete() })
	gap, leaver := n.first().Gap, n.members(n.first())[6]
	n.leave(leaver)
	n.until(time.Hour, "unseated", func() bool { return n.first().Seat(leaver.id) < 0 })
	if n.first().Gap != gap {
		t.Fatalf("the gap %v became %v", gap, n.first().Gap)
	}
}

func TestLeaverWaitsForNewcomersOnlyIfTooFewOthersHaveTheBytes(t *testing.T) {
	for lost, waits := range map[int]bool{3: false, 4: true} {
		n := newNetwork(t, 40, public)
		members := n.members(n.first())
		for _, p := range members[:lost] {
			for _, steward := range n.stewards {
				n.send(steward, &record.Convict{Peer: p.id})
			}
			n.run(time.Second)
		}
		leaver := members[6]
		n.leave(leaver)
		if n.run(time.Second); n.first().Seat(leaver.id) >= 0 != waits {
			t.Errorf("with %d members just replaced, want the leaver to wait: %v", lost, waits)
		}
		if n.run(n.g.Timing.Handover.Std()); n.first().Seat(leaver.id) >= 0 {
			t.Errorf("with %d members replaced a Handover ago, the leaver is still seated", lost)
		}
	}
}

func TestLeaverIsRelievedInACohortOfAnySize(t *testing.T) {
	for size := 1; size <= 4; size++ {
		n := newNetwork(t, 8, func(g *proof.Genesis) { g.CohortSize, g.Threshold = size, size/2+1 })
		leaver := n.members(n.first())[0]
		n.leave(leaver)
		n.until(time.Second, "unseated", func() bool { return len(n.Seats(leaver.id)) == 0 })
	}
}

func TestHandoverIsGivenUpEarlyOnlyIfTheStewardsMissTooManyAsWell(t *testing.T) {
	for dead, early := range map[int]bool{2: false, 3: true} {
		n := newNetwork(t, 40, public)
		n.loseOldMembers()
		n.kill(n.members(n.first())[:dead]...)
		took := n.until(time.Hour, "incomplete", func() bool { return n.first().Incomplete() })
		if early && took > n.g.Timing.Lease.Std() || !early && took < n.g.Timing.Handover.Std() {
			t.Errorf("with %d members dead, the term was incomplete after %v", dead, took)
		}
	}
}

func TestACohortThatLosesThreeCanGoOnAsSoonAsTheirLeasesAreSurelyOver(t *testing.T) {
	n := newNetwork(t, 40, public)
	n.loseOldMembers()
	died, timing := n.Now().Std(), &n.g.Timing
	n.kill(n.members(n.first())[:3]...)
	n.until(time.Hour, "incomplete", func() bool { return n.first().Incomplete() })
	if took := n.Now().Std().Sub(died); took < timing.Lease.Std() || took > timing.LeaseWait()+timing.Heartbeat.Std() {
		t.Errorf("the term was incomplete after %v, with leases of %v", took, timing.Lease.Std())
	}
}

func TestAMemberLeftHalfwayThroughAHandoverGetsANewTermWhenItIsNeeded(t *testing.T) {
	for dead, needed := range map[int]bool{1: false, 2: true} {
		n := newNetwork(t, 7, public) // so that nobody can be replaced
		first, members := n.first().Term, n.members(n.first())
		n.restart(members[0])
		members[0].down = true // it is heard, but does not report
		n.until(time.Hour, "ready", func() bool { return n.first().Term > first && n.Status().Unready == 0 })
		members[0].down = false

		term := n.first().Term
		n.kill(members[1 : 1+dead]...)
		if n.run(n.g.Timing.Rekey.Std() / 2); n.first().Term != term {
			t.Errorf("with %d dead, the late member was given no time", dead)
		}
		if n.run(n.g.Timing.Rekey.Std()); n.first().Term > term != needed {
			t.Errorf("with %d dead, want a new term by now: %v", dead, needed)
		}
		n.run(time.Hour)
		if ch := n.first(); ch.Term > term != needed || ch.Incomplete() || n.Status().Unready > 0 {
			t.Errorf("with %d dead, term %d was followed by %+v", dead, term, ch.Charter)
		}
	}
}

func TestTheSeatsOfACrowdOfDeadPeersAreGivenAwayInTurn(t *testing.T) {
	const peers, dead = 400, 56
	n := newNetwork(t, peers, public)
	heartbeat := n.g.Timing.Heartbeat.Std()
	n.kill(n.nodes[:dead]...)
	// waiting counts the cohorts that seat so many of the dead, or more.
	waiting := func(least int) (cohorts int) {
		for c := range n.within(proof.Prefix{}) {
			if len(c.seats)-countLive(c.seats) >= least {
				cohorts++
			}
		}
		return cohorts
	}
	n.run(2*heartbeat + time.Second)
	if stuck := waiting(3); stuck > 0 {
		t.Errorf("%d cohorts that cannot write are waiting", stuck)
	}
	n.until(4*heartbeat, "every cohort can spare a member", func() bool { return waiting(2) == 0 })
	n.run(StandInAfter(&n.g.Timing) - n.AwayFor(n.nodes[0].id) - SilentAfter(&n.g.Timing))

	want := heartbeat * time.Duration(waiting(1)*n.g.CohortSize) / (peers - dead)
	took := n.until(12*heartbeat, "all are replaced", func() bool { return waiting(1) == 0 })
	if want < heartbeat || (took-want).Abs() > want/20 {
		t.Errorf("the rest took %v, want %v", took, want)
	}
}

func TestMembersWhomOnlyTheStewardsMissOpenNoGap(t *testing.T) {
	n := newNetwork(t, 40, public)
	n.observe(n.stewards, true, n.members(n.first())[:3]...)
	if n.run(time.Hour); n.count(record.OpenedIncomplete) > 0 {
		t.Fatalf("%+v", n.Status())
	}
}

func TestNoSeatIsHeldBeyondItsTenure(t *testing.T) {
	n := newNetwork(t, 14, public)
	watchMoves(n)
	stayed := n.members(n.first())
	for range 90 * 24 {
		n.run(time.Hour)
		stayed = slices.DeleteFunc(stayed, func(p *node) bool { return n.first().Seat(p.id) < 0 })
	}
	if len(stayed) > 0 {
		t.Fatalf("%d members outstayed their tenure", len(stayed))
	}
}

func TestGrowthSplitsPrefixesAndSharesOutSeats(t *testing.T) {
	n := newNetwork(t, 7)
	watchMoves(n)
	for range 53 {
		n.join("", 0)
		n.run(time.Second)
	}
	n.run(20 * time.Minute)
	if got := n.Status().Cohorts; got != 64 {
		t.Fatalf("%d cohorts for 60 peers", got)
	}
	for _, p := range n.nodes {
		if seats := len(n.Seats(p.id)); seats < 6 || seats > 10 {
			t.Errorf("a peer has %d seats where the mean is 7.5", seats)
		}
	}
}

func TestSeatsFollowCapacityAndKeepOperatorsApart(t *testing.T) {
	n := newNetwork(t, 0, func(g *proof.Genesis) { g.FoundingPeers = 160 })
	for i := range 160 {
		n.join(fmt.Sprint("operator ", i/8), int64(1+2*(i%2))*4*unitBytes)
	}
	n.run(10 * time.Minute)
	var seats [2]int
	for i, p := range n.nodes {
		seats[i%2] += len(n.Seats(p.id))
	}
	if ratio := float64(seats[1]) / float64(seats[0]); ratio < 2.5 || ratio > 3.5 {
		t.Errorf("three times the capacity drew %.2f times the seats", ratio)
	}
	for c := range n.within(proof.Prefix{}) {
		for i, st := range c.seats {
			if clashes(c.seats, i, st.peer) > 0 {
				t.Fatalf("%s has two seats in cohort %v", st.Operator, c.prefix())
			}
		}
	}
}

func TestStatusCountsTheCohortsInWhichOneOperatorHasOverFSeats(t *testing.T) {
	for alices, want := range map[int]int{0: 0, 2: 0, 3: 1, 7: 1} {
		n := newNetwork(t, 0, func(g *proof.Genesis) { g.FoundingPeers = 7 })
		for i := range 7 {
			if i < alices {
				n.join("alice", 0)
			} else {
				n.join("", 0)
			}
		}
		n.run(time.Minute)
		if s := n.Status(); s.Cohorts != 1 || s.Concentrated != want {
			t.Errorf("with %d of 7 seats: %d of %d cohorts, want %d", alices, s.Concentrated, s.Cohorts, want)
		}
	}
}

func TestALeaverDoesNotWaitForItsCohortsTurnToReplaceTheDead(t *testing.T) {
	const peers, dead = 400, 56
	n := newNetwork(t, peers, public)
	n.kill(n.nodes[:dead]...)
	n.until(2*n.g.Timing.Silence.Std(), "all are absent", func() bool { return n.Status().Peers[record.Absent] == dead })
	leaver := n.nodes[dead]
	n.leave(leaver)
	n.until(n.g.Timing.Heartbeat.Std(), "the leaver has no seat", func() bool { return len(n.Seats(leaver.id)) == 0 })
}

// Seats then move more slowly than tenures end, so every member is soon overdue.
func TestEveryMemberRotatesThoughTenuresAreShorterThanAHandover(t *testing.T) {
	n := newNetwork(t, 14, func(g *proof.Genesis) { g.SeatsPerPeer, g.FoundingPeers, g.Timing.Tenure = 1, 13, g.Timing.Handover/2 })
	first := n.members(n.first())
	n.until(10*n.g.Timing.Handover.Std(), "every first member has given up its seat", func() bool {
		first = slices.DeleteFunc(first, func(p *node) bool { return n.first().Seat(p.id) < 0 })
		return len(first) == 0
	})
}
