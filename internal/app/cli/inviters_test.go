package cli

import (
	"testing"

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
