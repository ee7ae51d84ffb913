package cli

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAnUnusedInvitationIsCalledCancelledOnlyIfItAdmitsNobody(t *testing.T) {
	inviters := []proof.Key{{1}, {2}}
	for name, c := range map[string]struct {
		status    record.InvitationStatus
		cancelled bool
	}{
		"by one inviter of two": {record.InvitationStatus{CancelledBy: inviters[:1]}, false},
		"by both":               {record.InvitationStatus{CancelledBy: inviters}, true},
		"by the stewards":       {record.InvitationStatus{Overruled: true}, true},
	} {
		if state := showInvitation(c.status, inviters).State; (state == "cancelled") != c.cancelled {
			t.Errorf("%s: the state is %q", name, state)
		}
	}
}

// Inviter 2 made the invitation, is removed, and may be added again.
func TestACancelledInvitationStaysSoWhenAnInviterReturns(t *testing.T) {
	keys, maker, guest := prooftest.New(5, 7), prooftest.Secret("inviter 2"), prooftest.Secret("guest")
	g, state, serial := keys.Genesis, ledger.New(keys.Genesis), uint64(0)
	apply := func(tx *record.Tx, want error) {
		t.Helper()
		checked, err := tx.Check(g)
		if err != nil {
			t.Fatal(err)
		}
		state.Begin(keys.Now)
		if err := state.Apply(checked); !errors.Is(err, want) {
			t.Errorf("%T gives %v, not %v", tx.Body, err, want)
		}
		state.End()
	}
	vote := func(action record.Action) {
		serial++
		for _, steward := range keys.Stewards[:3] {
			apply(record.SignSerial(g.Network, steward, serial, &record.Vote{Motion: record.Motion{Action: action, Subject: proof.Hash(maker.Key())}}), nil)
		}
	}
	token := record.Invite(g.Network, maker, prooftest.Secret("bearer"), record.Offer{For: record.ForCollections, Uses: 1})
	shown := func() string { return showInvitation(state.Invitations(proof.Hash{}, 1)[0], state.Inviters()).State }
	vote(record.AddInviter)
	vote(record.RemoveInviter)
	apply(record.Sign(g.Network, keys.Inviter, &record.Cancel{Invitation: token.Hash(g.Network)}), nil)
	was := shown()
	vote(record.AddInviter)
	if is := shown(); was != "cancelled" || is != was {
		t.Errorf("it was called %s, and is now %q", was, is)
	}
	apply(record.Sign(g.Network, guest, &record.Register{Admission: token.Admit(guest.Key())}), record.ErrInvitation)
}
