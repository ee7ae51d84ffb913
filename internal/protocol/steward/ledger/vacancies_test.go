package ledger

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestASilentMemberHasStandInsWithinAMinuteAndANapCopiesNothing(t *testing.T) {
	n := newNetwork(t, 40, public)
	n.run(6 * time.Hour)
	p, before, made := n.nodes[0], n.seating(), n.copiesMade()
	seats := len(n.Seats(p.id))
	n.kill(p)
	if n.run(39*time.Second - SilentAfter(&n.g.Timing)); len(n.Seats(p.id)) != seats {
		t.Fatal("it has lost seats within 39 s")
	}
	if n.run(20 * time.Second); len(n.Seats(p.id)) > 0 || n.bareSeats() != seats || !n.writable() {
		t.Fatalf("after 59 s it has %d of its %d seats, and %d stand-ins", len(n.Seats(p.id)), seats, n.bareSeats())
	}
	n.run(8 * time.Minute)
	n.restart(p)
	if n.run(time.Minute); *made > 0 || !slices.Equal(n.seating(), before) {
		t.Errorf("%d copies were made, or the cohorts are not as they were", *made)
	}
}

func TestNobodyIsStoodInForWhileOverHalfOfThePeersAreSilent(t *testing.T) {
	n := newNetwork(t, 40, public)
	before := n.seating()
	n.kill(n.nodes[:21]...)
	if n.run(time.Hour); !slices.Equal(n.seating(), before) {
		t.Error("seats have moved")
	}
}

func TestInACohortThatIsLosingMembersAStandInCopiesAtOnce(t *testing.T) {
	n := newNetwork(t, 40, public)
	for i, p := range n.members(n.first())[:5] {
		n.kill(p)
		if n.run(45 * time.Second); (bareIn(n.cohortAt(0)) == 0) != (i >= 2) {
			t.Errorf("after %d losses, %d seats are bare", i+1, bareIn(n.cohortAt(0)))
		}
		n.run(time.Hour)
	}
}

// amidChurn returns a network that has just lost a few peers, and a newcomer that has no seat yet.
func amidChurn(t *testing.T) (*network, *node) {
	n := newNetwork(t, 60, public)
	n.kill(n.nodes[:3]...)
	n.run(time.Hour)
	newcomer := n.join("", 0)
	n.run(time.Minute)
	return n, newcomer
}

func TestVacanciesThatComeTogetherAreNotHeapedOnANewcomer(t *testing.T) {
	n, newcomer := amidChurn(t)
	n.kill(n.nodes[3:8]...)
	n.run(time.Hour)
	if seats := len(n.Seats(newcomer.id)); seats < 1 || seats > 2 {
		t.Errorf("it has %d seats to copy", seats)
	}
}

func TestANewcomerGetsNoVacancyWhileItCopiesAndOthersAreIdle(t *testing.T) {
	n, newcomer := amidChurn(t)
	known, _ := n.Peer(newcomer.id)
	n.send(newcomer.identity, &record.Behind{Enrolment: known.Enrolment, Number: 1, Seats: []proof.Prefix{n.first().Prefix}})
	n.kill(n.nodes[3])
	if n.run(time.Hour); len(n.Seats(newcomer.id)) > 0 {
		t.Errorf("it was given %d seats", len(n.Seats(newcomer.id)))
	}
}

func TestAPeerThatNeverAdmitsToCopyingGetsAtMostAThirdOverItsShare(t *testing.T) {
	n := newNetwork(t, 60, public)
	liar, most := n.peers[n.nodes[0].id], 0
	for i := 1; i <= 40; i++ {
		for _, p := range n.nodes[i:] {
			known, _ := n.Peer(p.id)
			n.send(p.identity, &record.Behind{Enrolment: known.Enrolment, Number: 1, Seats: []proof.Prefix{n.first().Prefix}})
		}
		n.join("", 0)
		n.run(time.Minute)
		n.kill(n.nodes[i])
		n.run(20 * time.Minute)
		most = max(most, liar.load)
	}
	if fair := n.fairLoad(liar); most <= fair || most > fair*4/3 {
		t.Errorf("it has had %.2f times its share", float64(most)/float64(fair))
	}
}

// A former stand-in keeps its place in a seat's line, with a tenure that may have ended long before it is called on again.
func TestTheTenureOfAStandInThatWaitsForItsTurnIsNotRenewed(t *testing.T) {
	const peers = 40
	n := newNetwork(t, 0, public, func(g *proof.Genesis) { g.FoundingPeers = peers })
	for range peers {
		n.join("", 2*largeCapacity)
	}
	n.run(6 * time.Hour)
	sleeper := n.nodes[0]
	n.kill(sleeper)
	n.run(13 * time.Hour)
	n.restart(sleeper)
	n.run(n.g.Timing.Tenure.Std())
	n.kill(sleeper)
	if n.run(time.Minute); len(n.Seats(sleeper.id)) > 0 || !n.writable() {
		t.Errorf("it keeps %d seats, or a cohort cannot write", len(n.Seats(sleeper.id)))
	}
	twin, err := Restore(n.g, n.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range n.nodes {
		if has, restored := n.Share(p.id), twin.Share(p.id); has != restored {
			t.Fatalf("a peer has %+v, and in a restored ledger %+v", has, restored)
		}
	}
}
