package record

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Stewards who disagreed about one signature would disagree about the ledger.
func TestEverySignatureInATransactionIsJudgedByZIP215(t *testing.T) {
	for _, odd := range prooftest.EdgeCases() {
		g := *net.Genesis
		g.Inviters = append(g.Inviters[:1:1], odd.Key)

		sent := &Tx{Sender: odd.Key, Body: new(Leave)}
		sent.Signature = odd.Sign(sent.Hash(g.Network))

		invited := token.Admit(sender.Key())
		invited.Invitation.Inviter = odd.Key
		invited.Invitation.Signature = odd.Sign(invited.Invitation.Hash(g.Network))

		endorsed := token.Admit(sender.Key())
		endorsed.Invitation.Bearer = odd.Key
		endorsed.Invitation.Signature = net.Inviter.Sign(endorsed.Invitation.Hash(g.Network))
		endorsed.Endorsement = odd.Sign(admissionDigest(sender.Key()))

		for role, tx := range map[string]*Tx{
			"sender":  sent,
			"inviter": Sign(g.Network, sender, &Enrol{Admission: invited}),
			"bearer":  Sign(g.Network, sender, &Enrol{Admission: endorsed}),
		} {
			if _, err := Parse(&g, codec.Encode(tx)); (err == nil) != odd.Valid {
				t.Errorf("%s, as the %s: got %v, want valid = %t", odd.Name, role, err, odd.Valid)
			}
		}
	}
}
