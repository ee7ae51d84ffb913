package ledger

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// The peer fills up whenever it is seated, and has room again once it has released the seat's bytes.
func TestAPeerThatIsSmallerThanASeatIsNotSeatedAgainAndAgain(t *testing.T) {
	const rounds = 8
	n, seatings := newNetwork(t, 7), 0
	small := n.join("", 16e6)
	report := func(full bool) {
		known, _ := n.Peer(small.id)
		n.send(small.identity, &record.Enrol{Previous: known.Enrolment, VotingKey: known.VotingKey, Addrs: known.Addrs, CapacityBytes: small.capacity, Full: full})
	}
	for range rounds {
		if n.run(2 * time.Minute); len(n.Seats(small.id)) > 0 {
			seatings++
			report(true)
			n.until(10*time.Minute, "the full peer has no seat", func() bool { return len(n.Seats(small.id)) == 0 })
			report(false)
		}
	}
	if seatings > rounds/2 {
		t.Errorf("the peer has taken and dropped a seat in %d rounds of %d", seatings, rounds)
	}
}

func TestAnExpiredInvitationStaysExpiredWhenClocksAreSetBack(t *testing.T) {
	n, owner := newNetwork(t, 7), prooftest.Secret("late owner")
	token := n.invite(record.Offer{For: record.ForCollections, Uses: 1, Expires: n.now.Add(proof.Duration(time.Minute))})
	register := func() error { return n.try(n.sign(owner, &record.Register{Admission: token.Admit(owner.Key())})) }
	n.run(2 * time.Minute)
	n.setClocks(n.stewards, 0)
	if err := register(); !errors.Is(err, record.ErrInvitation) {
		t.Fatalf("while the clocks are right: %v", err)
	}
	n.setClocks(n.stewards[:3], -24*time.Hour)
	if err := register(); !errors.Is(err, record.ErrInvitation) {
		t.Errorf("with three clocks set back, the expired invitation gives %v", err)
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
