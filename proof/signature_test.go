package proof_test

import (
	"slices"
	"testing"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Each role puts an odd signer in one of the places where a signature is checked.
// It returns that check, to be run by a verifier of the network.
var roles = map[string]func(n *prooftest.Network, odd prooftest.EdgeCase) func(*proof.Verifier) error{
	"the writer of a proposal": func(n *prooftest.Network, odd prooftest.EdgeCase) func(*proof.Verifier) error {
		p := proposalBy(odd, n.Seat(proof.Prefix{}))
		return func(v *proof.Verifier) error { return v.CheckProposal(p) }
	},
	"the writer of a reservation": func(n *prooftest.Network, odd prooftest.EdgeCase) func(*proof.Verifier) error {
		r := &proof.Reservation{Bid: proposalBy(odd, n.Seat(proof.Prefix{})).Bid}
		r.Signature = odd.Sign(r.Hash())
		return func(v *proof.Verifier) error { return v.CheckReservation(r) }
	},
	"the writer of a proof": func(n *prooftest.Network, odd prooftest.EdgeCase) func(*proof.Verifier) error {
		c := n.Seat(proof.Prefix{})
		return verifies(n, c.Prove(proposalBy(odd, c)))
	},
	"the owner who made a grant": func(n *prooftest.Network, odd prooftest.EdgeCase) func(*proof.Verifier) error {
		c, writer := n.Seat(proof.Prefix{}), prooftest.Secret("writer")
		p, key := c.Propose("atlas", 1, nil), writer.Key()
		p.Collection = odd.Key
		p.Grant = &proof.Grant{Writer: key, Signature: odd.Sign(proof.Digest("lanternpost/grant", &n.Genesis.Network, &key))}
		p.Sign(writer)
		return verifies(n, c.Prove(p))
	},
	"a member who voted": func(n *prooftest.Network, odd prooftest.EdgeCase) func(*proof.Verifier) error {
		c := n.Seat(proof.Prefix{})
		c.Charter.Members[2].VotingKey, c.Charter.Term = odd.Key, n.NextTerm()
		c.Charter.Anchor = n.Epoch(c.Charter.Hash())[0]
		p := c.Commit("atlas", 1, nil)
		p.Votes.Signatures[2] = odd.Sign(proof.VoteDigest(p.Proposal.Hash()))
		return verifies(n, p)
	},
	"a steward who signed a charter": func(n *prooftest.Network, odd prooftest.EdgeCase) func(*proof.Verifier) error {
		seatAsFirstSteward(n, odd)
		charter := &n.Seat(proof.Prefix{}).Charter
		signAsFirstSteward(&charter.Anchor, odd)
		return func(v *proof.Verifier) error { return v.CheckCharter(charter) }
	},
	"a steward who signed a stamp": func(n *prooftest.Network, odd prooftest.EdgeCase) func(*proof.Verifier) error {
		seatAsFirstSteward(n, odd)
		p := n.Seat(proof.Prefix{}).Commit("atlas", 1, nil)
		charter := &p.Charter.Anchor.Epoch
		charter.Stewards = proof.Quorum{} // the other three sign it, so that only the stamp is odd
		for seat := 1; seat < len(n.Stewards); seat++ {
			charter.Stewards.Add(seat, n.Stewards[seat].Sign(charter.Hash()))
		}
		n.Stamp(p)
		signAsFirstSteward(&p.Stamp.Anchor, odd)
		return verifies(n, p)
	},
	"a steward who signed a succession": func(n *prooftest.Network, odd prooftest.EdgeCase) func(*proof.Verifier) error {
		heirs := slices.Clone(n.Genesis.Stewards)
		seatAsFirstSteward(n, odd)
		s := proof.Succession{From: 1, Stewards: heirs}
		digest := s.Digest(n.Genesis.Network)
		s.Retiring.Add(0, odd.Sign(digest))
		s.Retiring.Add(1, n.Stewards[1].Sign(digest))
		s.Retiring.Add(2, n.Stewards[2].Sign(digest))
		return func(v *proof.Verifier) error { return v.Follow([]proof.Succession{s}) }
	},
}

func proposalBy(odd prooftest.EdgeCase, c *prooftest.Cohort) *proof.Proposal {
	p := c.Propose("atlas", 1, nil)
	p.Collection = odd.Key
	p.Signature = odd.Sign(p.Hash())
	return p
}

func verifies(n *prooftest.Network, p *proof.Proof) func(*proof.Verifier) error {
	return func(v *proof.Verifier) error {
		_, err := v.Verify(p, n.Now)
		return err
	}
}

func seatAsFirstSteward(n *prooftest.Network, odd prooftest.EdgeCase) {
	n.Genesis.Stewards[0].ID = odd.Key
	if err := n.Genesis.Seal(); err != nil {
		panic(err)
	}
}

func signAsFirstSteward(a *proof.Anchor, odd prooftest.EdgeCase) {
	a.Epoch.Stewards.Signatures[0] = odd.Sign(a.Epoch.Hash())
}

func TestEverySignatureIsJudgedByZIP215(t *testing.T) {
	cases := prooftest.EdgeCases()
	for _, odd := range cases {
		if digest := (proof.Hash{1}); odd.Key.Signed(digest, odd.Sign(digest)) != odd.Valid {
			t.Errorf("%s, checked alone: want valid = %t", odd.Name, odd.Valid)
		}
	}
	for name, role := range roles {
		t.Run(name, func(t *testing.T) {
			for _, odd := range cases {
				n := prooftest.New(5, 7)
				check := role(n, odd)
				v := n.Verifier()
				for _, when := range []string{"at first", "when seen before"} {
					if err := check(v); (err == nil) != odd.Valid {
						t.Errorf("%s, %s: got %v, want valid = %t", odd.Name, when, err, odd.Valid)
					}
				}
			}
		})
	}
}

// A verifier keeps the keys of signatures that passed. That must not change what it makes of the next one.
func TestAKnownKeyIsJudgedLikeANewOne(t *testing.T) {
	n := prooftest.New(5, 7)
	c, v := n.Seat(proof.Prefix{}), n.Verifier()
	for _, odd := range prooftest.EdgeCases() { // many share a key, and the valid ones come first
		if err := verifies(n, c.Prove(proposalBy(odd, c)))(v); (err == nil) != odd.Valid {
			t.Errorf("%s: got %v, want valid = %t", odd.Name, err, odd.Valid)
		}
	}
}
