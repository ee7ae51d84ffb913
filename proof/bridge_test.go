package proof_test

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAFalseBridgeShowsThatAFileWasAlteredAndIsNeverPassedOn(t *testing.T) {
	n := prooftest.New(5, 7)
	p := n.Seat(proof.Prefix{}).Commit("atlas", 1, nil)
	n.Stamp(p)
	history := proof.NewTree(n.Epochs)
	next := proof.Succession{From: n.NextTerm(), History: history.Root(), Stewards: n.Genesis.Stewards[:3]}
	for i, steward := range n.Stewards[:3] {
		next.Retiring.Add(i, steward.Sign(next.Digest(n.Genesis.Network)))
	}
	before, after := n.Verifier(), n.Verifier()
	if err := after.Follow([]proof.Succession{next}); err != nil {
		t.Fatal(err)
	}
	verify := func(v *proof.Verifier, p *proof.Proof) proof.Verified {
		verified, err := v.Verify(p, n.Now)
		if err != nil {
			t.Fatal(err)
		}
		return verified
	}
	for i, bridge := range []*proof.Path{&p.Charter.Anchor.Epoch.Bridge, &p.Stamp.Anchor.Epoch.Bridge} {
		if *bridge = history.Path(i); verify(after, p).CheckBridges() != nil || verify(after, p).Proof() != p {
			t.Errorf("bridge %d is true, but is not kept", i)
		}
		bridge.Siblings[0][0] ^= 1
		if err := verify(after, p).CheckBridges(); !errors.Is(err, proof.ErrInvalid) {
			t.Errorf("with a flipped bit in bridge %d: %v", i, err)
		}
		for _, exporter := range []*proof.Verifier{before, after} {
			if err := verify(after, verify(exporter, p).Proof()).CheckBridges(); err != nil {
				t.Errorf("bridge %d was passed on: %v", i, err)
			}
		}
		bridge.Siblings[0][0] ^= 1
	}
}

func TestBridgesThatDoNotMeetShowAnAlteredFileToAnOldGenesis(t *testing.T) {
	n := prooftest.New(5, 7)
	p := n.Seat(proof.Prefix{}).Commit("atlas", 1, nil)
	n.Stamp(p)
	for range 5 {
		n.Epoch(proof.Hash{})
	}
	history, bridges := proof.NewTree(n.Epochs), []*proof.Path{&p.Charter.Anchor.Epoch.Bridge, &p.Stamp.Anchor.Epoch.Bridge}
	check := func() error {
		verified, err := n.Verifier().Verify(p, n.Now)
		if err != nil || verified.Verdict() != proof.Anchored {
			t.Fatalf("it is %v: %v", verified.Verdict(), err)
		}
		return verified.CheckBridges()
	}
	for i, bridge := range bridges {
		if *bridge = history.Path(i); check() != nil {
			t.Fatalf("with %d true bridges: %v", i+1, check())
		}
	}
	for i, bridge := range bridges {
		for j := range bridge.Siblings {
			sound := *bridge
			bridge.Siblings[j][0] ^= 1
			hash := check()
			bridge.Siblings[j][0] ^= 1
			bridge.Left ^= 1 << j
			turn := check()
			if *bridge = sound; !errors.Is(hash, proof.ErrInvalid) || !errors.Is(turn, proof.ErrInvalid) {
				t.Errorf("at step %d of bridge %d, another hash gives %v, and another turn %v", j, i, hash, turn)
			}
		}
	}
}
