package sim

import (
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Runs share their keys and a few networks, so much of their cryptography repeats. Each of
// these remembers a pure function by its whole input, so no run can tell what ran before it.
var (
	secrets      = recent.New[string, proof.Secret](1 << 10)
	invitations  = recent.New[proof.Hash, *record.Token](1 << 12)
	transactions = recent.New[proof.Hash, record.Checked](1 << 14)
)

func secret(name string) proof.Secret {
	return secrets.Memo(name, func() proof.Secret { return prooftest.Secret("%s", name) })
}

func invitation(network proof.Hash, inviter proof.Secret, guest string, offer record.Offer) *record.Token {
	bearer := secret("invitation for " + guest)
	offer.Uses = 2
	return invitations.Memo(proof.Digest("sim/invitation", &network, new(inviter.Key()), new(bearer.Key()), &offer), func() *record.Token {
		return record.Invite(network, inviter, bearer, offer)
	})
}

func checked(g *proof.Genesis, tx *record.Tx) record.Checked {
	return transactions.Memo(proof.Digest("sim/tx", &g.Network, tx), func() record.Checked {
		checked, err := tx.Check(g)
		if err != nil {
			panic(err)
		}
		return checked
	})
}
