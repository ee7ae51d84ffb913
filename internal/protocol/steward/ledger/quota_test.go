package ledger

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAQuorumSetsAQuotaOnlyOnACollectionThatHasNone(t *testing.T) {
	n := newNetwork(t, 7, atLevel(record.Level4))
	owner, limited, writer := prooftest.Secret("owner"), prooftest.Secret("limited"), proof.Key{7}
	n.registerCollection(owner, 0)
	n.registerCollection(limited, 1000)
	n.expect(nil, "grant", owner, &record.Register{Previous: 1, Writers: []proof.Key{writer}})
	vote := func(seat int, collection proof.Key, bytes int64) error {
		motion := record.Motion{Action: record.SetQuota, Subject: proof.Hash(collection), Bytes: bytes}
		return n.try(n.sign(n.stewards[seat], &record.Vote{Motion: motion}))
	}
	if err := vote(0, owner.Key(), 500); !errors.Is(err, ErrLevel) {
		t.Fatalf("at level 4: %v", err)
	}
	n.raise()
	for what, err := range map[string]error{
		"a quota of nothing": vote(0, owner.Key(), 0), "a second quota": vote(0, limited.Key(), 500), "no such collection": vote(0, writer, 500),
	} {
		if err == nil {
			t.Errorf("a vote was taken for %s", what)
		}
	}
	for seat := range 3 {
		if n.Collection(owner.Key()).QuotaBytes != 0 {
			t.Fatalf("%d stewards have set a quota", seat)
		}
		if err := vote(seat, owner.Key(), 500); err != nil {
			t.Fatal(err)
		}
	}
	changed := n.Collections(3, 10)
	if len(changed) != 1 || changed[0].QuotaBytes != 500 || !changed[0].Allows(writer) {
		t.Fatalf("the peers are told of %+v", changed)
	}
	signed := record.SignedCollection{Collection: changed[0].Collection, Anchor: n.anchor(changed[0].Epoch, changed[0].Path)}
	if err := signed.Check(proof.NewVerifier(n.g, 8)); err != nil {
		t.Fatal(err)
	}

	redeem := func(bytes int64) *record.Register {
		token := n.invite(record.Offer{For: record.ForCollections, Uses: 1, QuotaBytes: bytes})
		return &record.Register{Previous: changed[0].Version, Admission: token.Admit(owner.Key())}
	}
	n.expect(record.ErrInvitation, "an old invitation that names no quota", owner, redeem(0))
	n.expect(nil, "a larger invitation", owner, redeem(900))
}
