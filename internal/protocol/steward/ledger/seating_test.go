package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// seating returns the members of every cohort, in order.
func (n *network) seating() (ids []proof.Key) {
	for c := range n.within(proof.Prefix{}) {
		for _, st := range c.seats {
			ids = append(ids, st.ID)
		}
	}
	return ids
}

func TestAPeerThatReturnsGetsItsOwnSeatsBackAndNoOthersMove(t *testing.T) {
	for name, goAway := range map[string]func(*network, *node){
		"after leaving": (*network).leave,
		"after silence": func(n *network, p *node) { n.kill(p) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 100, public)
			n.run(6 * time.Hour)
			p, before := n.nodes[0], n.seating()
			goAway(n, p)
			if n.run(8 * time.Hour); len(n.Seats(p.id)) > 0 {
				t.Fatal("it kept a seat")
			}
			n.restart(p)
			if n.run(time.Second); !slices.Equal(n.seating(), before) {
				t.Fatalf("it has %d seats, and the cohorts are not as they were", len(n.Seats(p.id)))
			}
		})
	}
}

func TestAPeerThatKeepsComingAndGoingMovesFewSeats(t *testing.T) {
	const rounds = 24
	n := newNetwork(t, 100, public)
	n.run(6 * time.Hour)
	p, terms, handover := n.nodes[0], n.terms, n.g.Timing.Handover.Std()
	seats := len(n.Seats(p.id))
	for range rounds {
		n.leave(p)
		n.run(handover + time.Minute)
		n.restart(p)
		n.run(handover + time.Minute)
	}
	if all := 2 * seats * rounds; n.terms-terms > all/2 {
		t.Errorf("%d terms, where moving all its seats each time would take %d", n.terms-terms, all)
	}
}

func TestALotComesFromARoundThatOpenedAfterTheAdmission(t *testing.T) {
	n := newNetwork(t, 12)
	n.run(time.Minute)
	first := n.join("", 0)
	n.block()
	shares := n.outbox // whoever sees these can work out the next seed
	n.outbox = nil
	late := n.join("", 0)
	n.outbox = append(n.outbox, shares...)
	if n.block(); !n.peers[first.id].hasLot() || n.peers[late.id].hasLot() {
		t.Fatal("only the peer that joined before the round opened should have its lot")
	}
	n.until(2*n.g.Timing.Heartbeat.Std(), "the other has its lot", n.peers[late.id].hasLot)
}

func TestAClaimOfCapacityWinsNoMoreSeatsThanTheInvitationVouchesFor(t *testing.T) {
	n := newNetwork(t, 60)
	boaster, modest := n.nodes[0], n.nodes[1]
	boaster.capacity, modest.capacity = hugeDisk, unitBytes
	n.restart(boaster, modest)
	n.run(10 * time.Minute)
	if many, few := len(n.Seats(boaster.id)), len(n.Seats(modest.id)); many > 9 || few > 4 {
		t.Errorf("where the mean is 7.5 seats, the boaster has %d and the peer with a small disk %d", many, few)
	}
}

func TestFullPeersGiveWayFirstWhereTheyStopWritesAndMakeNoNewCandidates(t *testing.T) {
	n := newNetwork(t, 60, public)
	n.run(6 * time.Hour)
	prefix, full := n.first().Prefix, n.members(n.first())[:3]
	candidates := n.candidates(prefix)
	say := func(isFull bool) {
		for _, p := range full {
			known, _ := n.Peer(p.id)
			n.send(p.identity, &record.Enrol{Previous: known.Enrolment, VotingKey: known.VotingKey, Full: isFull})
		}
	}
	seated := func(p *node) bool { return len(n.Seats(p.id)) > 0 }
	say(true)
	n.until(3*n.g.Timing.Handover.Std(), "the cohort can write", func() bool {
		return slices.ContainsFunc(full, func(p *node) bool { return n.first().Seat(p.id) < 0 })
	})
	n.until(6*time.Hour, "they have no seats", func() bool { return !slices.ContainsFunc(full, seated) })
	if !slices.Equal(n.candidates(prefix), candidates) {
		t.Error("the cohort has other candidates")
	}
	say(false)
	n.until(time.Hour, "with room, it is seated again", func() bool { return seated(full[0]) })
}

func TestPeersWhoComeAndGoDoNotSplitTheIDsForGood(t *testing.T) {
	slow.EvenIfShort(t)
	const visitors, day = 2000, 24 * time.Hour
	for name, c := range map[string]struct {
		uses     int // of each invitation
		operator string
		stay     time.Duration
	}{
		"one invitation, for a year":       {uses: visitors, stay: 365 * day},
		"one operator, for a year":         {uses: 1, operator: "library", stay: 365 * day},
		"an invitation each, for six days": {uses: 1, stay: 6 * day},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 50, public)
			var token *record.Token
			for i := range visitors {
				if i%c.uses == 0 {
					token = n.invite(record.Offer{For: record.ForPeers, Uses: c.uses, Operator: c.operator})
				}
				n.joinWith(token, 0)
			}
			if n.run(c.stay); n.pool.size() != 50+visitors {
				t.Fatalf("%d peers can be seated", n.pool.size())
			}
			for _, p := range n.nodes[50:] {
				n.leave(p)
			}
			if n.run(30 * day); n.Status().Cohorts != 64 || n.resizeAt != 0 {
				t.Errorf("50 peers are left with %d cohorts", n.Status().Cohorts)
			}
		})
	}
}

func TestCohortsMergeAgainOnceLongStayingVisitorsHaveLeft(t *testing.T) {
	const day = 24 * time.Hour
	n := newNetwork(t, 50, public)
	for range 200 {
		n.join("", 0)
	}
	if n.run(15 * day); n.Status().Cohorts != 256 {
		t.Fatalf("250 peers have %d cohorts", n.Status().Cohorts)
	}
	for _, p := range n.nodes[50:] {
		n.leave(p)
	}
	if n.run(6 * day); n.Status().Cohorts != 256 {
		t.Fatalf("only %d cohorts are left, before the change has lasted a week", n.Status().Cohorts)
	}
	n.watch = func(_ []*record.Tx, out Outcome) {
		for _, ch := range out.Charters {
			for _, old := range n.Past(ch.Prefix) {
				if old.Prefix == ch.Prefix || old.Term < ch.Since {
					continue
				}
				for _, m := range ch.Members {
					if old.Seat(m.ID) < 0 {
						t.Fatalf("%v merges %v, in which one of its members had no seat", ch.Prefix, old.Prefix)
					}
				}
			}
		}
	}
	if n.run(9 * day); n.Status().Cohorts != 64 || !n.writable() || n.count(record.OpenedIncomplete) > 0 {
		t.Errorf("50 peers are left with %+v", n.Status())
	}
	if restored, err := Restore(n.g, n.Snapshot()); err != nil || restored.Status() != n.Status() {
		t.Errorf("a snapshot after the merges: %v", err)
	}
}

func TestLastingGrowthDoublesTheCohortsOnceInAWriteOff(t *testing.T) {
	n := newNetwork(t, 12)
	for i := range 40 {
		n.join(fmt.Sprint("operator ", i/10), 0)
	}
	n.run(n.g.Timing.WriteOff.Std() / 2)
	for _, want := range []int{16, 32, 64, 64} {
		if got := 1 << n.depth; got != want {
			t.Fatalf("%d cohorts, want %d", got, want)
		}
		n.run(n.g.Timing.WriteOff.Std())
	}
}

func TestAPeerCanBeToldOfMoreSeatsThanFitInAMessage(t *testing.T) {
	n := newNetwork(t, 8, func(g *proof.Genesis) { g.SeatsPerPeer = 2 * wire.MaxLeases })
	p := n.nodes[0]
	first := n.Leases(p.id, p.voting.Key(), n.Date(), nil)
	all := append(first, n.Leases(p.id, p.voting.Key(), n.Date(), &first[len(first)-1].Prefix)...)
	leased := func(l wire.SeatLease, ch *Charter) bool { return l.Leased && l.Prefix == ch.Prefix }
	if seats := n.Seats(p.id); len(first) != wire.MaxLeases || !slices.EqualFunc(all, seats, leased) {
		t.Errorf("of %d seats, it is told of %d and then %d", len(seats), len(first), len(all)-len(first))
	}
}
