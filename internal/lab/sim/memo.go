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
	secrets    = recent.New[string, proof.Secret](1 << 10)
	admissions = recent.New[[4][32]byte, *record.Admission](1 << 12)
	duties     = recent.New[proof.Hash, record.Checked](1 << 13)
)

func secret(name string) proof.Secret {
	return secrets.Memo(name, func() proof.Secret { return prooftest.Secret("%s", name) })
}

func admission(network proof.Hash, inviter, token proof.Secret, id proof.Key) *record.Admission {
	return admissions.Memo([4][32]byte{network, inviter.Key(), token.Key(), id}, func() *record.Admission {
		return record.Invite(network, inviter, token, record.Offer{For: record.ForPeers, Uses: 2}).Admit(id)
	})
}

// duty checks a transaction that the ledger asks of a steward.
func duty(g *proof.Genesis, tx *record.Tx) record.Checked {
	return duties.Memo(proof.Digest("sim/tx", &g.Network, tx), func() record.Checked { return checked(g, tx) })
}

func checked(g *proof.Genesis, tx *record.Tx) record.Checked {
	checked, err := tx.Check(g)
	if err != nil {
		panic(err)
	}
	return checked
}
