package ledger

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

const (
	smallDisk, largeDisk = 100e9, 1e12
	aDay                 = 24 * time.Hour
)

// mixedNetwork is founded by peers of whom every second has a large disk.
func mixedNetwork(t *testing.T, peers int, options ...func(*proof.Genesis)) *network {
	n := newNetwork(t, 0, append(options, public, func(g *proof.Genesis) { g.FoundingPeers = peers })...)
	n.grain = 10_000
	for i := range peers {
		n.join("", []int64{smallDisk, largeDisk}[i%2])
	}
	n.run(aDay)
	return n
}

// usable returns how much of all the disks is used when the first is full.
func (n *network) usable() float64 {
	var offered, fullest float64
	for _, p := range n.nodes {
		offered, fullest = offered+float64(p.capacity), max(fullest, n.Share(p.id).Held.Fraction()/float64(p.capacity))
	}
	return float64(n.g.CohortSize) / fullest / offered
}

func (n *network) fallBehind(p *node, seats ...*Charter) *record.Tx {
	known, _ := n.Peer(p.id)
	n.serial++
	body := &record.Behind{Enrolment: known.Enrolment, Number: n.serial}
	for _, ch := range seats {
		body.Seats = append(body.Seats, ch.Prefix)
	}
	tx := record.Sign(n.g.Network, p.identity, body)
	n.outbox = append(n.outbox, tx)
	return tx
}

func TestANetworkThatIsRaisedToLevel7ComesToUseItsLargeDisks(t *testing.T) {
	n := mixedNetwork(t, 40, atLevel(record.Level6))
	if n.usable() > 0.3 {
		t.Fatalf("level 6 uses %.2f of the disks", n.usable())
	}
	n.levels.Next = record.Level7
	n.run(time.Hour)
	twin, err := Restore(n.g, n.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	n.watch = func(txs []*record.Tx, _ Outcome) {
		twin.Begin(n.now)
		for _, tx := range txs {
			_ = twin.Apply(n.checked(tx))
		}
		twin.End()
	}
	if n.run(3 * aDay); n.usable() < 0.8 || !bytes.Equal(twin.Snapshot(), n.Snapshot()) {
		t.Errorf("it uses %.2f of the disks, or a restored steward went its own way", n.usable())
	}
}

func TestNoClaimOfCapacityMakesAPeerACandidateWhereItsInvitationWouldNot(t *testing.T) {
	n := mixedNetwork(t, 80)
	for _, p := range n.nodes[:2] {
		reach := func() (prefixes []proof.Prefix) {
			for _, c := range n.candidacies(n.peers[p.id]) {
				prefixes = append(prefixes, c.prefix())
			}
			return prefixes
		}
		honest := reach()
		for _, p.capacity = range []int64{1 << 62, 1, smallDisk / 2, largeDisk / 4, 0} {
			n.restart(p)
			if n.run(time.Minute); slices.ContainsFunc(reach(), func(c proof.Prefix) bool { return !slices.Contains(honest, c) }) {
				t.Errorf("a claim of %d brought another cohort within reach", p.capacity)
			}
		}
		if !slices.Equal(reach(), honest) {
			t.Error("it has not got its own candidacies back")
		}
	}
}

func TestSmallClaimsDoNotMultiplyTheCohorts(t *testing.T) {
	n := newNetwork(t, 30, public)
	cohorts := n.Status().Cohorts
	for _, p := range n.nodes[:5] {
		p.capacity = defaultCapacity / 100
		n.restart(p)
	}
	if n.run(9 * aDay); n.Status().Cohorts != cohorts {
		t.Errorf("%d cohorts became %d", cohorts, n.Status().Cohorts)
	}
}

func TestTenureAloneMovesHardlyAnyOfTheLargePeersBytes(t *testing.T) {
	n := newNetwork(t, 0, public, func(g *proof.Genesis) { g.FoundingPeers = 20 })
	for range 20 {
		n.join("", largeDisk)
	}
	n.run(aDay)
	before := n.seating()
	if n.run(n.g.Timing.Tenure.Std()); !slices.Equal(n.seating(), before) {
		t.Error("seats moved in a network where nothing changed")
	}
}

func TestALargePeersTenureEndsOnceItIsFarFromTheCohort(t *testing.T) {
	n := newNetwork(t, 0, public, func(g *proof.Genesis) { g.SeatsPerPeer, g.FoundingPeers, g.Timing.WriteOff = 1, 7, 100*g.Timing.Tenure })
	for i := range 100 {
		if n.join("", largeDisk); i == 6 {
			n.run(time.Minute)
		}
	}
	far := func(p *node) bool { return !slices.Contains(n.pool.nearest(0, 28), n.peers[p.id]) }
	if n.run(aDay); !slices.ContainsFunc(n.members(n.first()), far) {
		t.Fatal("the newcomers stand before none of the founders")
	}
	if n.run(n.g.Timing.Tenure.Std()); slices.ContainsFunc(n.members(n.first()), far) {
		t.Error("a founder has outstayed its tenure")
	}
}

func TestALargeNewcomerIsGivenSeatsAsFastAsItCopiesThem(t *testing.T) {
	n := mixedNetwork(t, 60)
	p := n.join("", 3*largeDisk)
	seats := func() int { return len(n.Seats(p.id)) }
	n.until(2*aDay, "it has a seat", func() bool { return seats() > 0 })
	report, had := n.fallBehind(p, n.Seats(p.id)...), seats()
	if n.run(aDay); seats() != had {
		t.Fatalf("it went from %d seats to %d while it was still copying", had, seats())
	}
	n.fallBehind(p)
	n.until(aDay, "it has its share", func() bool { share := n.Share(p.id); return share.Held > share.Due*9/10 })
	if err := n.try(report); !errors.Is(err, ErrStale) || had > seats()/4 {
		t.Errorf("it began with %d of its %d seats, and its old report gives %v", had, seats(), err)
	}
}

func TestGrowthLeavesEveryCohortTMembersWhoHaveItsBytes(t *testing.T) {
	n := newNetwork(t, 7, public)
	for range 5 {
		n.join("", largeDisk)
	}
	newcomers := func() []*node {
		return slices.DeleteFunc(n.members(n.first()), func(p *node) bool { return p.capacity == 0 })
	}
	for range 48 {
		n.run(5 * time.Minute)
		for _, p := range newcomers() {
			n.fallBehind(p, n.first())
		}
	}
	if len(newcomers()) != 2 {
		t.Fatalf("%d members are copying at once", len(newcomers()))
	}
	n.until(8*aDay, "their word holds the cohort up no longer", func() bool { return len(newcomers()) > 2 })
}

func TestAFrozenSnapshotIsNotChangedByLaterBlocks(t *testing.T) {
	n := newNetwork(t, 12)
	want, frozen := n.Snapshot(), n.Freeze()
	n.kill(n.nodes[0])
	n.restart(n.nodes[1:]...)
	if n.run(time.Minute); !bytes.Equal(slices.Concat(frozen()...), want) {
		t.Error("it is not the snapshot that was frozen")
	}
}
