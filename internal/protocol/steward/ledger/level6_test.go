package ledger

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func (n *network) reportFull(p *node, full bool) {
	known, _ := n.Peer(p.id)
	n.send(p.identity, &record.Enrol{Previous: known.Enrolment, VotingKey: known.VotingKey, Addrs: known.Addrs, CapacityBytes: p.capacity, Full: full})
	n.run(0)
}

// overfill waits until p has a seat, and has it lose all its seats for being full.
func (n *network) overfill(p *node) {
	n.until(10*time.Minute, "the peer has a seat", func() bool { return len(n.Seats(p.id)) > 0 })
	n.reportFull(p, true)
	n.until(10*time.Minute, "the full peer has no seat", func() bool { return len(n.Seats(p.id)) == 0 })
}

// The peer fills up whenever it is seated, and has room again once it has released the seat's bytes.
func TestAPeerThatIsSmallerThanASeatIsNotSeatedAgainAndAgain(t *testing.T) {
	const rounds = 8
	n, seatings := newNetwork(t, 7, atLevel(record.Level6)), 0
	small := n.join("", 16e6)
	for range rounds {
		if n.run(2 * time.Minute); len(n.Seats(small.id)) > 0 {
			seatings++
			n.reportFull(small, true)
			n.until(10*time.Minute, "the full peer has no seat", func() bool { return len(n.Seats(small.id)) == 0 })
			n.reportFull(small, false)
		}
	}
	if seatings > rounds/2 {
		t.Errorf("the peer has taken and dropped a seat in %d rounds of %d", seatings, rounds)
	}
}

// A peer stays full until it has released the bytes, which takes a Release or far longer.
func TestAFullPeersWaitBeginsWhenItHasRoomAgain(t *testing.T) {
	for _, releases := range []time.Duration{1, 10} {
		n := newNetwork(t, 7, atLevel(record.Level6))
		small, release := n.join("", 16e6), n.g.Timing.Release.Std()
		n.overfill(small)
		n.run(releases * release)
		n.reportFull(small, false)
		if n.run(3 * release); len(n.Seats(small.id)) > 0 {
			t.Errorf("after it was full for %v, the peer is seated again with no wait", releases*release)
		}
		n.until(10*time.Minute, "the peer is tried again", func() bool { return len(n.Seats(small.id)) > 0 })
	}
}

func TestAPeerThatWaitsStillRelievesAFullOne(t *testing.T) {
	n := newNetwork(t, 7, atLevel(record.Level6))
	small, other := n.join("", 16e6), n.nodes[0]
	n.overfill(small)
	n.reportFull(small, false)
	n.reportFull(other, true)
	n.until(2*n.g.Timing.Release.Std(), "the waiting peer takes a seat", func() bool { return len(n.Seats(small.id)) > 0 })
}

func TestADoubledLimitEndsAFullPeersWaitWhateverItsInvitationSays(t *testing.T) {
	for _, c := range []struct {
		vouched, from, to int64
		ends              bool
	}{
		{0, 16e6, 1e9, true},
		{31e6, 16e6, 1e9, true},
		{0, 50e9, 100e9, true},
		{0, 16e6, 0, true},
		{0, 16e6, 24e6, false},
		{0, 0, 500e9, false}, // it has only measured its uplink
	} {
		n := newNetwork(t, 7, atLevel(record.Level6))
		p := n.joinWith(n.invite(record.Offer{For: record.ForPeers, Uses: 1, CapacityBytes: c.vouched}), c.from)
		for range 2 {
			n.overfill(p)
			n.reportFull(p, false)
		}
		p.capacity = c.to
		n.restart(p)
		if n.run(3 * n.g.Timing.Release.Std()); len(n.Seats(p.id)) > 0 != c.ends {
			t.Errorf("%+v: the peer has %d seats", c, len(n.Seats(p.id)))
		}
	}
}

// From level 7 a share goes by the true capacity, so such a peer is not even tried.
func TestAtLevel7APeerThatIsSmallerThanASeatGetsNone(t *testing.T) {
	n := newNetwork(t, 7)
	small := n.join("", 16e6)
	n.watch = func([]*record.Tx, Outcome) {
		if len(n.Seats(small.id)) > 0 {
			t.Fatal("the peer has a seat")
		}
	}
	n.run(time.Hour)
}

// Its share is a part of all blocks, however many bytes that is, so a peer of any size can still fill up.
func TestAtLevel7AFullPeerWaitsStillRelievesOthersAndIsTriedAgain(t *testing.T) {
	for _, end := range []string{"time", "relief", "a doubled limit"} {
		n := newNetwork(t, 7)
		p, release := n.join("", defaultCapacity), n.g.Timing.Release.Std()
		for range 2 { // the first wait is short
			n.overfill(p)
			n.run(10 * release)
			n.reportFull(p, false)
		}
		if n.run(release); len(n.Seats(p.id)) > 0 {
			t.Fatal("the peer is seated again with no wait")
		}
		limit := 2 * release
		switch end {
		case "time":
			if n.run(limit); len(n.Seats(p.id)) > 0 {
				t.Fatal("the wait is too short to tell what has ended it")
			}
			limit = 10 * time.Minute
		case "relief":
			n.reportFull(n.nodes[0], true)
		default:
			p.capacity *= 2
			n.restart(p)
		}
		n.until(limit, "the peer is seated after "+end, func() bool { return len(n.Seats(p.id)) > 0 })
	}
}

// Three members are back a minute before a write-off's time is over, and it takes five minutes to merge them.
func TestAGapIsNotWrittenOffWhileThoseWhoHaveReturnedAreMerged(t *testing.T) {
	n := newNetwork(t, 10, public, func(g *proof.Genesis) { g.SeatsPerPeer = 1 })
	sleepers, back := n.members(n.first())[:3], n.now.Add(n.g.Timing.WriteOff-proof.Duration(time.Minute))
	n.loseOldMembers()
	n.kill(sleepers...)
	if n.run(back.Std().Sub(n.now.Std())); !n.first().Incomplete() {
		t.Fatal("the cohort is not looking for them")
	}
	for _, p := range sleepers {
		p.down = false
	}
	n.observe(n.stewards, false, sleepers...)
	if n.run(5 * time.Minute); n.count(record.WrittenOff) > 0 {
		t.Error("the gap is written off, though the missing were back in time")
	}
}

func TestMembersThatKeepReturningDelayAWriteOffOnlySoLong(t *testing.T) {
	n := newNetwork(t, 10, func(g *proof.Genesis) { g.SeatsPerPeer = 1 })
	sleepers, timing := n.members(n.first())[:3], &n.g.Timing
	n.loseOldMembers()
	n.kill(sleepers...)
	n.until(time.Minute, "incomplete", func() bool { return n.first().Incomplete() })
	for end := n.now.Add(2*timing.WriteOff + proof.Duration(n.g.Threshold*stallLimit)*timing.Handover); n.now < end; n.reopen() {
		n.run(timing.Silence.Std())
		n.restart(sleepers[0])
		n.kill(sleepers[0])
	}
	if n.count(record.WrittenOff) == 0 {
		t.Error("one member keeps the gap open")
	}
}
