package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAnExpiredInvitationStaysExpiredWhenClocksAreSetBack(t *testing.T) {
	if knownbug.Open(t, "stewards-483", "the expired invitation gives <nil>") {
		return
	}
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

func TestAnExpiredInvitationStaysExpiredWhenEveryClockIsSetBack(t *testing.T) {
	if knownbug.Open(t, "stewards-700", "the expired invitation gives <nil>") {
		return
	}
	n, owner := newNetwork(t, 7), prooftest.Secret("late owner")
	token := n.invite(record.Offer{For: record.ForCollections, Uses: 1, Expires: n.now.Add(proof.Duration(time.Minute))})
	n.run(2 * time.Minute)
	n.setClocks(n.stewards, -24*time.Hour)
	if err := n.try(n.sign(owner, &record.Register{Admission: token.Admit(owner.Key())})); !errors.Is(err, record.ErrInvitation) {
		t.Errorf("the expired invitation gives %v", err)
	}
}

// The gang has ten identities at a time. It keeps those that are candidates of its target, and replaces the others in every block.
func TestNewIdentitiesDoNotCaptureAChosenCohort(t *testing.T) {
	if knownbug.Open(t, "stewards-701", "the gang has captured its target") {
		return
	}
	s := newSiege(t, 1, strategy{act: func(*siege, *peer, *cohort) {}})
	g := s.gangs[0]
	for range 500 {
		s.step(func() {
			for i, p := range g.peers {
				if p.hasLot() && !slices.Contains(s.candidates(s.cohortOf(g.target).prefix()), p) {
					s.depart(p)
					g.peers[i] = s.newcomer(hugeDisk)
				}
			}
		})
	}
	if s.last(3); g.most > s.g.Faults() {
		t.Errorf("the gang has captured its target, with %d seats", g.most)
	}
}
