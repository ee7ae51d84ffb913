package quorum_test

import (
	"errors"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
)

// The client has just written, so it asks for no permit, and its first message would be the proposal.
func TestAWriteWhoseCallHasEndedSendsNoProposal(t *testing.T) {
	c := newLiveCohort(t)
	client := c.client()
	first, err := client.Write(c.link(), c.write("atlas", []byte("first edition")))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := client.Write(&liveLink{c: c, end: c.now}, c.write("atlas", []byte("cancelled"))); !errors.Is(err, quorum.ErrRefused) {
		t.Errorf("the write is not refused: %v", err)
	}
	c.sleep(time.Second)
	if found, err := c.writeOn(t, first, "second edition"); err != nil {
		t.Errorf("the block has %q: %v", found, err)
	}
}
