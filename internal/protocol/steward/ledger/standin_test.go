package ledger

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// bareSeats counts them in every cohort.
func (n *network) bareSeats() (bare int) {
	for c := range n.within(proof.Prefix{}) {
		bare += bareIn(c)
	}
	return bare
}

func bareIn(c *cohort) int {
	return len(slices.DeleteFunc(slices.Clone(c.seats), func(st seat) bool { return !st.bare }))
}

// copiesMade counts the times that a peer is set to fetch the bytes of a cohort in which it has never had them.
func (n *network) copiesMade() *int {
	type holding struct {
		prefix proof.Prefix
		id     proof.Key
	}
	made, had := new(int), make(map[holding]bool)
	n.watch = func([]*record.Tx, Outcome) {
		for c := range n.within(proof.Prefix{}) {
			for _, st := range c.seats {
				if h := (holding{c.prefix(), st.ID}); !st.bare && !had[h] {
					had[h] = true
					*made++
				}
			}
		}
	}
	n.watch(nil, Outcome{})
	*made = 0
	return made
}

func (n *network) spendNight(sleepers ...*node) {
	n.kill(sleepers...)
	n.run(8 * time.Hour)
	n.restart(sleepers...)
	n.run(16 * time.Hour)
}

func TestASleeperCostsOneCopyOfItsSeatsHoweverOftenItSleepsAndEvenIfItDies(t *testing.T) {
	n := newNetwork(t, 40, public)
	n.run(6 * time.Hour)
	p, before, made := n.nodes[0], n.seating(), n.copiesMade()
	seats := len(n.Seats(p.id))
	for range 4 {
		if n.spendNight(p); !slices.Equal(n.seating(), before) || n.bareSeats() > 0 {
			t.Fatal("by day, the cohorts are not as they were")
		}
	}
	n.kill(p)
	if n.run(11 * time.Hour); n.bareSeats() != seats || len(n.Seats(p.id)) > 0 || !n.writable() {
		t.Fatalf("%d of its %d seats have stand-ins who wait for it", n.bareSeats(), seats)
	}
	if n.run(time.Hour); n.bareSeats() > 0 || *made != seats {
		t.Errorf("after twelve hours, %d stand-ins still wait, and %d copies were made of its %d seats", n.bareSeats(), *made, seats)
	}
}

func TestAPeerThatStopsInGoodOrderIsWaitedForFromItsFirstNight(t *testing.T) {
	n := newNetwork(t, 20, public)
	n.run(6 * time.Hour)
	p, before, made := n.nodes[0], n.seating(), n.copiesMade()
	known, _ := n.Peer(p.id)
	n.send(p.identity, &record.Depart{Enrolment: known.Enrolment})
	if n.spendNight(p); *made > 0 || !slices.Equal(n.seating(), before) {
		t.Errorf("%d copies were made, or the cohorts are not as they were", *made)
	}
}

func TestNobodyWaitsForAPeerThatHasNeverComeBackOrCannot(t *testing.T) {
	for name, lose := range map[string]func(*network, *node){
		"it has never been away": func(n *network, p *node) {
			n.kill(p)
			n.run(n.g.Timing.Silence.Std())
		},
		"it has not been away for a week": func(n *network, p *node) {
			n.spendNight(p)
			n.run(n.g.Timing.WriteOff.Std())
			n.kill(p)
			n.run(n.g.Timing.Silence.Std())
		},
		"it comes back only for long enough to be waited for again": func(n *network, p *node) {
			n.spendNight(p)
			n.kill(p)
			n.run(8 * time.Hour)
			n.restart(p)
			n.run(time.Minute)
			n.kill(p)
			n.run(n.g.Timing.Silence.Std())
		},
		"it is back with an empty disk": func(n *network, p *node) {
			n.spendNight(p)
			n.kill(p)
			n.run(time.Hour)
			enrol := n.start(p)
			enrol.Store[0]++
			n.send(p.identity, enrol)
		},
		"it is evicted in its sleep": func(n *network, p *node) {
			n.spendNight(p)
			n.kill(p)
			n.run(time.Hour)
			for _, steward := range n.stewards {
				n.send(steward, &record.Convict{Peer: p.id})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 20, public)
			n.run(6 * time.Hour)
			lose(n, n.nodes[0])
			if n.run(2 * time.Minute); n.bareSeats() > 0 || len(n.Seats(n.nodes[0].id)) > 0 {
				t.Errorf("%d seats are bare, and it still has %d", n.bareSeats(), len(n.Seats(n.nodes[0].id)))
			}
		})
	}
}

func TestHoweverManySleepTMembersHoldTheBytes(t *testing.T) {
	n := newNetwork(t, 40, public)
	n.run(6 * time.Hour)
	sleepers := n.members(n.first())[:4]
	for _, p := range sleepers {
		n.spendNight(p)
	}
	for i, p := range sleepers {
		n.kill(p)
		n.run(time.Hour)
		if bare, spare := bareIn(n.cohortAt(0)), n.g.CohortSize-n.g.Threshold; bare > spare || i < spare && bare != i+1 {
			t.Errorf("with %d asleep, %d seats are bare", i+1, bare)
		}
	}
}

func TestACohortThatHasJustLostTwoMembersWaitsForNobody(t *testing.T) {
	n := newNetwork(t, 40, public)
	n.run(6 * time.Hour)
	members := n.members(n.first())
	n.spendNight(members[0])
	n.kill(members[1:3]...)
	n.run(time.Hour)
	n.kill(members[0])
	if n.run(time.Hour); bareIn(n.cohortAt(0)) > 0 {
		t.Error("a seat is bare")
	}
}

func TestALostSleeperIsWhollyReplacedWithin20SecondsInTheLocalTiming(t *testing.T) {
	n := newNetwork(t, 12)
	p := n.nodes[3]
	n.kill(p)
	n.run(20 * time.Second)
	n.restart(p)
	n.run(5 * time.Second)
	n.kill(p)
	n.until(16*time.Second-SilentAfter(&n.g.Timing), "replaced", func() bool { return len(n.Seats(p.id))+n.bareSeats() == 0 })
}

func TestANewcomerWaitsForVacanciesWhereTheyAreLikely(t *testing.T) {
	n := newNetwork(t, 40, public)
	n.run(6 * time.Hour)
	made, seats := n.copiesMade(), len(n.Seats(n.nodes[0].id))
	n.kill(n.nodes[0])
	n.run(time.Hour)
	newcomer := n.join("", 0)
	if n.run(20 * time.Hour); *made != seats {
		t.Errorf("%d copies were made for %d seats that were lost", *made, seats)
	}
	n.until(12*time.Hour, "with no more vacancies, it is given its share", func() bool { return len(n.Seats(newcomer.id)) >= seats-2 })
}

// A member that comes back with an empty disk has no more of the bytes than a newcomer in its place would.
func TestACohortWhoseMembersHaveJustLostTheirDisksWaitsForNobody(t *testing.T) {
	n := newNetwork(t, 40, public)
	n.run(6 * time.Hour)
	members := n.members(n.first())
	sleepers, wiped := members[:2], members[2:5]
	for _, p := range sleepers {
		n.spendNight(p)
	}
	n.kill(sleepers...)
	if n.run(time.Hour); bareIn(n.cohortAt(0)) != len(sleepers) {
		t.Fatal("the sleepers are not waited for")
	}
	for _, p := range wiped {
		enrol := n.start(p)
		enrol.Store[0]++
		n.send(p.identity, enrol)
		n.run(time.Minute)
	}
	if bare := bareIn(n.cohortAt(0)); bare > 0 {
		t.Errorf("%d seats are bare, though %d of the other members have just lost their disks", bare, len(wiped))
	}
}
