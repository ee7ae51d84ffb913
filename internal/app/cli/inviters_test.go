package cli

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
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
	if knownbug.Open(t, "stewards-624", "it was called cancelled, and is now") {
		return
	}
	inviters := []proof.Key{{1}, {2}}
	status := record.InvitationStatus{CancelledBy: inviters[:1]}
	if was, is := showInvitation(status, inviters[:1]).State, showInvitation(status, inviters).State; was == "cancelled" && is != was {
		t.Errorf("it was called cancelled, and is now %q", is)
	}
}
