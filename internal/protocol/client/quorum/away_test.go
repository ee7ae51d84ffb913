package quorum_test

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestAnOlderRevisionCanBeResuppliedAfterAHandover(t *testing.T) {
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first"))
	c.save(t, "atlas", []byte("second"))
	c.handOver(t)
	if err := c.client().Resupply(c.link(), wire.Copy{Proof: *first.Proof(), Bytes: []byte("first")}); err != nil {
		t.Error(err)
	}
}

func TestARevisionIsNotConfirmedWhileAMemberOfItsTermHasNoSeat(t *testing.T) {
	c := newLiveCohort(t)
	same := c.save(t, "same members", []byte("first")).Revision()
	others := c.net.Seat(proof.Prefix{}).Commit("other members", 1, []byte("first"))
	c.handOver(t)
	for _, m := range c.members {
		if _, err := m.Accept(others, []byte("first")); err != nil {
			t.Fatal(err)
		}
	}
	if err := c.client().Confirm(c.link(), c.write("same members", nil), same); err != nil {
		t.Errorf("with the same members: %v", err)
	}
	if err := c.client().Confirm(c.link(), c.write("other members", nil), others.Proposal.Revision); !errors.Is(err, quorum.ErrConflict) {
		t.Errorf("with other members: %v", err)
	}
}

// The only vote lies with a member that had its seat after the newest revision, and has none during the confirmation.
func TestAConfirmationOutlastsAWriteThatAFormerStandInBringsBack(t *testing.T) {
	if knownbug.Open(t, "writes-7604", `has been confirmed, and the block has "aborted"`) {
		return
	}
	c := newLiveCohort(t)
	first := c.save(t, "atlas", []byte("first"))
	aborted := c.net.Seat(proof.Prefix{}).Propose("atlas", 1, []byte("aborted"))
	c.handOver(t)
	if c.client().Confirm(c.link(), c.write("atlas", nil), first.Revision()) != nil {
		return
	}
	for _, m := range c.members { // as a later handover does, once that member is back
		if err := m.Store.CarryPending(aborted, []byte("aborted")); err != nil {
			t.Fatal(err)
		}
	}
	if found, _ := c.writeOn(t, first, "first"); found != "first" {
		t.Errorf("the first revision has been confirmed, and the block has %q", found)
	}
}
