package record

import (
	"bytes"
	"testing"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestNoSlipInCopyingAnInvitationLeadsToAnotherGenesis(t *testing.T) {
	g := prooftest.New(5, 7).Verifier().Genesis()
	token := Invite(g.Network, proof.NewSecret(), proof.NewSecret(), Offer{For: ForPeers, Uses: 1})
	token.Genesis = g
	text := token.String()
	leadsTo := func(text string) []byte {
		if got, err := ParseToken(text); err == nil && got.Check(got.Genesis, ForPeers) == nil {
			return got.Genesis.File()
		}
		return nil
	}
	if got := leadsTo(" " + text[:70] + "\r\n" + text[70:] + "\n"); !bytes.Equal(got, g.File()) {
		t.Fatalf("a wrapped invitation leads to %s", got)
	}
	for i := range text {
		for _, slip := range []string{text[:i], text[:i] + "A" + text[i+1:]} {
			if got := leadsTo(slip); got != nil && !bytes.Equal(got, g.File()) {
				t.Fatalf("a slip at character %d leads to %s", i, got)
			}
		}
	}
}
