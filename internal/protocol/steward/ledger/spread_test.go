package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func isp(k byte) record.AddrRange { return record.RangeOf(netip.AddrFrom4([4]byte{11, k, 0, 1})) }

func (n *network) sightAt(stewards []proof.Secret, at record.AddrRange, nodes ...*node) {
	b := new(record.Sightings)
	for _, p := range nodes {
		b.Peers = append(b.Peers, record.Sighting{Peer: p.id, Range: at})
	}
	for _, steward := range stewards {
		n.send(steward, b)
	}
	n.run(0)
}

func (n *network) joinIn(region string) *node {
	return n.joinWith(n.invite(record.Offer{For: record.ForPeers, Uses: 1, Region: region}), 0)
}

// mostSeatsOf returns the most seats that some peers have in any cohort.
func (n *network) mostSeatsOf(nodes []*node) (most int) {
	for c := range n.within(proof.Prefix{}) {
		most = max(most, len(slices.DeleteFunc(n.members(c.charter), func(p *node) bool { return !slices.Contains(nodes, p) })))
	}
	return most
}

func TestARegionWithAQuarterOfThePeersKeepsToFSeatsThroughChurn(t *testing.T) {
	n, dice := newNetwork(t, 0, public, func(g *proof.Genesis) { g.FoundingPeers = 80 }), rand.New(rand.NewPCG(1, 1))
	var north []*node
	join := func() *node {
		if len(n.nodes)%4 != 0 {
			return n.joinIn("")
		}
		north = append(north, n.joinIn("north"))
		return north[len(north)-1]
	}
	for range 80 {
		join()
	}
	present := slices.Clone(n.nodes)
	for range 40 {
		if n.run(15 * time.Minute); n.mostSeatsOf(north) != n.g.Faults() || n.Status().Concentrated > 0 {
			t.Fatalf("it has %d seats of a cohort, and %d are concentrated", n.mostSeatsOf(north), n.Status().Concentrated)
		}
		i := dice.IntN(len(present))
		n.kill(present[i])
		present[i] = join()
	}
}

func TestSeatsMoveAwayFromAnISPThatTurnsOutToHaveOverF(t *testing.T) {
	n := newNetwork(t, 60, public)
	n.run(6 * time.Hour)
	theirs := n.nodes[:15]
	if n.mostSeatsOf(theirs) <= n.g.Faults() {
		t.Fatal("luck has kept them apart")
	}
	n.sightAt(n.stewards, isp(1), theirs...)
	twin, err := Restore(n.g, n.Snapshot())
	if err != nil || twin.Status() != n.Status() || !bytes.Equal(twin.Snapshot(), n.Snapshot()) {
		t.Fatalf("%+v, and once restored: %v", n.Status(), err)
	}
	n.until(3*time.Hour, "none has over f", func() bool { return n.mostSeatsOf(theirs) <= n.g.Faults() })
	n.run(48 * time.Hour)
	before := n.seating()
	if n.run(72 * time.Hour); n.Status().Concentrated > 0 || n.mostSeatsOf(theirs) > n.g.Faults() || !slices.Equal(n.seating(), before) {
		t.Errorf("the seats do not come to rest: %+v", n.Status())
	}
}

func TestWhereAllShareAnISPNothingMovesAndStatusSaysSo(t *testing.T) {
	n := newNetwork(t, 20, public)
	n.run(48 * time.Hour)
	before := n.seating()
	n.sightAt(n.stewards, isp(1), n.nodes...)
	if n.run(48 * time.Hour); !slices.Equal(n.seating(), before) || n.Status().Concentrated != n.Status().Cohorts {
		t.Errorf("%+v", n.Status())
	}
}

func TestAPeersRangeTakesAQuorumOfStewardsAndChangesOnceForAnEnrolment(t *testing.T) {
	n := newNetwork(t, 7)
	p := n.nodes[0]
	expect := func(when string, want record.AddrRange) {
		t.Helper()
		if got := n.Share(p.id).Range; got != want {
			t.Fatalf("%s it is in %q, want %q", when, got, want)
		}
	}
	for range 3 {
		n.sightAt(n.stewards[:2], isp(1), p)
	}
	expect("on the word of two", 0)
	n.sightAt(n.stewards[2:3], isp(2), p)
	n.sightAt(n.stewards[3:], isp(1), p)
	expect("on the word of three", isp(1))
	n.sightAt(n.stewards, isp(2), p)
	expect("under the same enrolment", isp(1))
	n.restart(p)
	n.run(0)
	if n.WantsSighting(n.stewards[0].Key(), record.Sighting{Peer: p.id, Range: isp(1)}) {
		t.Error("a restart in the same place costs a transaction")
	}
	n.sightAt(n.stewards, isp(2), p)
	expect("under a new one", isp(2))
	if err := n.try(n.sign(p.identity, &record.Sightings{})); !errors.Is(err, ErrSender) {
		t.Errorf("a peer's own word: %v", err)
	}
}

func TestAMemberThatMovesInBesideOthersLosesItsOwnSeat(t *testing.T) {
	for seat := range 3 {
		t.Run(fmt.Sprint(seat), func(t *testing.T) {
			n := newNetwork(t, 13, public, func(g *proof.Genesis) { g.SeatsPerPeer = 1 })
			three := n.members(n.first())[:3]
			n.sightAt(n.stewards, isp(1), slices.Delete(slices.Clone(three), seat, seat+1)...)
			n.run(time.Hour)
			n.sightAt(n.stewards, isp(1), three[seat])
			if n.run(time.Hour); n.mostSeatsOf(three) != 2 || n.first().Seat(three[seat].id) >= 0 {
				t.Errorf("the three have %d seats, and the one that moved has seat %d", n.mostSeatsOf(three), n.first().Seat(three[seat].id))
			}
		})
	}
}

func TestRegionsAndSightingsNeedLevel7(t *testing.T) {
	n := newNetwork(t, 7, atLevel(record.Level6))
	n.joinIn("north")
	for _, tx := range []*record.Tx{n.outbox[len(n.outbox)-1], n.sign(n.stewards[0], &record.Sightings{})} {
		if err := n.try(tx); !errors.Is(err, ErrLevel) {
			t.Errorf("%T: %v", tx.Body, err)
		}
	}
}
